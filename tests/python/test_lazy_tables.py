"""Tables that other libraries read on demand give their live rows, and are never held whole."""

import shutil
import subprocess
import sys

import duckdb
import lance
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import TIMEOUT_SECONDS
from iceberg_tables import new_table
from neighbours import BASE, QUERIES, assert_nearest
from oracle import make_table

import nearjoin

IDS = np.arange(len(BASE))
ROWS = pa.table({"id": IDS, "vector": list(BASE), "shop": IDS % 3})


def test_a_filtered_dataset_and_lazy_frame(tmp_path):
    pq.write_to_dataset(ROWS, tmp_path, partition_cols=["shop"])
    dataset, wanted = ds.dataset(tmp_path, partitioning="hive"), pc.field("shop") != 1
    frame = pl.scan_parquet(tmp_path, hive_partitioning=True).filter(pl.col("shop") != 1)
    for base in (
        dataset.filter(wanted),
        dataset.scanner(filter=wanted),
        ds.dataset(ROWS).filter(wanted),
        frame,
    ):
        assert_nearest(nearjoin.join(QUERIES, base, base_columns="shop"), allowed=IDS % 3 != 1)
    assert len(nearjoin.join(dataset.filter(pc.field("shop") == 7), frame.head(0))) == 0


def test_a_delta_table_is_read_at_its_own_version(tmp_path, cluster):
    write_deltalake(folder := tmp_path / "items é", ROWS)
    before = DeltaTable(folder)
    DeltaTable(folder).delete("id < 500")
    assert_nearest(nearjoin.join(QUERIES, before))
    assert_nearest(nearjoin.join(QUERIES, DeltaTable(folder)), allowed=IDS >= 500)
    assert nearjoin.index(before, tmp_path / "index").report["base_rows"] == len(BASE)
    job_id = nearjoin.submit(before, before, 2, out=tmp_path / "out", cluster=cluster)
    assert_nearest(nearjoin.wait(job_id, cluster), BASE, k=2)
    with pytest.raises(nearjoin.UsageError, match="base is at version 0"):
        nearjoin.join(QUERIES, before, base_version=1)


def test_an_iceberg_table_after_deletes_and_renames(tmp_path):
    table = new_table(tmp_path, ROWS.schema)
    assert len(nearjoin.join(QUERIES, table)) == 0
    table.append(ROWS.slice(0, 500))
    table.delete("id < 100")
    with table.update_schema() as update:
        update.rename_column("shop", "old_shop")
    with table.update_schema() as update:
        update.add_column("shop", table.schema().find_type("id"))
    table.append(ROWS.slice(500).add_column(2, "old_shop", [IDS[500:] % 3]))

    result = nearjoin.join(QUERIES, table, base_columns=["shop", "old_shop"])
    assert_nearest(result, allowed=IDS >= 100)
    for row in result.to_arrow().to_pylist():
        assert row["base_old_shop"] == row["base_id"] % 3
        assert row["base_shop"] == (row["base_id"] % 3 if row["base_id"] >= 500 else None)
    assert_nearest(nearjoin.join(QUERIES, table.scan("id < 700")), allowed=(IDS >= 100) & (IDS < 700))
    assert nearjoin.join(table.scan(limit=7), table).report["queries"] == 7


@pytest.mark.parametrize("condition", ["shop != 1", "NOT shop = 1", "shop NOT IN (0, 1)", "shop IS NULL"])
def test_an_iceberg_scan_over_a_null_partition(tmp_path, condition):
    rows = ROWS.set_column(2, "shop", pa.array(IDS % 4, mask=IDS % 4 == 3))
    table = new_table(tmp_path, rows.schema)
    with table.update_spec() as partitions:
        partitions.add_identity("shop")
    table.append(rows)
    scan = table.scan(condition)
    assert_nearest(nearjoin.join(QUERIES, scan), allowed=np.isin(IDS, scan.to_arrow()["id"]))


def test_a_delta_table_of_exclusions_is_read_at_its_own_version(tmp_path):
    allowed = np.random.default_rng(0).random((len(QUERIES), len(BASE))) < 0.5
    pairs = pa.table(list(np.nonzero(~allowed)), ["query_id", "base_id"])
    write_deltalake(tmp_path, pairs, configuration={"delta.enableDeletionVectors": "true"})
    before = DeltaTable(tmp_path)
    DeltaTable(tmp_path).delete("base_id < 500")
    assert_nearest(nearjoin.join(QUERIES, BASE, exclude=before), allowed=allowed)
    assert_nearest(nearjoin.join(QUERIES, BASE, exclude=DeltaTable(tmp_path)), allowed=allowed | (IDS < 500))


def test_a_lance_table_after_deletes(tmp_path):
    base = np.random.default_rng(3).standard_normal((20_000, BASE.shape[1]))
    table = lance.write_dataset(make_table(base), tmp_path / "items", max_rows_per_file=7000)
    table.delete("id % 7 = 0")
    result = nearjoin.join(QUERIES, table)
    assert_nearest(result, base=base, allowed=np.arange(len(base)) % 7 != 0)
    assert result.report["base_rows"] == table.count_rows()


