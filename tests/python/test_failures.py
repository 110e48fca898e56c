import json
import os
import pickle
import signal
import subprocess
import sys

import numpy as np
import psutil
import pytest
from neighbours import BASE, QUERIES

import nearjoin

# Minutes of work for a core or two.
LONG_JOB = """
import json, sys, numpy, nearjoin
vectors = numpy.random.default_rng(0).standard_normal((1_000_000, 32), dtype="f4")
try:
    nearjoin.join(vectors, vectors, **json.loads(sys.argv[1]))
except (KeyboardInterrupt, nearjoin.Error) as error:
    print(type(error).__name__, error)
"""


@pytest.fixture
def start_long_job():
    """Gives the script and the program that it runs, once progress has been shown."""
    scripts = []

    def start(**options):
        script = subprocess.Popen(
            [sys.executable, "-c", LONG_JOB, json.dumps(options)],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            process_group=0,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        scripts.append(script)
        assert script.stderr.readline().startswith("nearjoin: ")
        (program,) = psutil.Process(script.pid).children()
        return script, program

    yield start
    for script in scripts:
        if script.poll() is None:
            os.killpg(script.pid, signal.SIGKILL)


@pytest.mark.parametrize("send", [os.killpg, os.kill], ids=["terminal", "python-only"])
def test_ctrl_c_stops_the_program(start_long_job, send):
    script, program = start_long_job(threads=1)
    send(script.pid, signal.SIGINT)
    assert script.communicate(timeout=60)[0].startswith("KeyboardInterrupt")
    assert not program.is_running()


def test_ctrl_c_cancels_a_job_on_a_cluster(start_long_job, cluster):
    script, _ = start_long_job(cluster=str(cluster), job_id="interrupted")
    os.killpg(script.pid, signal.SIGINT)
    assert script.communicate(timeout=60)[0].startswith("KeyboardInterrupt")
    with pytest.raises(nearjoin.CancelledError):
        nearjoin.wait("interrupted", cluster)


def test_a_killed_program_is_an_error(start_long_job):
    script, program = start_long_job(threads=1)
    program.kill()
    assert script.communicate(timeout=60)[0].startswith("Error the nearjoin program ended with signal 9")


def test_bad_input_names_table_and_row(capsys):
    base = BASE.copy()
    base[123, 2] = np.inf
    with pytest.raises(nearjoin.InputError, match=r"base.* row 123") as caught:
        nearjoin.join(QUERIES, base)
    assert capsys.readouterr().err == ""
    assert pickle.loads(pickle.dumps(caught.value)).hint == caught.value.hint != ""


@pytest.mark.parametrize(
    "options", [{"k": 0}, {"k": -1}, {"k": 10_001}, {"metric": "hamming"}, {"recall": 0.9}, {"id_column": ""}]
)
def test_bad_usage(options):
    with pytest.raises(nearjoin.UsageError):
        nearjoin.join(QUERIES, BASE, **options)


def test_an_unknown_keyword_is_a_type_error():
    with pytest.raises(TypeError, match="'metrik'"):
        nearjoin.join(QUERIES, BASE, metrik="l2")
