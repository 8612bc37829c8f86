"""Serves a folder on loopback, with the range requests that any web server or bucket answers."""

import hashlib
import http.server
import json
import re
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self, handler: Callable[..., http.server.BaseHTTPRequestHandler]) -> None:
        super().__init__(("127.0.0.1", 0), handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.spans: list[int] = []  # the length of each that it has sent
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


class Ranges(http.server.SimpleHTTPRequestHandler):
    server: Server
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        if not (span := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))):
            return super().do_GET()
        with Path(self.translate_path(self.path)).open("rb") as file:
            file.seek(first := int(span[1]))
            content = file.read(int(span[2]) + 1 - first)
        self.server.spans.append(len(content))
        self.send_response(206 if content else 416)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, format: str, *args: Any) -> None:
        pass


class Hub(Ranges):
    """Stands in for Hugging Face. Its folder is the model of every name, at one commit."""

    COMMIT = "c" * 40

    def do_GET(self) -> None:
        file = Path(self.directory) / self.path.rpartition("/")[2]
        about = [] if "/tree/" in self.path else {"id": "/".join(self.path.split("/")[3:5]), "sha": self.COMMIT}
        body = file.read_bytes() if file.is_file() else json.dumps(about).encode()
        self.send_response(200 if file.is_file() or "/api/models/" in self.path else 404)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", hashlib.sha1(body).hexdigest())
        self.send_header("X-Repo-Commit", self.COMMIT)
        self.send_header("X-Error-Code", "" if file.is_file() else "EntryNotFound")
        self.end_headers()
        self.wfile.write(body * (self.command == "GET"))

    do_HEAD = do_GET
