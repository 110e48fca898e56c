"""A DuckDB relation over an Arrow table can be run again, unlike one over a reader."""

import duckdb
import pyarrow as pa
from harness import BINARY
from open_bugs import known_issue

import nearjoin


@known_issue("DuckDB does not show whether a relation scans a table or a reader")
def test_a_second_call_may_find_no_rows(monkeypatch, trigger):
    monkeypatch.setenv("NEARJOIN_BIN", str(BINARY))
    items = pa.table({"id": [0], "vector": [[1.0]]})
    connection = duckdb.connect().register("items", items).execute("CREATE TABLE done(id BIGINT)")
    first, other = (connection.sql("FROM items ANTI JOIN done USING (id)") for _ in range(2))
    nearjoin.join(first, items)
    connection.execute("INSERT INTO done VALUES (0)")
    try:
        nearjoin.join(first if trigger else other, items, allow_empty=True)
    except nearjoin.Error as error:
        raise AssertionError(error) from error
