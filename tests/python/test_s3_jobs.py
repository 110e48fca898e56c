import io

import numpy as np
import pytest
from deltalake import DeltaTable, write_deltalake
from minio import Minio
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table

import nearjoin


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as minio, pytest.MonkeyPatch.context() as patch:
        for name, value in minio.env.items():
            patch.setenv(name, value)
        yield minio


@pytest.mark.parametrize("name", ["table", "result.parquet", "run%201", "run#1"])
def test_a_result_is_read_from_s3(server, name):
    assert_nearest(nearjoin.join(QUERIES, BASE, out=f"{server.new_bucket()}/{name}"))


def test_a_delta_table_with_its_own_keys_may_allow_deletion_vectors(server):
    url, keys = f"{server.new_bucket()}/items", {**server.env, "allow_http": "true"}
    allowed = {"delta.enableDeletionVectors": "true"}
    write_deltalake(url, make_table(BASE), storage_options=keys, configuration=allowed)
    assert_nearest(nearjoin.join(QUERIES, DeltaTable(url, storage_options=keys)))


def test_tables_reach_a_cluster_through_s3(server):
    bucket = server.new_bucket()
    with nearjoin.local_cluster(2, threads=1) as cluster:
        assert_nearest(nearjoin.join(QUERIES, make_table(BASE), cluster=cluster, scratch=bucket))
    assert server.client.list_objects_v2(Bucket=bucket.removeprefix("s3://"))["KeyCount"] == 0


def test_handing_over_through_s3_leaves_the_job_its_default_scratch(server):
    assert_nearest(nearjoin.join(QUERIES, BASE, scratch=server.new_bucket(), force_scratch=True))


@pytest.mark.parametrize("scheme", ["s3", "s3a"])
def test_row_numbers_of_matrices_on_s3_are_compared(server, scheme):
    bucket = server.new_bucket().removeprefix("s3://")
    for name, matrix in {"base": BASE, "start": BASE[:10], "middle": BASE[30:40]}.items():
        np.save(content := io.BytesIO(), matrix)
        server.client.put_object(Bucket=bucket, Key=f"{name}.npy", Body=content.getvalue())
    base, start, middle = (f"{scheme}://{bucket}/{name}.npy" for name in ("base", "start", "middle"))
    result = nearjoin.join(start, base, exclude_self=True)
    assert_nearest(result, BASE[:10], allowed=~np.eye(10, len(BASE), dtype=bool))
    with pytest.raises(nearjoin.UsageError, match="row numbers"):
        nearjoin.join(middle, base, exclude_self=True)
