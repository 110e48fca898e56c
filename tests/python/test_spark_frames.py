"""A Spark frame is an Arrow stream that can be read again."""

import sys

import pytest
from harness import TIMEOUT_SECONDS
from schedulers import running

pytest.importorskip("pyspark.sql.interchange")

SCRIPT = """
import nearjoin
from pyspark.sql import SparkSession

settings = {"spark.ui.enabled": False, "spark.sql.session.timeZone": "Asia/Tokyo"}
spark = SparkSession.builder.master("local[1]").config(map=settings).getOrCreate()
base = spark.range(3).selectExpr("id", "array(double(id), 1d) AS vector")
"""
CHECKS = {
    "timestamps": """
base = base.selectExpr("*", "timestamp_seconds(id) AS at", "array(timestamp_seconds(id)) AS ats")
rows = nearjoin.join([[0.0, 1.0]], base, base_columns=["at", "ats"]).to_arrow().to_pylist()
assert [row["base_at"].timestamp() for row in rows] == [0, 1, 2]
assert all(row["base_ats"] == [row["base_at"]] for row in rows)
assert {str(time.tzinfo) for row in rows for time in [row["base_at"], *row["base_ats"]]} == {"UTC"}
assert len(nearjoin.join([[0.0, 1.0]], base, base_where="at >= '1970-01-01 00:00:01'")) == 2
""",
    "large strings": """
spark.conf.set("spark.sql.execution.arrow.useLargeVarTypes", True)
base = base.selectExpr("concat('m', id) AS id", "vector")
assert nearjoin.join([[0.0, 1.0]], base).to_numpy().base_ids.tolist() == [["m0", "m1", "m2"]]
""",
    "a null struct beside a timestamp": """
shops = spark.range(1).selectExpr("id", "named_struct('mcc', id) AS shop")
base = base.join(shops, "id", "left").selectExpr("*", "timestamp_seconds(id) AS at")
rows = nearjoin.join([[0.0, 1.0]], base, base_columns="shop").to_arrow()
assert rows["base_shop"].to_pylist() == [{"mcc": 0}, None, None]
""",
    "no exclusions": """
pairs = spark.range(0).selectExpr("id AS query_id", "id AS base_id")
assert len(nearjoin.join([[0.0, 1.0]], base, exclude=pairs)) == 3
""",
}


@pytest.mark.parametrize("check", CHECKS)
def test_a_spark_frame(check):
    with running(lambda _: None) as scheduler:
        caller = scheduler.start("caller", sys.executable, "-c", SCRIPT + CHECKS[check])
        assert caller.wait(TIMEOUT_SECONDS) == 0, (scheduler.home / "caller.log").read_text()
