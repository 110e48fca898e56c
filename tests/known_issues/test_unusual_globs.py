"""A glob should take in the files that a shell would, or be refused."""

import pyarrow.parquet as pq
from open_bugs import known_issue, setting_up
from oracle import make_table


@known_issue("the guard tries one name of a part, with zeros for its random digits")
def test_a_glob_for_padded_numbers_allows_an_output_beside_them(nearjoin, tmp_path, trigger):
    with setting_up():
        pq.write_table(make_table([(1.0,)]), shard := tmp_path / "part-00000.parquet")
    glob = f"{tmp_path}/**/*-00000*{'' if trigger else '.parquet'}"
    nearjoin.run("join", "--queries", shard, "--base", glob, "--out", tmp_path / "out")
