"""A trainer that needs no package: its state is a hash of all results. It tells a server what it sees."""

import contextlib
import hashlib
import json
import os
import socket
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

VALUES = 250_000


def call(op: str, **fields: Any) -> Any:
    with socket.socket(socket.AF_UNIX) as line:
        line.connect(f"{os.environ['SWARMWEAVE_PEER_DIR']}/peer.sock")
        line.sendall(json.dumps({"op": op, **fields}).encode() + b"\n")
        return next(reply for reply in map(json.loads, line.makefile()) if "event" not in reply)


def train(scratch: Path) -> None:
    (gradient := scratch / "gradient").write_bytes(b"\x00\x00\x80\x3f" * VALUES)
    state: Any = None
    weights = b""

    def save_if_asked(reply: Any) -> None:
        if reply.get("save"):
            (scratch / "state").write_bytes(weights * (VALUES // 8))
            call("save", state=state, input=str(scratch / "state"))

    while True:
        if (reply := call("catch_up", state=state)).get("current"):
            save_if_asked(reply)
            reply = call("average", state=state, step=state["step"] + 1, weight=1, input=str(gradient))
        if "error" in reply:
            time.sleep(0.2)
        elif "receipt" in reply:
            if "result" in reply:
                weights = hashlib.sha256(weights + Path(reply["result"]).read_bytes()).digest()
            state = {"stage": 0, "step": reply["receipt"]["step"]}
        else:
            state = reply["state"]
            weights = Path(path).read_bytes()[:32] if (path := state.pop("path", "")) else bytes(32)
        save_if_asked(reply)


if __name__ == "__main__":
    urllib.request.urlopen(f"{sys.argv[1]}?gpus={os.environ.get('CUDA_VISIBLE_DEVICES')}").read()
    with contextlib.suppress(KeyboardInterrupt), tempfile.TemporaryDirectory() as folder:
        train(Path(folder))
