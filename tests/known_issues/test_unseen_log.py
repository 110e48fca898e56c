"""A Delta table's files are no plain files, whatever the keys may see."""

from limited_keys import SPARK_NAME, join_under_keys_for, write_as_spark
from minio import Minio
from open_bugs import known_issue, setting_up


@known_issue("such keys get the same answers about a Delta partition from Spark as about a plain one")
def test_sparks_delta_partition_is_refused_under_keys_for_it_alone(nearjoin, tmp_path, trigger):
    with setting_up(), Minio(tmp_path / "minio") as minio:
        partition = write_as_spark(minio, SPARK_NAME, has_log=True)
        run = join_under_keys_for(nearjoin, minio, partition, tmp_path, reads_all=not trigger, code=None)
    assert "Delta table" in run.stderr
