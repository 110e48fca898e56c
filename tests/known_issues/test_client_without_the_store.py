"""Only a cluster's nodes should need the store, and not the client that submits a job."""

import io

import numpy as np
from harness import BINARY
from minio import Minio
from open_bugs import known_issue, setting_up, status_after
from peaks import noise

from nearjoin import UsageError, submit


@known_issue("Python reads both tables itself, to see that their row numbers name the same rows")
def test_python_submits_exclude_self_on_tables_that_only_the_cluster_can_read(
    start_cluster, tmp_path, monkeypatch, trigger
):
    refusal = None
    with setting_up(), Minio(tmp_path / "minio") as minio:
        bucket, base = minio.new_bucket(), noise(200, 8)
        for name, matrix in {"start.npy": base[:10], "base.npy": base}.items():
            np.save(content := io.BytesIO(), matrix)
            minio.client.put_object(Bucket=bucket.removeprefix("s3://"), Key=name, Body=content.getvalue())
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G", env=minio.env)

        keys = {"AWS_SECRET_ACCESS_KEY": "not-the-key"} if trigger else {}
        for name, value in (cluster.nearjoin.env | minio.env | keys | {"NEARJOIN_BIN": str(BINARY)}).items():
            monkeypatch.setenv(name, value)
        job = {"out": f"{bucket}/out", "job_id": "night", "cluster": cluster.file}
        try:
            submit(f"{bucket}/start.npy", f"{bucket}/base.npy", exclude_self=True, row_ids=True, **job)
        except UsageError as error:
            assert "are its row numbers" in error.message
            refusal = error
        else:
            assert status_after(cluster)["state"] == "committed"
    assert refusal is None
