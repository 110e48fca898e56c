"""A job that cannot go on as it was planned should be planned again, or end with its cause."""

import defects
from open_bugs import (
    NIGHT,
    known_issue,
    needs_mounts,
    npy_tables,
    restart_workers,
    setting_up,
    status_after,
    submit,
)


@needs_mounts
@known_issue("the parts fill the disk that the joined file needs, and a full disk counts as a passing fault")
def test_a_job_whose_parquet_file_fits_its_disk_only_once_ends(start_cluster, tmp_path, trigger):
    with setting_up():
        disk = tmp_path / "disk"
        disk.mkdir()
        cluster = start_cluster(1, "--threads", 1, "--memory", "1G")
        (leader,) = cluster.coordinators
        # The result has about 10 MB.
        mount = f'mount -t tmpfs -o size={15 if trigger else 40}m small-disk "$0"; exec "$@"'
        defects.restart_with(cluster, leader, launcher=[*defects.OWN_MOUNTS, "sh", "-ec", mount, str(disk)])
        cluster.status()
        restart_workers(cluster, cluster.workers, launcher=["nsenter", "-t", str(leader["pid"]), "-m"])
        tables = npy_tables(tmp_path, 10_000, 2000, 8)
        submit(cluster, "join", *tables, "-k", 100, "--out", disk / "out.parquet", *NIGHT)
        status = status_after(cluster)
    assert status["state"] in ("committed", "failed"), status["activity"]
