"""Makes a node of a local cluster bad rather than dead."""

import os
import subprocess
import threading
from contextlib import contextmanager

import psutil

CAN_MOUNT = os.geteuid() == 0 and subprocess.run(["unshare", "-m", "true"], check=False).returncode == 0
OWN_MOUNTS = ["unshare", "-m"]
"""A launcher. What is mounted for the node is then seen by no other process."""


def restart_with(cluster, node, **changes):
    """Changes its `command`, `env`, `program` or `launcher`, for this life and later ones."""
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
def crash_loop(cluster, node, seconds=1.0):
    done = threading.Event()

    def restart_again_and_again():
        while not done.wait(seconds):
            restart_with(cluster, node)

    thread = threading.Thread(target=restart_again_and_again)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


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
