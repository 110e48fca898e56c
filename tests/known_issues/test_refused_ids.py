"""A refusal should leave the id free if no earlier leader has heard of the job."""

import socket
import threading

from harness import INPUT
from minio import Minio
from open_bugs import NIGHT, known_issue, setting_up
from s3_front import s3_front


@known_issue("a leader that is denied the output cannot see that it has no earlier draft", strict=False)
def test_a_command_that_was_denied_its_output_across_a_restart_can_be_run_again(
    nearjoin, start_cluster, small_tables, tmp_path, trigger
):
    is_allowed = threading.Event()

    def deny(exchange):
        return exchange.pass_on() if is_allowed.is_set() else exchange.refuse(403, "AccessDenied")

    with setting_up(), Minio(tmp_path / "minio") as minio, s3_front(minio, deny) as env:
        cluster = start_cluster(1, env=env)
        leader = cluster.coordinators[0]
        join = [
            "join",
            *small_tables,
            "--out",
            f"{minio.new_bucket()}/out",
            *NIGHT,
            "--cluster",
            cluster.file,
        ]
        if trigger:
            cluster.kill(leader)
        command = nearjoin.start(*join, "--patience", 200)
        if trigger:
            host, _, port = cluster.address.rpartition(":")
            with socket.create_server((host, int(port))) as door:  # Shows that the command has begun.
                door.settimeout(60)
                door.accept()[0].close()
            cluster.restart(leader)
        assert command.wait(200) == INPUT
        is_allowed.set()
        retry = nearjoin.run(*join, code=None)
        cluster.down()
    assert retry.returncode == 0, retry.stderr
