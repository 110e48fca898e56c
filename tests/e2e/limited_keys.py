"""For the tests of one partition on S3, under keys for it alone."""

import pyarrow.parquet as pq
from oracle import make_table

ROWS = make_table([(1.0,)], shop=[1], day=[2])
SPARK_NAME = "part-00000-b51ce40b-0daf-4419-9a8e-f25d924de0dc.c000.snappy.parquet"


def write_as_spark(minio, name, has_log):
    """Returns a partition whose file has no sign of Delta, as Spark's have none."""
    table = f"{minio.new_bucket().removeprefix('s3://')}/items"
    pq.write_table(ROWS.drop_columns("shop"), f"{table}/shop=1/{name}", filesystem=minio.filesystem)
    if has_log:
        with minio.filesystem.open_output_stream(f"{table}/_delta_log/{0:020}.json") as entry:
            entry.write(b"{}")
    return f"s3://{table}/shop=1"


def join_under_keys_for(nearjoin, minio, url, folder, reads_all=False, code=0):
    bucket, prefix = url.removeprefix("s3://").partition("*")[0].split("/", 1)
    arn = f"arn:aws:s3:::{bucket}"
    env = minio.env_under(
        {"Action": "s3:GetObject", "Resource": f"{arn}/*" if reads_all else f"{arn}/{prefix}*"},
        {
            "Action": "s3:ListBucket",
            "Resource": arn,
            "Condition": {"StringLike": {"s3:prefix": [f"{prefix}*", *(["items/"] if "*" in url else [])]}},
        },
    )
    return nearjoin.run("join", "--queries", url, "--base", url, "--out", folder / "out", env=env, code=code)
