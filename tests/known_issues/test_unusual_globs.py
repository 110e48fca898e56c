"""A glob should take in the files that a shell would, or be refused."""

import pyarrow.parquet as pq
import pytest
from harness import INPUT, USAGE
from open_bugs import known_issue, setting_up
from oracle import make_table, read_rows


@known_issue("classes hold only ASCII, and a path is tidied before it is matched")
@pytest.mark.parametrize(
    ("pattern", "plainer", "wanted", "other"),
    [
        ("[[:alpha:]]", "[aö]", {"a", "ö"}, "1"),
        ("*/b/../x", "[1]/x", {"1/x"}, "1/b/y 2/x"),
        ("[ab]/", "?/", {"b/x"}, "a"),
    ],
    ids=["a class", "two dots", "a final slash"],
)
def test_a_glob_takes_the_files_that_a_shell_would(
    nearjoin, tmp_path, trigger, pattern, plainer, wanted, other
):
    root, out = tmp_path / "table", tmp_path / "out.parquet"
    with setting_up():
        for path in *wanted, *other.split():
            (root / path).parent.mkdir(parents=True, exist_ok=True)
            pq.write_table(make_table([(1.0,)], [path]), root / path)
        tables = ["--queries", root / min(wanted), "--base", f"{root}/{pattern if trigger else plainer}"]
        code = nearjoin.run("join", *tables, "--out", out, code=None).returncode
        assert code in (0, INPUT, USAGE)
    assert code != 0 or {row[2] for row in read_rows(out)} == wanted
