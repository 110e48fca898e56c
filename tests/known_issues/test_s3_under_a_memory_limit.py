"""Some libraries of the S3 client do not survive a refused allocation."""

from subprocess import TimeoutExpired

from harness import UNAVAILABLE, USAGE
from minio import Minio
from open_bugs import HANG_SECONDS, known_issue, setting_up


def exit_code(process):
    try:
        process.communicate(timeout=HANG_SECONDS)
    except TimeoutExpired:
        return None
    return process.returncode


@known_issue("a job on S3 can crash or hang under a tight limit on its memory", strict=False)
def test_under_any_limit_on_its_memory_a_job_on_s3_ends_in_order(nearjoin, small_tables, tmp_path, trigger):
    with Minio(tmp_path / "minio") as minio:
        with setting_up():
            bucket = minio.new_bucket()
        for mib in range(240, 340, 4):
            join = ["join", *small_tables, "--memory", "190M", "--threads", 2, "--patience", 1]
            limit = ["prlimit", "--core=0", f"--as={mib << 20}"] if trigger else []
            job = nearjoin.start(*join, "--out", f"{bucket}/{mib}", env=minio.env, launcher=limit)
            assert exit_code(job) in (0, USAGE, UNAVAILABLE)
