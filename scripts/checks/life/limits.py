"""Measures one volunteer's life against each of its limits, from the far end of its only cable.

Run it in scripts/checks, on Linux, for about seven minutes: unshare -rn python -m life.limits
"""

import contextlib
import http.client
import http.server
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import zipfile
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from swarmweave import daemon

from . import hasher
from .run import Run

FAR, USUAL, BOUND = "10.9.0.1", "10.9.0.2", "10.9.0.3"
SITE_PORT, PROXY_PORT = 8000, 3128
SITE = f"http://{FAR}:{SITE_PORT}"
UP_MBIT, DOWN_MBIT, CAP_MB, DISK_MB, ZONE_HOURS = 16, 24, 700, 60, 9
SPEEDS: dict[str, Any] = {"up_limit_mbit": UP_MBIT, "down_limit_mbit": DOWN_MBIT}
GPUS = "0, GPU-a, 24000\n1, GPU-display, 2000\n2, GPU-b, 24000"


@dataclass(frozen=True)
class Look:
    at: float
    up: int
    down: int
    disk: int
    children: int


class Site(http.server.SimpleHTTPRequestHandler):
    visits: list[tuple[str, str]] = []  # noqa: RUF012

    def log_request(self, *_: object, **__: object) -> None:
        self.visits.append((self.headers.get("Via", self.client_address[0]), self.path))


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        with contextlib.closing(http.client.HTTPConnection(urlsplit(self.path).netloc)) as site:
            site.request("GET", self.path.removeprefix(SITE), headers={"Via": "proxy"})
            self.send_response_only((reply := site.getresponse()).status)
            for header in reply.getheaders():
                self.send_header(*header)
            self.end_headers()
            shutil.copyfileobj(reply, self.wfile)


def serve(folder: Path) -> None:
    """Has data, and an index with a large stand-in for the one package that every volunteer installs."""
    (index := folder / "numpy").mkdir(parents=True)
    (folder / "data").write_bytes(os.urandom(10_000_000))
    with zipfile.ZipFile(index / "numpy-9-py3-none-any.whl", "w") as wheel:
        wheel.writestr("numpy/filler", os.urandom(30_000_000))
        wheel.writestr("numpy-9.dist-info/METADATA", "Metadata-Version: 2.1\nName: numpy\nVersion: 9\n")
        wheel.writestr("numpy-9.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        wheel.writestr("numpy-9.dist-info/RECORD", "")
    handlers: dict[int, Any] = {SITE_PORT: partial(Site, directory=folder), PROXY_PORT: Proxy}
    for port, handler in handlers.items():
        threading.Thread(
            target=http.server.ThreadingHTTPServer((FAR, port), handler).serve_forever, daemon=True
        ).start()


def lay_cable(run: Run) -> int:
    """Returns a process that holds the volunteer's network."""
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "run it in a network of its own: unshare -rn"
    holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 1h"], stdout=subprocess.PIPE)
    run.callback(holder.kill)
    assert holder.stdout and holder.stdout.readline()
    far = f"link add far type veth peer name near netns {holder.pid}\naddress add {FAR}/24 dev far\nlink set far up"
    near = f"address add {USUAL}/24 dev near\naddress add {BOUND}/24 dev near\nlink set near up"
    for pid, commands in (os.getpid(), far), (holder.pid, near):
        subprocess.run([*within(pid), "ip", "-batch", "-"], input=f"link set lo up\n{commands}", text=True, check=True)
    return holder.pid


def within(pid: int) -> list[str]:
    return ["nsenter", "-n", "-t", str(pid)]


def note_sources(sources: set[str]) -> None:
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap:
        tap.bind(("far", 0x0800))  # IPv4 packets that come in
        with contextlib.suppress(OSError):  # the cable goes at the end
            while True:
                sources.add(socket.inet_ntoa(tap.recv(20)[12:16]))


def look(holder: int, folder: Path) -> Look:
    counts = Path("/proc/net/dev").read_text().split("far:")[1].split()
    disk, children, network = 0, 0, Path(f"/proc/{holder}/ns/net").readlink()
    for place, folders, files in os.walk(folder):
        folders[:] = set(folders) - {"code"}  # which --disk-mb does not bound
        for name in files:
            with contextlib.suppress(OSError):
                disk += 512 * Path(place, name).lstat().st_blocks
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "ns/net").readlink() == network:
                children += (process / "comm").read_text().startswith(("python", "uv"))
    return Look(time.time(), int(counts[0]), int(counts[8]), disk, children)


