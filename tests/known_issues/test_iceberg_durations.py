"""One column should have one unit."""

from contextlib import suppress

import pyarrow as pa
from harness import BINARY
from open_bugs import known_issue
from pyiceberg.catalog.sql import SqlCatalog

from nearjoin import UsageError, join


@known_issue("an Iceberg table does not record the unit of the durations that it stores as numbers")
def test_iceberg_partitions_do_not_mix_units_of_time(tmp_path, monkeypatch, trigger):
    monkeypatch.setenv("NEARJOIN_BIN", str(BINARY))
    catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/lake.db", warehouse=f"file://{tmp_path}")
    catalog.create_namespace("db")
    table = catalog.create_table("db.out", pa.schema({"day": pa.int32()}))
    table.update_spec().add_identity("day").commit()

    def night(day, unit):
        minute = pa.array([60], pa.duration("s")).cast(pa.duration(unit))
        rows = pa.table({"id": [0], "vector": [[1.0]], "wait": minute})
        join(rows, rows, base_columns="wait", out=table, partition={"day": day})

    night(1, "s")
    with suppress(UsageError):
        night(2, "ms" if trigger else "s")
    assert set(table.scan().to_arrow()["base_wait"].to_pylist()) == {60}
