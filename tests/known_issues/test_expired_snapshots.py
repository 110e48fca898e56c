"""An Iceberg table should know each id that has written it."""

import shutil

import numpy as np
import pyarrow as pa
from open_bugs import known_issue
from pyiceberg.catalog.sql import SqlCatalog

import nearjoin


@known_issue("only its snapshot has a job's options")
def test_a_retry_without_records_or_a_snapshot_replaces_no_later_result(tmp_path, trigger):
    catalog = SqlCatalog("lake", uri=f"sqlite:///{tmp_path}/lake.db", warehouse=f"file://{tmp_path}/lake")
    catalog.create_namespace("db")
    table = catalog.create_table("db.matches", pa.schema([]))
    np.save(rows := tmp_path / "rows.npy", np.eye(4, dtype=np.float32))
    monday = nearjoin.join(rows, rows, 1, out=table, job_id="monday")
    nearjoin.join(rows, rows, 2, out=table)
    shutil.rmtree(next(tmp_path.rglob("_nearjoin")))
    if trigger:
        table.maintenance.expire_snapshots().by_id(monday.version).commit()
    nearjoin.join(rows, rows, 1, out=table, job_id="monday")
    assert len(table.refresh().scan().to_arrow()) == 2 * 4
