"""A binary cell that holds a pickle should be refused."""

import pickle
import pickletools

import pyarrow as pa
import pytest
from harness import INPUT
from open_bugs import known_issue, setting_up
from oracle import write_inputs


@known_issue("a pickle that remembers no object is told only by a frame, or as a list of protocol 2 or 3")
@pytest.mark.parametrize(("kind", "protocol"), [(list, 0), (list, 1), (tuple, 2), (tuple, 3)])
def test_an_optimized_pickle_is_no_vector(nearjoin, tmp_path, trigger, kind, protocol):
    with setting_up():
        cell = pickle.dumps(kind([0.5, 0.25, 0.125, 1.0, 2.0]), protocol)
        rows = pa.table({"id": [7], "vector": [pickletools.optimize(cell) if trigger else cell]})
        join = write_inputs(tmp_path, rows, rows)
        run = nearjoin.run(*join, "--vector-type", "int8", "--memory", "500M", "--scratch-size", 0, code=None)
        assert run.returncode in (0, INPUT), run.stderr
    assert run.returncode == INPUT and "pickle" in run.stderr
