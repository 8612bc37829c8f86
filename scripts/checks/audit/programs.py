"""Runs the real binary, and waits for it."""

import contextlib
import http.client
import json
import math
import os
import pathlib
import select
import signal
import socket
import subprocess
import time

PATIENCE_S = 60


class Stuck(Exception):
    """Something that the promises say will happen did not."""


def wait_for(what, find, patience_s=PATIENCE_S):
    until = time.monotonic() + patience_s
    while not (found := find()):
        if time.monotonic() > until:
            raise Stuck(f"waited {patience_s} s for {what}")
        time.sleep(0.05)
    return found


class PatientSocket(socket.socket):
    """The time for which a trial has paused the program does not count towards a read's timeout."""

    def __init__(self, program):
        super().__init__(socket.AF_UNIX)
        self.program = program

    def recv_into(self, *args):
        began, readable = time.time(), select.poll()
        readable.register(self, select.POLLIN)
        while (left_s := self.gettimeout() - self.program.awake_s(began)) > 0:
            if readable.poll(1000 * left_s):
                return super().recv_into(*args)
        raise TimeoutError


class Program:
    """A coordinator or a peer, with its folder and its log."""

    def __init__(self, name, folder, log):
        self.name, self.dir, self.log = name, folder, log
        self.pauses = []  # each one's start and end
        self.stderr = None  # a descriptor that takes the log's place
        self.enter, self.command, self.process, self.life, self.paused = [], [], None, 0, False

    def start(self):
        with open(self.log, "a") as log:
            self.life += 1
            self.process = subprocess.Popen([*self.enter, *self.command], stdout=log, stderr=self.stderr or log)

    def kill(self):
        """Kills the process that was started. Its workers must end by themselves."""
        with self.workers() as workers:
            process, self.process = self.process, None
            self.end_pause()
            process.kill()
            process.wait()
            for worker in workers:
                if not select.select([worker], [], [], PATIENCE_S)[0]:
                    raise Stuck(f"a worker of {self.name} outlived it")

    def children(self):
        for thread in pathlib.Path(f"/proc/{self.process.pid}/task").glob("*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # the thread has ended
                yield from map(int, (thread / "children").read_text().split())

    @contextlib.contextmanager
    def workers(self):
        """Yields descriptors of the process's children. A coordinator has one."""
        found = []
        for pid in self.children():
            with contextlib.suppress(ProcessLookupError):
                found.append(os.pidfd_open(pid))
        try:
            yield found
        finally:
            for worker in found:
                os.close(worker)

    def signal_all(self, number):
        self.process.send_signal(number)
        with self.workers() as workers:
            for worker in workers:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(worker, number)

    def stop(self):
        self.process.terminate()
        wait_for(f"{self.name} to stop", self.crashed)
        self.kill()

    @contextlib.contextmanager
    def asleep(self):
        self.pause()
        yield
        self.wake()

    def pause(self):
        self.paused = True
        self.pauses.append([time.time(), math.inf])
        self.signal_all(signal.SIGSTOP)

    def wake(self):
        self.signal_all(signal.SIGCONT)
        self.end_pause()

    def end_pause(self):
        self.paused = False
        for pause in self.pauses:
            pause[1] = min(pause[1], time.time())

    def awake_s(self, since):
        now = time.time()
        return now - since - sum(max(0, min(end, now) - max(start, since)) for start, end in self.pauses)

    def crashed(self):
        return self.process is not None and self.process.poll() is not None

    def connect(self, socket_name, timeout_s, outlasts_pauses=False):
        conn = PatientSocket(self) if outlasts_pauses else socket.socket(socket.AF_UNIX)
        conn.settimeout(timeout_s)
        try:
            conn.connect(str(self.dir / socket_name))
        except OSError:
            conn.close()
            raise
        return conn

    def get(self, path):
        """Asks a coordinator, and returns None if it does not answer."""
        with contextlib.closing(http.client.HTTPConnection("coordinator")) as client:
            try:
                client.sock = self.connect("coordinator.sock", 3)
                client.request("GET", path)
                response = client.getresponse()
                return json.load(response) if response.status == 200 else None
            except (OSError, http.client.HTTPException):
                return None


class Reader:
    """Records what a coordinator says of the ledger: each receipt and plan when it is new or changed, and all steps."""

    def __init__(self, coordinator, note):
        self.coordinator, self.note, self.seen = coordinator, note, set()

    def watch(self):
        """Also notes each second in which the coordinator had a quorum, led, and heard peers."""
        led_at = 0
        while True:
            leads = self.read() and (self.coordinator.get("/status") or {}).get("peers")
            now = time.time()
            if leads and now - led_at < 1.5:
                self.note("led", {"from": led_at, "to": now})
            led_at = now if leads else 0
            time.sleep(1)

    def read(self):
        asked_at = time.time()
        receipts, plans = self.coordinator.get("/receipts"), self.coordinator.get("/plans")
        if receipts is not None:
            steps = [(r["stage"], r["step"]) for r in receipts]
            times = {"asked_at": asked_at, "answered_at": time.time()}
            self.note("listing", {"name": self.coordinator.name, "steps": steps, **times})
        for kind, entries in (("stored", receipts), ("plan", plans)):
            for entry in entries or []:
                if (text := json.dumps(entry)) not in self.seen:
                    self.seen.add(text)
                    self.note(kind, entry)
        return receipts is not None and plans is not None