def test_a_lance_scanner_keeps_its_version(tmp_path):
    dataset = lance.write_dataset(make_table(BASE[:5]), tmp_path)
    scanner = dataset.scanner()
    dataset.update({"id": "id + 10"})
    assert nearjoin.join(scanner, BASE, k=1).to_numpy().query_ids.tolist() == list(range(5))


LANCE_SCANS = [
    {},
    {"order_by": ["shop"]},
    {"order_by": ["shop"], "filter": "shop > 0"},
    {"filter": pc.field("shop") > 0, "offset": 10, "limit": 2000},
    {"filter": "shop > 0", "fast_search": True},
    {"nearest": {"column": "vector", "q": QUERIES[0], "k": 3000}},
    {"include_deleted_rows": True, "with_row_id": True},
]


@pytest.mark.parametrize("storage", ["stable", "legacy"])
def test_a_lance_dataset_gives_each_row_of_its_default_scan_once(tmp_path, storage):
    random = np.random.default_rng(4)
    vectors = random.standard_normal((5000, BASE.shape[1]), "float32")
    rows = make_table(vectors).append_column("shop", [random.permutation(len(vectors)) % 3])
    written = lance.write_dataset(rows[:4000], tmp_path, max_rows_per_file=1000, data_storage_version=storage)
    written.create_scalar_index("shop", "BTREE")
    lance.write_dataset(rows[4000:], tmp_path, mode="append").delete("id % 7 = 0")
    for scan in LANCE_SCANS:
        # Through an index, the legacy format gives its rows in no fixed order, so an offset names no rows.
        in_order = {"use_scalar_index": False} if storage == "legacy" and "offset" in scan else {}
        options = scan | in_order
        dataset = lance.dataset(tmp_path, default_scan_options=options)
        found = nearjoin.join(dataset, BASE, k=1).to_numpy().query_ids
        assert found.tolist() == sorted(dataset.to_table()["id"].to_pylist()), options


