"""A refresh opens only the base's new files."""

import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from index_workspace import BY_LISTS
from minio import Minio
from oracle import make_table
from s3_front import s3_front
from vectors import clustered

FILES = 70
SAMPLED_FILES = 6  # For the columns, the dims and a first guess of the size.


@pytest.mark.parametrize(("is_delta", "new_files"), [(False, 2), (True, 2), (True, 60)])
def test_a_refresh_leaves_known_files_alone(nearjoin, start_cluster, tmp_path, is_delta, new_files):
    asked = set()

    def note(exchange):
        if "/base/part" in exchange.path and "?" not in exchange.path:
            exchange.path = exchange.path.replace("=", "%3D")
            if exchange.command == "GET":
                asked.add(exchange.path)
        exchange.pass_on()

    with Minio(tmp_path / "minio") as minio, s3_front(minio, note) as env:
        root = minio.new_bucket()
        nearjoin.env |= env

        def add(first, files, rows):
            table = make_table(clustered(files * rows, 0.1, first)[0]).drop_columns("id")
            table = table.append_column("part", [[first + row // rows for row in range(len(table))]])
            if is_delta:
                how = {"mode": "append", "partition_by": "part", "storage_options": minio.storage_options}
                write_deltalake(f"{root}/base", table, **how)
            else:
                pq.write_to_dataset(table, f"{root[5:]}/base", ["part"], filesystem=minio.filesystem)

        base, index = ["--base", f"{root}/base", "--row-ids"], tmp_path / "index"
        build = ["index", *base, "--out", index, "--cluster", start_cluster(2).file]
        add(0, FILES, 40)
        nearjoin.run(*build)
        assert len(asked) == FILES
        add(FILES, new_files, 2)
        asked.clear()
        nearjoin.run(*build)
        assert len(asked) <= new_files + SAMPLED_FILES
        pq.write_table(make_table(clustered(30, 0.1, 1)[0]), tmp_path / "queries.parquet")
        join = ["join", *base, "--queries", tmp_path / "queries.parquet", "--out"]
        nearjoin.run(*join, tmp_path / "with", "--index", index, *BY_LISTS)
        nearjoin.run(*join, tmp_path / "without")
        assert len({nearjoin.json("digest", tmp_path / out)["digest"] for out in ("with", "without")}) == 1