def organise(run: Run) -> str:
    """Starts a run with two other volunteers, and returns its invite."""
    (code := run.folder / "code").mkdir()
    shutil.copy(hasher.__file__, code)
    (code / "requirements.txt").write_text(f"--index-url {SITE}\nswarmweave\n")
    run.order("init", values=hasher.VALUES, address=f"{FAR}:7300", trial=True, deadline="20s")
    run.start("coordinator", "coordinator")
    run.until("the coordinator answers", lambda: run.ask("status"))
    run.order("publish", "--by=The life script", str(code), "python", "hasher.py", f"{SITE}/data")
    invite = run.order("invite")
    for name in "ada", "cy":
        script = sys.executable, hasher.__file__, f"{SITE}/data"
        run.start("volunteer", name, "--no-ask-router", invite, *script, name=name, port=0, trainers=1, **SPEEDS)
    run.until("the others train", lambda: run.steps_with("cy"))
    return invite


def volunteer(run: Run, holder: int, invite: str, hours: list[tuple[float, float]]) -> "subprocess.Popen[bytes]":
    (driver := run.folder / "nvidia-smi").write_text(f"#!/bin/sh\necho '{GPUS}'\n")
    driver.chmod(0o700)
    own = {"TZ": f"JST-{ZONE_HOURS}", "HTTP_PROXY": f"http://{FAR}:{PROXY_PORT}", "SWARMWEAVE_INVITE": invite}
    own |= {"PATH": f"{run.folder}:{os.environ['PATH']}", "UV_CACHE_DIR": str(run.folder / "own-cache")}
    spans = ("-".join(time.strftime("%H:%M", time.gmtime(at + 3600 * ZONE_HOURS)) for at in span) for span in hours)
    flags = f"--hours={','.join(spans)} --monthly-gb={CAP_MB / 1000} --disk-mb={DISK_MB} --bind={BOUND} --name=ben"
    flags += f" --up-limit-mbit={UP_MBIT} --down-limit-mbit={DOWN_MBIT} --accept-code --no-ask-router"
    command = [*within(holder), daemon.binary(), "volunteer", f"--dir={run.folder / 'ben'}", *flags.split()]
    process = subprocess.Popen(command, env=os.environ | own)
    run.callback(process.kill)
    return process


def report(looks: list[Look], hours: list[tuple[float, float]]) -> None:
    def moved(start: float, end: float) -> str:
        span = [each for each in looks if start <= each.at < end]
        total = span[-1].up + span[-1].down - span[0].up - span[0].down
        return f"{total / 1e6:.3f} MB, with up to {max(each.children for each in span)} programs"

    for seconds in 1, 5:
        pairs = [(a, b) for a in looks if (b := next((b for b in looks if b.at >= a.at + seconds), None))]
        up = max(8e-6 * (b.up - a.up) / (b.at - a.at) for a, b in pairs)
        down = max(8e-6 * (b.down - a.down) / (b.at - a.at) for a, b in pairs)
        print(f"fastest {seconds} s: {up:.1f} of {UP_MBIT} Mbit/s up, {down:.1f} of {DOWN_MBIT} down")
    (opens, closes), (reopens, _) = hours
    print("before its hours:", moved(0, opens))
    print("their second minute:", moved(closes - 60, closes))
    print("5 s after them:", moved(closes, closes + 5))
    print("until the next:", moved(closes + 5, reopens))
    print(f"its life, of {CAP_MB} MB:", moved(0, time.time()))
    print(f"disk: {max(each.disk for each in looks) / 1e6:.1f} of {DISK_MB} MB; programs left: {looks[-1].children}")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="limits-") as scratch, Run(Path(scratch)) as run:
        os.environ |= {"UV_CACHE_DIR": f"{scratch}/cache", "TMPDIR": scratch}
        holder, folder = lay_cable(run), run.folder / "ben"
        serve(run.folder / "site")
        sources: set[str] = set()
        threading.Thread(target=note_sources, args=[sources], daemon=True).start()
        invite = organise(run)
        opens = (time.time() + 80) // 60 * 60
        hours = [(opens, opens + 120), (opens + 180, opens + 600)]
        looks, process = [look(holder, folder)], volunteer(run, holder, invite, hours)

        def watch(until: float) -> None:
            while time.time() < until:
                time.sleep(0.25)
                looks.append(look(holder, folder))

        watch(opens + 120)
        doctor = [daemon.binary(), "doctor", invite, f"--dir={scratch}/doctor", "--port=0"]
        with subprocess.Popen(doctor):
            watch(opens + 300)
        print("at the end it says:", daemon.run("status", dir=folder))
        process.send_signal(signal.SIGINT)
        print(f"it exits with {process.wait()}, after {len(run.steps_with('ben'))} steps")
        report([*looks, look(holder, folder)], hours)
        print("its packets came from:", *sources)
        print("its requests:", *sorted({visit for visit in Site.visits if visit[0] != FAR}), sep="\n  ")


if __name__ == "__main__":
    main()
