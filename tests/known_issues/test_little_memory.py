"""Jobs that should fit in a small --memory."""

import numpy as np
from open_bugs import known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import noise, texts


@known_issue("adjacent rows are read together, however long they are")
def test_long_ids_may_lie_in_adjacent_rows(nearjoin, tmp_path, trigger):
    with setting_up():
        widths = np.full(100_000, 10)
        widths[np.s_[:1000] if trigger else np.s_[::100]] = 100_000
        tables = make_table(noise(100, 8, seed=1)), make_table(noise(len(widths), 8), texts(widths))
        join = [*write_inputs(tmp_path, *tables, row_group_size=len(widths)), "-k", 1]
        ended = nearjoin.run(*join, "--threads", 1, "--memory", "200M", "--scratch-size", "1G", code=None)
    assert ended.returncode == 0, ended.stderr


@known_issue("without a cluster, each block's records take 4 kB")
def test_any_number_of_queries_fits_beside_a_small_base(nearjoin, tmp_path, trigger):
    """The file of queries is sparse, and only its plan is asked for."""
    with setting_up():
        queries, base = tmp_path / "queries.npy", tmp_path / "base.npy"
        np.lib.format.open_memmap(queries, "w+", "f4", (10**8 if trigger else 10**6, 2))
        np.save(base, noise(100, 2))
        machine = ["--threads", 1, "--memory", "128M", "--scratch-size", "100G"]
        ended = nearjoin.run("explain", "--queries", queries, "--base", base, "-k", 100, *machine, code=None)
    assert ended.returncode == 0, ended.stderr
