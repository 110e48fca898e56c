"""A call that copies a query's rows holds up no call that the query itself waits for."""

import subprocess
import sys

import pytest

PRELUDE = """
import faulthandler, os, signal, threading, duckdb, nearjoin, polars
faulthandler.dump_traceback_later(60, exit=True)
def rows():
    return duckdb.connect().sql("select 1 as id, [1::float] as vector")
def inner():
    return len(nearjoin.join([[1.0]], rows()))
"""
IN_POLARS = """
nearjoin.join([[1.0]], rows().pl().lazy().map_batches(lambda frame: frame.head(inner())))
"""
IN_DUCKDB = """
connection = duckdb.connect(config={"threads": 8})
connection.create_function("found", lambda _: inner(), ["bigint"], "bigint", side_effects=True)
connection.sql("create table many as from range(1000000)")
query = "select sum(found(range))::int as id, [1::float] as vector from many where range % 125000 = 0"
nearjoin.join([[1.0]], connection.sql(query))
"""
IN_A_FORK = """
def fork():
    if (child := os.fork()) == 0:
        signal.alarm(50)
        os._exit(inner())
    codes.append(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
codes = []
with nearjoin._turns.turn_to_read(rows()):
    (thread := threading.Thread(target=fork)).start()
    thread.join()
assert codes == [1]
"""


@pytest.mark.parametrize("script", [IN_POLARS, IN_DUCKDB, IN_A_FORK], ids=["polars", "duckdb", "fork"])
def test_a_join_within_a_query(script):
    subprocess.run([sys.executable, "-c", PRELUDE + script], check=True)
