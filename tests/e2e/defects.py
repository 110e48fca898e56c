"""Makes a node of a local cluster bad rather than dead."""

import json
import os
import signal
import subprocess
import threading
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

CAN_MOUNT = os.geteuid() == 0 and subprocess.run(["unshare", "-m", "true"], check=False).returncode == 0
OWN_MOUNTS = ["unshare", "-m"]
"""A launcher. What is mounted for the node is then seen by no other process."""


class Before(str):
    """The moment before such a file is stored."""


A_QUEUED_JOB, A_PART, A_LOG_ENTRY = "*/queue/*", "*.pq", "*/_delta_log/0*.json"
THE_OUTCOME, THE_VERDICT = "*/night/outcome.json", "*/_data/*verdict*"
"""Patterns for `paused_after`."""


def restart_with(cluster, node, **changes):
    """Changes its `command`, `env`, `program` or `launcher`, for this life and later ones."""
    if cluster.is_running(node):
        cluster.kill(node)
    node.update(changes)
    cluster.restart(node)


def set_option(cluster, node, name, value):
    command = list(node["command"])
    if name in command:
        command[command.index(name) + 1] = value
    else:
        command += [name, value]
    restart_with(cluster, node, command=command)


def _mount_first(cluster, node, mount, folder):
    os.makedirs(folder, exist_ok=True)
    restart_with(cluster, node, launcher=[*OWN_MOUNTS, "sh", "-ec", f'{mount}; exec "$@"', str(folder)])


def unmount(cluster, node, folder):
    """As if a share had failed to mount: the folder is there, empty, and on the node's own disk."""
    _mount_first(cluster, node, 'mount -t tmpfs own-disk "$0"', folder)


def mount_read_only(cluster, node, folder):
    _mount_first(cluster, node, 'mount --bind -o ro "$0" "$0"', folder)


def give_wrong_keys(cluster, node):
    restart_with(cluster, node, env={"AWS_SECRET_ACCESS_KEY": "not-the-key"})


def starve(node):
    """The process gets no more memory than it has now."""
    psutil.Process(node["pid"]).rlimit(psutil.RLIMIT_DATA, (1, 1))


@contextmanager
def _repeating(action, seconds):
    done = threading.Event()

    def again_and_again():
        while not done.wait(seconds):
            action()

    thread = threading.Thread(target=again_and_again)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def crash_loop(cluster, node, seconds=1.0):
    return _repeating(lambda: restart_with(cluster, node), seconds)


def scratch_files(pid, folder):
    """They have no names, so these are paths to the process's descriptors."""
    files = []
    with suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if descriptor.readlink().parent == folder:
                    files.append(descriptor)
    return files


def damaging_scratch(node, folder):
    """During the block, each of its scratch files soon begins with a wrong byte."""

    def damage():
        for descriptor in scratch_files(node["pid"], folder):
            with suppress(OSError):
                # The number may be another file's by now, so the file is pinned before it is judged.
                pinned = os.open(descriptor, os.O_PATH)
                try:
                    path = Path(f"/proc/self/fd/{pinned}")
                    if path.readlink().parent == folder and path.stat().st_size > 0:
                        with path.open("r+b") as file:
                            # Scratch files share the system's files, in cells of this size.
                            for cell in range(0, path.stat().st_size, 2 << 20):
                                os.pwrite(file.fileno(), b"\xa5", cell)
                finally:
                    os.close(pinned)

    return _repeating(damage, 0.01)


@contextmanager
def full_disk(folder):
    """For a process that has mounts of its own. The folder has room for one page."""
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k", "full-disk", folder], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def _preloading(source, library, *settings):
    path = Path(__file__).with_name(source)
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", *settings, "-o", library, path], check=True)
    return {"LD_PRELOAD": library}


def slow_scratch(cluster, node, folder, seconds):
    """Each read and write in the folder takes that long."""
    env = _preloading("slow_disk.cc", f"{folder}.so", f'-DFOLDER="{folder}/"', f"-DSECONDS={seconds}")
    restart_with(cluster, node, env=env)


def watching_holes(marks):
    return _preloading("watched_holes.cc", f"{marks}/holes.so", f'-DMARKS="{marks}"')


