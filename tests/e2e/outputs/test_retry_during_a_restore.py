"""The mark of a restore holds back an accepted job too."""

from defects import A_PART, killed_at
from harness import USAGE
from test_retries import NIGHT, k_of


def test_an_accepted_job_goes_on_only_after_the_restore(nearjoin, small_tables, tmp_path):
    out = tmp_path / "out"
    join = ["join", *small_tables, "--out", out]
    nearjoin.run(*join, "-k", 3)
    killed_at(nearjoin, A_PART, *join, *NIGHT)
    (out / "_RESTORING").touch()
    (out / "_data").rename(tmp_path / "backup")
    assert "is being restored" in nearjoin.run(*join, *NIGHT, code=USAGE).stderr

    (tmp_path / "backup").rename(out / "_data")
    (out / "_RESTORING").unlink()
    nearjoin.run(*join, *NIGHT)
    assert k_of(out) == 1
