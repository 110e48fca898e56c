"""Who may call a cluster, what its jobs may reach, and where its secrets stay."""

import json
import re
import socket
import ssl
import stat
import urllib.error
from types import SimpleNamespace

import psutil
import pytest
from harness import USAGE, fetch, wait_until
from oracle import read_table


@pytest.fixture
def by_hand(nearjoin, small_tables, tmp_path):
    """Nodes started as on real machines. They serve the tables and one folder for results."""
    secrets, results = tmp_path / "secrets", tmp_path / "results"
    results.mkdir()
    nearjoin.run("credentials", "--out", secrets)
    node = ["--credentials", secrets / "node.json", "--listen", "0.0.0.0:0", "--advertise", "127.0.0.1"]
    node += ["--serve", small_tables[1].parent, "--serve", results]
    coordinator = nearjoin.start("coordinator", *node, "--state", results / "state")
    address, page_url = re.search(r"at (\S+), .* at (\S+)", coordinator.stderr.readline()).groups()
    nearjoin.start("worker", *node, "--cluster", address, "--threads", 1)
    client = ["--cluster", address, "--credentials", secrets / "client.json"]
    wait_until(lambda: nearjoin.json("status", *client)["workers"])
    return SimpleNamespace(
        secrets=secrets, results=results, address=address, page_url=page_url, client=client
    )


def test_credentials_are_private_and_never_replaced(nearjoin, tmp_path):
    folder = tmp_path / "secrets"
    nearjoin.run("credentials", "--out", folder, umask=0)
    before = {file.name: file.read_text() for file in folder.iterdir()}
    assert stat.S_IMODE(folder.stat().st_mode) == 0o700
    assert {stat.S_IMODE(file.stat().st_mode) for file in folder.iterdir()} == {0o600}
    assert json.loads(before["node.json"])["node_key"] not in before["client.json"]
    assert "PRIVATE KEY" not in before["client.json"] + before["page.crt"]
    nearjoin.run("credentials", "--out", folder, code=USAGE)
    assert {file.name: file.read_text() for file in folder.iterdir()} == before


def test_a_damaged_credentials_file_is_not_quoted(nearjoin, cluster, tmp_path):
    (tmp_path / "damaged.json").write_text('{"version": 1, "client_key": "topsecret')
    status = ["status", "--cluster", cluster.address, "--credentials", tmp_path / "damaged.json"]
    stderr = nearjoin.run(*status, code=USAGE).stderr
    assert "not a credentials file" in stderr
    assert "topsecret" not in stderr


def test_a_client_needs_this_clusters_credentials(nearjoin, cluster, tmp_path):
    status = ["status", "--cluster", cluster.address]
    assert "no credentials" in nearjoin.run(*status, code=USAGE).stderr
    nearjoin.run("credentials", "--out", tmp_path, "--address", cluster.address)
    assert "refused" in nearjoin.run("status", "--cluster", tmp_path / "client.json", code=USAGE).stderr
    nearjoin.run(*status, env={"NEARJOIN_CREDENTIALS": str(cluster.folder / "credentials/client.json")})
    nearjoin.run(
        "status", "--cluster", cluster.file, env={"NEARJOIN_CREDENTIALS": str(tmp_path / "client.json")}
    )


def test_a_worker_needs_this_clusters_node_key(nearjoin, cluster, tmp_path):
    worker = ["worker", "--cluster", cluster.address, "--credentials"]
    stderr = nearjoin.run(*worker, cluster.folder / "credentials/client.json", code=USAGE).stderr
    assert "client's credentials" in stderr
    nearjoin.run("credentials", "--out", tmp_path)
    outsider = nearjoin.start(*worker, tmp_path / "node.json")
    next(line for line in outsider.stderr if "refused" in line)
    assert len(cluster.status()["workers"]) == 3


def test_a_node_speaks_only_tls_with_the_shared_key(cluster):
    host, port = cluster.address.split(":")
    with socket.create_connection((host, port), timeout=30) as plain, pytest.raises(ssl.SSLError):
        ssl.create_default_context().wrap_socket(plain, server_hostname="nearjoin")
    assert cluster.status()["leading"]


def test_a_local_cluster_listens_only_on_loopback(cluster):
    for node in cluster.nodes:
        hosts = {connection.laddr.ip for connection in psutil.Process(node["pid"]).net_connections()}
        assert hosts == {"127.0.0.1"}


def test_nodes_off_loopback_must_name_what_they_serve(nearjoin, tmp_path):
    up = ["cluster", "up", "--workers", 1, "--dir", tmp_path, "--host", "0.0.0.0"]
    assert "needs --serve" in nearjoin.run(*up, code=USAGE).stderr