def other_clock(folder):
    """An environment, in which a command takes its machine's other commands for another machine's."""
    return _preloading("other_clock.cc", f"{folder}/clock.so")


def leaving_share(folder):
    """An environment, to which the settings of `leaving_share.cc` must be added."""
    return _preloading("leaving_share.cc", f"{folder}/leaving.so")


def failing_delete(folder):
    """An environment, to which the settings of `failed_delete.cc` must be added."""
    return _preloading("failed_delete.cc", f"{folder}/delete.so")


def flaky_reads(pattern, mark):
    return _preloading("flaky_reads.cc", f"{mark}.so", f'-DPATTERN="{pattern}"', f'-DMARK="{mark}"')


def flipping(pattern, mark, always=False):
    """An environment, in which the first such file to be synced, or each, gets a wrong bit. Makes `mark`."""
    settings = f'-DPATTERN="{pattern}"', f'-DMARK="{mark}"', f"-DALWAYS={always:d}"
    return _preloading("flip_at_sync.cc", f"{mark}.so", *settings)


def hanging_disk(folder, switch):
    """An environment, in which opening a file in the folder hangs while `switch` exists."""
    return _preloading("hanging_disk.cc", f"{switch}.so", f'-DFOLDER="{folder}"', f'-DSWITCH="{switch}"')


def hanging_writes(folder, switch):
    """An environment, in which writes to the folder's files hang while `switch` exists."""
    return _preloading("hanging_writes.cc", f"{switch}.so", f'-DFOLDER="{folder}/"', f'-DSWITCH="{switch}"')


def pausing_after(pattern, folder):
    """An environment, in which the first process to store a file whose path fits the pattern pauses.

    A pattern in `Before` pauses it when that call is its next.
    """
    settings = (
        f'-DPATTERN="{pattern}"',
        f'-DMARK="{folder}/paused"',
        f"-DBEFORE={isinstance(pattern, Before):d}",
    )
    return _preloading("pause_at_file.cc", f"{folder}/pause.so", *settings)


def paused_after(nearjoin, pattern, *arguments, env=None, **options):
    """Runs the program until it has stored such a file, however quick it is. SIGCONT lets it go on."""
    with TemporaryDirectory() as folder:
        process = nearjoin.start(*arguments, env=(env or {}) | pausing_after(pattern, folder), **options)
        change = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    assert change.si_code == os.CLD_STOPPED, process.communicate()
    return process


def killed_at(nearjoin, pattern, *arguments):
    process = paused_after(nearjoin, pattern, *arguments)
    process.kill()
    process.wait()


def withdraw_a_first_job(nearjoin, join, out):
    """It loses a part after its verdict, so version 0 of its table has no result."""
    job = paused_after(nearjoin, THE_VERDICT, *join, "--job-id", "first", "--json")
    next(out.glob("data/first-*/*.pq")).unlink()
    job.send_signal(signal.SIGCONT)
    assert json.loads(job.communicate()[0])["state"] == "failed"
    assert "WITHDRAW" in (out / f"_delta_log/{0:020}.json").read_text()


@contextmanager
def unmounted_meanwhile(pid, folder):
    """For a process that has mounts of its own. During the block, it finds the folder empty."""
    assert os.readlink(f"/proc/{pid}/ns/mnt") != os.readlink("/proc/self/ns/mnt")
    inside = ["nsenter", "-t", str(pid), "-m"]
    subprocess.run([*inside, "mount", "-t", "tmpfs", "own-disk", folder], check=True)
    try:
        yield
    finally:
        subprocess.run([*inside, "umount", "--lazy", folder], check=True)


@contextmanager
def read_only_meanwhile(pids, folder):
    """For processes that have mounts of their own. The folder takes writes again after the block."""

    def run_for_each(*command):
        for pid in pids:
            subprocess.run(["nsenter", "-t", str(pid), "-m", *command], check=True)

    for pid in pids:
        assert os.readlink(f"/proc/{pid}/ns/mnt") != os.readlink(f"/proc/{os.getppid()}/ns/mnt")
    run_for_each("mount", "--bind", "-o", "ro", folder, folder)
    try:
        yield
    finally:
        run_for_each("umount", "--lazy", folder)