def test_a_union_of_datasets_keeps_its_filter_and_all_columns(tmp_path):
    pq.write_to_dataset(ROWS[:300], tmp_path / "shops", partition_cols=["shop"])
    pq.write_table(ROWS[300:600].drop_columns("shop"), tmp_path / "no_shop.parquet")
    shops = ds.dataset(
        tmp_path / "shops", partitioning=ds.partitioning(pa.schema([ROWS.field("shop")]), flavor="hive")
    )
    union = ds.dataset(
        [ds.dataset([shops, ds.dataset(tmp_path / "no_shop.parquet")]), ds.dataset(ROWS[600:])]
    )
    assert_nearest(nearjoin.join(QUERIES, union))
    some = union.filter(pc.field("shop") == 1).filter(pc.field("id") > 50)
    assert_nearest(nearjoin.join(QUERIES, some), allowed=(IDS % 3 == 1) & (IDS > 50) & (IDS // 300 != 1))


STORED_TABLES = {
    "arrow": lambda folder: ds.dataset(folder / "rows.parquet"),
    "polars": lambda folder: pl.scan_parquet(folder / "rows.parquet"),
    "duckdb": lambda folder: duckdb.connect().read_parquet(str(folder / "rows.parquet")),
    "lance": lambda folder: lance.write_dataset(ROWS, folder / "rows.lance"),
}


@pytest.mark.parametrize("library", STORED_TABLES)
def test_a_table_whose_files_are_gone_is_bad_input(tmp_path, library):
    pq.write_table(ROWS, tmp_path / "rows.parquet")
    base = STORED_TABLES[library](tmp_path)
    shutil.rmtree(tmp_path)
    with pytest.raises(nearjoin.InputError, match=r"(?s)base.*rows\."):
        nearjoin.join(QUERIES, base)


def test_a_relation_whose_query_fails_is_bad_input():
    base = duckdb.connect().sql("SELECT error('no prices')::INT AS id, [1.0, 0.0] AS vector")
    with pytest.raises(nearjoin.InputError, match="no prices"):
        nearjoin.join([[1.0, 0.0]], base)


INTERRUPTED_QUERY = """
import os, signal, threading, time, duckdb, pytest, nearjoin

def interrupt_once_it_computes():
    start = time.process_time()
    while time.process_time() < start + 2:
        time.sleep(0.05)
    os.kill(os.getpid(), signal.SIGINT)

signal.signal(signal.SIGINT, signal.default_int_handler)
query = "SELECT max(hash(i)) AS id, [1.0]::FLOAT[] AS vector FROM range(10000000000000) AS t(i)"
base = duckdb.connect(config={"threads": 1}).sql(query)
threading.Thread(target=interrupt_once_it_computes).start()
with pytest.raises(KeyboardInterrupt):
    nearjoin.join([[1.0]], base)
"""


def test_ctrl_c_in_a_relations_query_stays_an_interrupt():
    subprocess.run([sys.executable, "-c", INTERRUPTED_QUERY], check=True, timeout=TIMEOUT_SECONDS)


def test_only_join_takes_tables_in_memory(tmp_path):
    with pytest.raises(TypeError, match="base must be a stored table"):
        nearjoin.index(ROWS, tmp_path / "index")


# Each table has 512 MB of vectors.
LARGE_VALUES, PIECES = 128_000_000, 100
# By dims: the join's memory, and the rows in each batch of a stream.
SIZES = {128: ("300M", 4000), 3072: ("500M", 400)}
OPENERS = {
    "stream": "file = pq.ParquetFile('rows/0.parquet', pre_buffer=False)\n"
    "base = pa.RecordBatchReader.from_batches(file.schema_arrow, file.iter_batches(batch_rows))",
    "dataset": "import pyarrow.dataset\nbase = pa.dataset.dataset('rows')",
    "union": "import pyarrow.dataset\nbase = pa.dataset.dataset([pa.dataset.dataset('rows')])",
    "polars": "import polars\nbase = polars.scan_parquet('rows')",
    # The allocator keeps some freed pages for each of DuckDB's threads.
    "duckdb": "import duckdb\nbase = duckdb.connect(config={'threads': 1}).read_parquet('rows/0.parquet')",
    "lance": "import lance\nbase = lance.dataset('lance')",
    "sorted lance": "import lance\nbase = lance.dataset('lance', default_scan_options={'order_by': ['id']})",
    "iceberg": "from pyiceberg.catalog.sql import SqlCatalog\n"
    "base = SqlCatalog('test', uri='sqlite:///catalog.db').load_table('shop.items')",
}
PRINT_GROWTH = """
peak = lambda: int(open("/proc/self/status").read().split("VmHWM:")[1].split()[0]) // 1024
before = peak()
rows = nearjoin.join(numpy.ones((1, {dims})), base, memory=memory, threads=2).report["base_rows"]
print(rows, peak() - before)
"""


@pytest.fixture(scope="module", params=SIZES)
def dims(request):
    return request.param


@pytest.fixture(scope="module")
def large_tables(tmp_path_factory, dims):
    folder = tmp_path_factory.mktemp("large")
    piece = make_table(np.random.default_rng(0).random((LARGE_VALUES // PIECES // dims, dims), "float32"))
    lance.write_dataset(pa.concat_tables([piece] * PIECES), folder / "lance")
    piece = piece.cast(pa.schema({"id": pa.int64(), "vector": pa.list_(pa.float32())}))
    (folder / "rows").mkdir()
    pq.write_table(
        pa.concat_tables([piece] * PIECES),
        file := folder / "rows/0.parquet",
        len(piece),
        use_dictionary=False,
    )
    new_table(folder, piece.schema).add_files([str(file)])
    yield folder
    shutil.rmtree(folder)


def growth_in_a_join(folder, opener, dims):
    """Of Python's memory, in MB."""
    imports = "import numpy, nearjoin, pyarrow as pa, pyarrow.parquet as pq"
    sizes = f"memory, batch_rows = {SIZES[dims]}"
    script = "\n".join([imports, sizes, opener, PRINT_GROWTH.format(dims=dims)])
    printed = subprocess.check_output([sys.executable, "-c", script], cwd=folder)
    rows, growth = map(int, printed.split()[-2:])  # After any progress bar of DuckDB's.
    if rows != LARGE_VALUES // PIECES // dims * PIECES:
        raise RuntimeError(f"the base had {rows} rows")  # No expected failure may hide this.
    return growth


def test_large_tables_stay_within_memory(large_tables, dims):
    growth = {kind: growth_in_a_join(large_tables, opener, dims) for kind, opener in OPENERS.items()}
    # polars maps its file, whose pages count as resident, though the system can drop them at any time.
    growth["polars"] -= (large_tables / "rows/0.parquet").stat().st_size >> 20
    assert max(growth.values()) <= 300, growth


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Arrow cannot limit a scanner that is made")
def test_a_scanner_stays_within_memory(large_tables, dims):
    opener = "import pyarrow.dataset\nbase = pa.dataset.dataset('rows').scanner()"
    assert growth_in_a_join(large_tables, opener, dims) <= 300


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Lance holds the pages that its filter reads")
def test_a_lance_filter_on_the_vectors_stays_within_memory(tmp_path):
    rows = make_table(np.random.default_rng(0).random((LARGE_VALUES // 128, 128), "float32"))
    lance.write_dataset(rows, tmp_path / "lance")  # In one piece, which becomes one page.
    options = {"filter": "vector IS NOT NULL"}
    opener = f"import lance\nbase = lance.dataset('lance', default_scan_options={options})"
    growth = growth_in_a_join(tmp_path, opener, 128)
    shutil.rmtree(tmp_path / "lance")
    assert growth <= 300


def test_a_duckdb_relation_on_many_threads_stays_within_memory(tmp_path):
    dims = 3072
    piece = make_table(np.ones((LARGE_VALUES // PIECES // dims, dims)))
    rows = pa.concat_tables([piece] * PIECES)
    pq.write_table(rows, tmp_path / "rows.parquet", 4 * len(piece), use_dictionary=False, compression="zstd")
    opener = "import duckdb\nbase = duckdb.connect(config={'threads': 32}).read_parquet('rows.parquet')"
    assert growth_in_a_join(tmp_path, opener, dims) <= 300
