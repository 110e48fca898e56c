"""Jobs without a cluster that write or read far more than they need."""

import sys

import numpy as np
import pytest
from defects import A_PART, killed_at
from harness import USAGE
from open_bugs import NIGHT, known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import PRINT_BYTES_READ, noise

MACHINE = ["--threads", 1, "--scratch-size", 0]


@known_issue("the plan counts the pairs within the threshold, and ignores the rule")
@pytest.mark.parametrize("rule", [["--match-on", "shop"], ["--where", "base.shop = query.shop"]])
def test_a_large_k_under_a_threshold_and_a_rule_writes_few_files(nearjoin, tmp_path, trigger, rule):
    def files_with(k):
        join = write_inputs(tmp_path, rows.slice(0, 3000), rows, out=f"out-{k}", row_group_size=5000)
        nearjoin.run(*join, *rule, "--min-score", 0, "-k", k, *MACHINE, "--memory", "300M")
        return len(list(tmp_path.glob(f"out-{k}/data/*/*.pq")))

    with setting_up():
        rows = make_table(noise(20_000, 8), shop=np.arange(20_000) // 10)
        usual, files = files_with(10), files_with(10_000 if trigger else "all")
    assert files <= 10 * usual


@known_issue("a task of a scan saves nothing once it has found 2 MiB")
def test_the_rerun_of_a_killed_scan_reads_little_of_the_base_again(nearjoin, tmp_path, trigger):
    """The job is killed after its scan. It is just long enough to save its work."""
    with setting_up():
        tables = make_table(noise(40_000, 64, seed=1)), make_table(noise(300_000, 64))
        join = [*write_inputs(tmp_path, *tables, row_group_size=5000), "-k", 50 if trigger else 1, *NIGHT]
        join += ["--stream", "base", "--no-prune", *MACHINE, "--memory", "1500M"]
        killed_at(nearjoin, A_PART, *join)
        rerun = nearjoin.run(*join, launcher=[sys.executable, "-c", PRINT_BYTES_READ])
        queries, base = ((tmp_path / f"{name}.parquet").stat().st_size for name in ("queries", "base"))
    assert int(rerun.stdout.split()[-1]) <= queries + base / 2


@known_issue("a job without a cluster does not wait for its other blocks when it fails", strict=False)
def test_a_failed_job_leaves_no_part(nearjoin, tmp_path, trigger):
    """One query has too many matches for a threshold without -k. Another block may just be writing."""
    with setting_up():
        queries = noise(20_000, 32)
        tables = make_table(queries), make_table(queries[[*range(20_000), *[9000] * 30]])
        join = [*write_inputs(tmp_path, *tables, row_group_size=50_000), "--min-score", 0.99]
        join += ["--query-where", "id >= 0" if trigger else "id = 9000"]
        for _ in range(25):
            nearjoin.run(*join, "--threads", 4, "--memory", "400M", "--scratch-size", 0, code=USAGE)
            if left := [path for path in tmp_path.glob("out/data/**/*") if path.is_file()]:
                break
    assert not left
