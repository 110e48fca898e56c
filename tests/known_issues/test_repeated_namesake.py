"""A retry that found its id in an Iceberg table gives the same answer when it is repeated."""

import shutil

import numpy as np
import pyarrow as pa
from harness import BINARY
from open_bugs import known_issue, setting_up
from pyiceberg.catalog.sql import SqlCatalog

import nearjoin


@known_issue("once its offer is swept, nothing leads a retry to the earlier run's snapshot")
def test_a_snapshot_that_is_there_is_not_called_expired(monkeypatch, tmp_path, trigger):
    monkeypatch.setenv("NEARJOIN_BIN", str(BINARY))
    catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/lake.db", warehouse=f"file://{tmp_path}/lake")
    catalog.create_namespace("db")
    table = catalog.create_table("db.matches", pa.schema([]))
    np.save(rows := tmp_path / "rows.npy", np.eye(4, dtype=np.float32))
    with setting_up():
        monday = nearjoin.join(rows, rows, 1, out=table, job_id="monday")
        if trigger:
            shutil.rmtree(next(tmp_path.rglob("_nearjoin")))  # As on another cluster.
        assert nearjoin.join(rows, rows, 1, out=table, job_id="monday").version == monday.version
        nearjoin.join(rows, rows, 2, out=table)
        assert table.refresh().snapshot_by_id(monday.version)
    assert nearjoin.join(rows, rows, 1, out=table, job_id="monday").version == monday.version
