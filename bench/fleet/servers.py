"""Brings the programs to a machine, and starts the store and the cluster."""

import gzip
import hashlib
import itertools
import json
import secrets
import shlex
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path

from bench.fleet.machine import USER, Machine, Processes, ticks
from bench.read_once import StoreError

MINIO_SETTINGS = {
    "MINIO_ERASURE_SET_DRIVE_COUNT": "3",  # A set of two takes no writes once a machine is gone.
    "MINIO_CI_CD": "on",  # Accepts a folder on the system's disk.
    "MINIO_API_REQUESTS_MAX": "8192",
    "GOMEMLIMIT": "2500MiB",
    "MINIO_UPDATE": "off",
    "MINIO_CALLHOME_ENABLE": "off",
    "MINIO_BROWSER": "off",
}


def _unpack(archive: Path, home: Path) -> None:
    subprocess.run(["tar", "-xzf", archive.absolute(), "--strip-components=1", "-C", home], check=True)


def pack(home: Path, archive: Path, minio: Path, to: Path) -> None:
    """Makes two kits with new keys: TO/store for the store's machines, and TO/node for the others."""
    secret = secrets.token_hex(16)
    for kit in (to / "store", to / "node"):
        kit.mkdir(mode=0o700, parents=True)
        (kit / "secret").write_text(secret)
    (to / "store/minio.gz").write_bytes(gzip.compress(minio.read_bytes(), compresslevel=1))
    shutil.copy(archive, to / "node/nearjoin.tar.gz")
    _unpack(archive, home)
    subprocess.run([home / "bin/nearjoin", "credentials", "--out", to / "node/keys", "--quiet"], check=True)


def setup(
    home: Path,
    kit: Path,
    host: str,
    index: int,
    workers: int,
    stores: list[str],
    coordinators: list[str],
    sizes: str,
    bucket: str = "fleet",
    method: str = "--approx --recall 0.95",
) -> None:
    """Unpacks a kit. Workers count from 0, addresses are HOST:PORT, SIZES are options of generate, and METHOD
    those of join. Fleets with different buckets may share a store."""
    facts = {"host": host, "index": index, "workers": workers, "stores": stores, "coordinators": coordinators}
    job = {"sizes": shlex.split(sizes), "bucket": bucket, "method": shlex.split(method)}
    (home / "machine").write_text(json.dumps(facts | job))
    shutil.copy(kit / "secret", home)
    if (kit / "minio.gz").exists():
        (home / "minio").unlink(missing_ok=True)
        (home / "minio").write_bytes(gzip.decompress((kit / "minio.gz").read_bytes()))
        (home / "minio").chmod(0o700)
    else:
        _unpack(kit / "nearjoin.tar.gz", home)
        shutil.copytree(kit / "keys", home / "keys", dirs_exist_ok=True)
    for file in (home / "secret", *home.glob("keys/*")):
        file.chmod(0o600)
    Processes(home).start_step("meter", "meter")


def store(machine: Machine, drives: Path, port: int) -> None:
    """Starts MinIO. DRIVES is the same folder on each machine, and their number a multiple of three."""
    urls = [f"http://{address}{drives.absolute()}/{place}" for place, address in enumerate(machine.stores)]
    options = [
        "--address",
        f"0.0.0.0:{port}",
        "--console-address",
        "127.0.0.1:0",
        "--certs-dir",
        machine.home / "certs",
    ]
    keys = {"MINIO_ROOT_USER": USER, "MINIO_ROOT_PASSWORD": machine.secret}
    machine.processes.start(
        "server", [machine.home / "minio", "server", *options, *urls], **MINIO_SETTINGS, **keys
    )


def _is_ready(address: str) -> bool:
    with suppress(OSError, HTTPException), closing(HTTPConnection(address, timeout=5)) as connection:
        connection.request("GET", "/minio/health/ready")
        reply = connection.getresponse()
        return reply.status == 200 and not reply.getheader("x-minio-server-status")
    return False


def bucket(machine: Machine, seconds: float = 120) -> None:
    """Waits for the store, makes the bucket, and names the servers that are not ready by then."""
    waiting = machine.stores
    with ThreadPoolExecutor(64) as pool:
        for _ in ticks(seconds):
            answers = zip(waiting, pool.map(_is_ready, waiting), strict=True)
            if (
                len(waiting := [address for address, ready in answers if not ready])
                <= len(machine.stores) // 50
            ):
                break
    ready = [address for address in machine.stores if address not in waiting]
    print(f"{len(ready)} of {len(machine.stores)} servers are ready. Not:", *waiting[:20] or ["none"])
    fault = "no server is ready"
    for _, address in zip(ticks(seconds), itertools.cycle(ready)):
        try:
            server = machine.connect(address, attempts=1)
            with suppress(StoreError):  # It may be there already.
                server.put(f"/{machine.bucket}")
            return server.put(f"/{machine.bucket}/ready")
        except StoreError as error:
            fault = str(error)
    raise SystemExit(f"there is no bucket: {fault}")


def drive(machine: Machine, drives: Path, port: int, seconds: float = 120) -> None:
    """Waits until every server writes to this machine's drive. A server is ready with two drives of a set's
    three, but what it writes then does not survive the loss of one."""
    own = drives / str(machine.stores.index(f"{machine.host}:{port}"))
    # An object's name decides its set, so only some arrive here.
    names = [f"{machine.bucket}/trials/{own.name}-{number}" for number in range(8 * len(machine.stores))]

    def arrives(address: str, name: str) -> bool:
        content = secrets.token_bytes()
        with suppress(StoreError, FileNotFoundError):
            machine.connect(address, attempts=1).put(f"/{name}", content)
            return hashlib.md5(content).hexdigest().encode() in (own / name / "xl.meta").read_bytes()
        return False

    waiting = set(machine.stores)
    for _ in ticks(seconds):
        for address in list(waiting):
            if name := next((name for name in names if arrives(address, name)), None):
                names = [name]
                waiting.remove(address)
        if not waiting:
            return
    raise SystemExit(f"these servers do not write to {own}: {' '.join(sorted(waiting))}")


def _start_node(machine: Machine, role: str, port: int, *options: object) -> None:
    machine.store()
    addresses = ["--listen", f"0.0.0.0:{port}", "--advertise", machine.host, "--serve", machine.lake]
    machine.processes.start("server", [machine.program, role, *addresses, *options])


def coordinator(machine: Machine, port: int, options: str = "") -> None:
    """Starts a coordinator, in place of any that runs."""
    state = ["--state", f"{machine.lake}/state", "--credentials", machine.home / "keys/node.json"]
    _start_node(machine, "coordinator", port, *state, "--page", "127.0.0.1:0", *shlex.split(options))


def worker(machine: Machine, port: int, options: str = "") -> None:
    """Starts a worker, in place of any that runs, and ends any part that is left."""
    machine.processes.kill("part")
    scratch = ["--scratch", machine.home]
    _start_node(machine, "worker", port, *machine.cluster("node"), *scratch, *shlex.split(options))


def stop(home: Path) -> None:
    """Kills all that the other commands have started on this machine."""
    processes = Processes(home)
    for name in processes.names():
        processes.kill(name)