def test_jobs_reach_only_what_is_served(nearjoin, by_hand, small_tables, tmp_path):
    nearjoin.run("join", *small_tables, "--out", by_hand.results / "out", *by_hand.client)
    assert read_table(by_hand.results / "out").num_rows == 1000

    private = tmp_path / "results-private"
    nearjoin.run("generate", "--out", private, "--query-rows", 5, "--base-rows", 5, "--dims", 8)
    (by_hand.results / "link").symlink_to(private)
    for outside in (private, by_hand.results / "../results-private", by_hand.results / "link"):
        reading = ["--queries", outside / "queries", *small_tables[2:], "--out", by_hand.results / "copy"]
        for job in (reading, [*small_tables, "--out", outside / "out"]):
            assert "serve" in nearjoin.run("join", *job, *by_hand.client, code=USAGE).stderr
    assert not (private / "out").exists()


def test_a_job_cannot_write_among_the_clusters_records(nearjoin, by_hand, small_tables):
    join = ["join", *small_tables, "--out", by_hand.results / "state/queue/mine", *by_hand.client]
    assert "--state" in nearjoin.run(*join, code=USAGE).stderr


def test_a_coordinators_records_must_be_served(nearjoin, tmp_path):
    nearjoin.run("credentials", "--out", tmp_path)
    node = ["coordinator", "--credentials", tmp_path / "node.json", "--serve", tmp_path / "data"]
    assert str(tmp_path / "state") in nearjoin.run(*node, "--state", tmp_path / "state", code=USAGE).stderr


def test_a_local_cluster_can_be_limited_too(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(1, "--serve", small_tables[1].parent, "--serve", tmp_path / "open")
    join = ["join", *small_tables, "--cluster", cluster.file, "--out"]
    nearjoin.run(*join, tmp_path / "open/out")
    nearjoin.run(*join, tmp_path / "closed/out", code=USAGE)


def test_off_loopback_the_page_is_https_only(by_hand):
    token = (by_hand.secrets / "page.token").read_text().strip()
    context = ssl.create_default_context(cafile=by_hand.secrets / "page.crt")
    port = int(re.fullmatch(r"https://127\.0\.0\.1:(\d+)/", by_hand.page_url)[1])
    with context.wrap_socket(
        socket.create_connection(("127.0.0.1", port)), server_hostname="nearjoin"
    ) as tls:
        tls.sendall(f"GET /metrics HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        assert tls.recv(1000).startswith(b"HTTP/1.1 200")
    with pytest.raises((urllib.error.URLError, ConnectionError)):
        fetch(f"http://127.0.0.1:{port}/metrics", token)


def test_the_page_can_have_a_certificate_of_its_own(nearjoin, cluster, tmp_path):
    nearjoin.run("credentials", "--out", tmp_path)
    (tmp_path / "page.key").write_text(json.loads((tmp_path / "node.json").read_text())["page_key"])
    node = [
        "coordinator",
        "--credentials",
        cluster.folder / "credentials/node.json",
        "--state",
        tmp_path / "state",
    ]
    node += ["--listen", "127.0.0.1:0", "--page", "0.0.0.0:0", "--page-cert", tmp_path / "page.crt"]
    assert "cannot be used" in nearjoin.run(*node, "--page-key", tmp_path / "page.token", code=USAGE).stderr
    first_line = nearjoin.start(*node, "--page-key", tmp_path / "page.key").stderr.readline()
    port = int(re.search(r"https://.*:(\d+)/", first_line)[1])
    assert ssl.get_server_certificate(("127.0.0.1", port)) == (tmp_path / "page.crt").read_text()


@pytest.mark.parametrize("path", ["metrics", "status.json"])
def test_the_pages_data_needs_the_token(cluster, path):
    url = cluster.started["page_url"] + path
    assert fetch(url, cluster.page_token)
    for token in ("", "0" * 64, cluster.page_token[:-1], cluster.page_token + "0"):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            fetch(url, token)


def test_secrets_stay_in_the_credentials_folder(nearjoin, start_cluster, small_tables, tmp_path):
    cluster = start_cluster(2, env={"AWS_SECRET_ACCESS_KEY": "the-stores-secret"})
    join = nearjoin.run(
        "join", *small_tables, "--out", tmp_path / "out", "--cluster", cluster.file, "--verbose"
    )
    credentials = json.loads((cluster.folder / "credentials/node.json").read_text())
    secrets = [credentials[name] for name in ("node_key", "client_key", "page_token")] + ["the-stores-secret"]
    files = [file for file in [*cluster.folder.rglob("*"), *tmp_path.rglob("*")] if file.is_file()]
    seen = [file.read_bytes() for file in files if file.parent.name != "credentials"]
    seen += [str([join, cluster.started, cluster.status()]).encode()]
    assert len(seen) > 8
    assert not [secret for secret in secrets for text in seen if secret.encode() in text]
