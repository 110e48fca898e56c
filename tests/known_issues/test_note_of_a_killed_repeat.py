"""An id is free again once its table is dropped."""

import shutil

from defects import hanging_disk
from harness import wait_until
from open_bugs import NIGHT, known_issue, setting_up


@known_issue("a repeat that was killed before it saw its job committed passes for the next job's first try")
def test_a_killed_repeat_keeps_no_place_for_a_new_job(nearjoin, small_tables, tmp_path, trigger):
    out, home, switch = tmp_path / "out", tmp_path / "home", tmp_path / "switch"
    join, env = ["join", *small_tables, "--out", out], {"XDG_STATE_HOME": home}
    with setting_up():
        nearjoin.run(*join, *NIGHT, env=env)
        if trigger:
            switch.touch()
            repeat = nearjoin.start(*join, *NIGHT, env=env | hanging_disk(out, switch))
            wait_until(lambda: any(home.glob("nearjoin/waiting/*")))
            repeat.kill()
            repeat.wait()
        shutil.rmtree(out)
        for k in 1, 2, 3:
            nearjoin.run(*join, "-k", k)
    assert nearjoin.run(*join, *NIGHT, env=env, code=None).returncode == 0
