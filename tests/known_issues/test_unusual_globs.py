"""A glob should take in the files that a shell would, or be refused."""

import pyarrow.parquet as pq
from harness import INPUT, USAGE
from open_bugs import known_issue, setting_up
from oracle import make_table, read_rows


@known_issue("the client cannot tell a name with brackets from a table that it does not see")
def test_a_final_slash_after_brackets_asks_for_folders(nearjoin, tmp_path, trigger):
    root, out = tmp_path / "table", tmp_path / "out.parquet"
    with setting_up():
        (root / "b").mkdir(parents=True)
        for path in "a", "b/x":
            pq.write_table(make_table([(1.0,)], [path]), root / path)
        tables = ["--queries", root / "a", "--base", f"{root}/{'[ab]' if trigger else '?'}/"]
        code = nearjoin.run("join", *tables, "--out", out, code=None).returncode
        assert code in (0, INPUT, USAGE)
    assert code != 0 or {row[2] for row in read_rows(out)} == {"b/x"}


@known_issue("the guard tries one name of a part, with zeros for its random digits")
def test_a_glob_for_padded_numbers_allows_an_output_beside_them(nearjoin, tmp_path, trigger):
    with setting_up():
        pq.write_table(make_table([(1.0,)]), shard := tmp_path / "part-00000.parquet")
    glob = f"{tmp_path}/**/*-00000*{'' if trigger else '.parquet'}"
    nearjoin.run("join", "--queries", shard, "--base", glob, "--out", tmp_path / "out")
