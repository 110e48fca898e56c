"""One seed: a local cluster, on a file system or on MinIO, under load and faults."""

import json
import os
import random
import time
from contextlib import ExitStack
from pathlib import Path

import psutil

from tests.e2e.harness import Cluster, Nearjoin, adopt_orphans
from tests.e2e.minio import Minio
from tests.faults import hazards, load, network, takeover
from tests.faults.nemesis import Nemesis
from tests.faults.recipes import WORKER_MEMORY
from tests.faults.record import RECORD_NAME, STORE_IS_SLOW, Fault, Recorder, SecretSearch

FAULT_SECONDS = 15


def _search_for_secrets(cluster: Cluster, minio: Minio | None, folder: Path) -> SecretSearch:
    """Looks in the logs, the job records, the outputs, all that clients were told, and nodes' arguments."""
    credentials = cluster.folder / "credentials"
    keys = json.loads((credentials / "node.json").read_text())
    secrets = [keys[name] for name in ("client_key", "node_key", "page_token")]
    secrets += [minio.secret_key] if minio else []
    files = [file for file in folder.rglob("*") if not {"credentials", ".minio.sys"} & set(file.parts)]
    places = {str(file): file.read_bytes() for file in files if file.is_file()}
    for node in cluster.nodes:
        places[f"arguments of {node['pid']}"] = " ".join(psutil.Process(node["pid"]).cmdline()).encode()
    leaks = [name for name, content in places.items() if any(key.encode() in content for key in secrets)]
    return SecretSearch(len(places), leaks)


def run_seed(seed: int, folder: Path, partitions: bool, hazard: str | None) -> None:
    """Odd seeds use S3. It changes the environment, so it needs a process of its own."""
    if hazard is None:
        hazard = hazards.draw(seed, on_s3=bool(seed % 2))
    elif not hazards.is_possible(hazard, on_s3=bool(seed % 2)):
        hazard = ""
    if hazard in hazards.NEED_OWN_MOUNTS:
        hazards.isolate_mounts()
    if hazard == "slow-store":
        os.environ.update(hazards.SLOW_STORE)
    if partitions:
        network.isolate()
    os.environ.update(XDG_STATE_HOME=str(folder / "home"), AWS_EC2_METADATA_DISABLED="true")
    recorder, nearjoin, rng = Recorder(folder / RECORD_NAME), Nearjoin(), random.Random(f"{seed} cluster")
    with ExitStack() as stack:
        stack.callback(nearjoin.close)
        if hazard == "slow-store":
            recorder.add(Fault(STORE_IS_SLOW, "", time.time()))
        minio = stack.enter_context(Minio(folder / "minio")) if seed % 2 else None
        if minio:
            os.environ.update(minio.env)
        store = minio.new_bucket() if minio else str(folder / "store")
        state, cluster_file = f"{store}/state", str(folder / "cluster" / "cluster.json")
        site = load.prepare(nearjoin, recorder, seed, cluster_file, f"{store}/seed{seed}", state)
        if hazard in hazards.BAD_SCRATCH:
            site.scratch_share = 0.8
        site.kills_clean = hazard == "killed-clean"

        # On a loopback address of its own, no other cluster can take the port of a killed node.
        host = "127." + ".".join(map(str, (os.getpid() + (1 << 16)).to_bytes(3)))
        options = ["--standbys", rng.choice([1, 1, 2]), "--threads", rng.choice([1, 2]), "--host", host]
        options += ["--memory", WORKER_MEMORY, "--state", state]
        adopt_orphans()
        cluster = Cluster(nearjoin, folder / "cluster", rng.choice([4, 4, 5, 8]), *options)
        stack.callback(cluster.down)

        nemesis = Nemesis(cluster, minio, site, seed, partitions, hazard)
        with nemesis.bad_nodes(), load.running_load(site, seed):
            nemesis.run(until=time.time() + FAULT_SECONDS)
            nemesis.lose_for_good()
        if hazard == "slow-writer-clock":
            hazards.clean_after_a_slow_writer(site)
        # What the audit hears can then come from the store alone.
        nemesis.restart_cluster()
        if hazard == "records-lost":
            hazards.lose_records(cluster, site, seed)
        if hazard == "submit-during-restart":
            hazards.submit_during_restart(cluster, site, seed)
        takeover.submit_during_takeover(cluster, site, seed)
        load.audit(site)
        for node in cluster.nodes:
            cluster.pause(node)
        recorder.add(_search_for_secrets(cluster, minio, folder))
