"""Python's own look at a glob finds the files that the program does."""

import numpy as np
import pytest

import nearjoin


@pytest.mark.parametrize("pattern", ["data/a/*.npy", "data/*/"])
def test_exclude_self_compares_the_files_that_are_joined(tmp_path, monkeypatch, pattern):
    own, other = np.eye(3, dtype=np.float32), np.ones((3, 3), np.float32)
    for path, rows in ("run[1]/data/a/x", own), ("run[1]/data/0", other), ("run1/data/a/x", other):
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        np.save(tmp_path / path, rows)
    monkeypatch.chdir(tmp_path / "run[1]")
    assert len(nearjoin.join(own, pattern, exclude_self=True).to_arrow()) == 6
    with pytest.raises(nearjoin.UsageError):
        nearjoin.join(other, pattern, exclude_self=True)
