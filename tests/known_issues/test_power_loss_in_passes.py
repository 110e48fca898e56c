"""A power loss should cost a job only its last seconds."""

from defects import A_PART, killed_at
from open_bugs import NIGHT, known_issue, setting_up
from oracle import make_table, write_inputs
from peaks import noise

from tests.e2e.failures.test_power_loss import disk, pytestmark  # noqa: F401


@known_issue("saved answers are not synced, though their receipts are", strict=False)
def test_a_join_in_passes_does_not_begin_again(nearjoin, disk, tmp_path, trigger):  # noqa: F811
    """The job is killed in its last pass. The kernel may happen to have flushed its answers by then."""
    with setting_up():
        tables = make_table(noise(60_000, 64, seed=1)), make_table(noise(300_000, 64))
        join = write_inputs(tmp_path, *tables, disk.root / "out", row_group_size=5000)
        join += ["-k", 1, "--no-prune", "--passes", 4, "--threads", 1, "--memory", "500M"]
        join += ["--scratch-size", 0, *NIGHT]
        killed_at(nearjoin, A_PART, *join)
        if trigger:
            disk.lose_power()
        both_runs = nearjoin.json(*join)["timeline"]
    assert [phase["pass"] for phase in both_runs if phase["activity"] == "scoring"] == [0, 1, 2, 3]
