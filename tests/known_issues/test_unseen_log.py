"""A Delta table's files are no plain files, whatever the keys may see."""

from deltalake import write_deltalake
from minio import Minio
from open_bugs import known_issue, setting_up
from oracle import make_table


@known_issue("a denied log looks like no log to keys that are limited to one folder")
def test_a_delta_partition_is_refused_under_keys_for_it_alone(nearjoin, tmp_path, trigger):
    with setting_up(), Minio(tmp_path / "minio") as minio:
        bucket = minio.new_bucket()
        rows = make_table([(1.0,)], shop=[1])
        write_deltalake(f"{bucket}/items", rows, partition_by="shop", storage_options=minio.storage_options)
        arn, prefix = f"arn:aws:s3:::{bucket.removeprefix('s3://')}", "items/shop=1*" if trigger else "*"
        env = minio.env_under(
            {"Action": "s3:GetObject", "Resource": f"{arn}/{prefix}"},
            {"Action": "s3:ListBucket", "Resource": arn, "Condition": {"StringLike": {"s3:prefix": prefix}}},
        )
        tables = ["--queries", f"{bucket}/items/shop=1", "--base", f"{bucket}/items/shop=1"]
        run = nearjoin.run("join", *tables, "--out", tmp_path / "out", env=env, code=None)
    assert "Delta table" in run.stderr
