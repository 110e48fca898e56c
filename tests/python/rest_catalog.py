"""As much of a REST catalog as a job needs, in front of another catalog."""

import json
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import CommitTableRequest

TABLE = "/v1/{prefix}/namespaces/{namespace}/tables/{table}"


def task_of(file):
    described = {"content": "data", "spec-id": 0, "partition": [], "file-format": "parquet"}
    sizes = {"file-size-in-bytes": file.file_size_in_bytes, "record-count": file.record_count}
    return {"data-file": {"file-path": file.file_path, **described, **sizes}}


@contextmanager
def through_rest(table, settings, only_refs=False):
    """Gives the table as such a catalog loads it. With `only_refs`, it never has other snapshots."""

    def answer(path, body):
        if "/config" in path:
            endpoints = [f"GET {TABLE}", f"POST {TABLE}", f"POST {TABLE}/plan"]
            return {"defaults": {}, "overrides": settings, "endpoints": endpoints}
        table.refresh()
        if path.endswith("/plan"):
            tasks = table.scan(snapshot_id=json.loads(body).get("snapshot-id")).plan_files()
            return {"status": "completed", "file-scan-tasks": [task_of(task.file) for task in tasks]}
        if body:
            change = CommitTableRequest.model_validate_json(body)
            table.catalog.commit_table(table, change.requirements, change.updates)
        metadata = json.loads(table.refresh().metadata.model_dump_json())
        if only_refs or path.endswith("snapshots=refs"):
            heads = {ref.snapshot_id for ref in table.refs().values()}
            metadata["snapshots"] = [each for each in metadata["snapshots"] if each["snapshot-id"] in heads]
        return {"metadata-location": table.metadata_location, "metadata": metadata}

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            reply = answer(self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(reply).encode())

        def do_POST(self):
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield RestCatalog("rest", uri=f"http://127.0.0.1:{server.server_port}").load_table(table.name())
        finally:
            server.shutdown()
