"""Machines for the real binary: each has a network namespace and a small disk of its own."""

import contextlib
import os
import shutil
import subprocess
import threading
import time
from subprocess import PIPE

from programs import Program

NOWHERE = "02:00:00:00:ff:ff"  # packets for this hardware address vanish
PEER_PORT = 7400


def sh(*words):
    done = subprocess.run([str(word) for word in words], check=False, capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{done.args} failed: {done.stderr}")
    return done.stdout.strip()


def make_network():
    sh("ip", "link", "add", "switch", "up", "type", "bridge")


class Machine(Program):
    def __init__(self, name, number, disks, out, disk_mb, file_copies=False):
        super().__init__(name, disks / name / "d", out / f"{name}.log")
        self.file_copies = file_copies
        self.disk, self.ip, self.mac = disks / name, f"10.0.0.{number}", f"02:00:00:00:00:{number:02x}"
        self.disk.mkdir()
        sh("mount", "-t", "tmpfs", "-o", f"size={disk_mb}m", "tmpfs", self.disk)
        self.holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; read _"], stdin=PIPE, stdout=PIPE)
        self.holder.stdout.readline()
        self.enter = ["nsenter", "-t", str(self.holder.pid), "-n"]
        far_end = f"peer name eth0 address {self.mac} netns {self.holder.pid}"
        sh(*f"ip link add port{number} up master switch type veth {far_end}".split())
        sh(*self.enter, "sh", "-c", f"ip link set lo up; ip addr add {self.ip}/24 dev eth0; ip link set eth0 up")

    def route(self, others, cut):
        """Cuts or mends what this machine sends to the others."""
        lines = (f"ip neigh replace {m.ip} lladdr {NOWHERE if cut else m.mac} dev eth0" for m in others if m != self)
        sh(*self.enter, "sh", "-ec", "\n".join(lines))

    def close_port(self):
        """It can still dial, but its answers to those who dial it vanish, as behind NAT."""
        sh(*self.enter, *f"ip rule add ipproto tcp sport {PEER_PORT} blackhole".split())

    def unplug(self):
        """Ends the program as a loss of power does: nobody is told."""
        sh(*self.enter, "ip", "link", "set", "eth0", "down")
        self.kill()

    def copy_disk(self):
        """Takes an image such as a backup tool would, for swap_disk."""
        image = self.disk.with_name(self.name + ".image")
        shutil.rmtree(image, ignore_errors=True)
        with self.asleep():
            sh("cp", "-a", self.dir, image)
        return image

    def swap_disk(self, image=None):
        shutil.rmtree(self.dir, ignore_errors=True)
        if image:
            sh("cp", "-a", image, self.dir)
            if not self.file_copies:  # By this mark a ledger tells a copy of its files. An image leaves it no clue.
                (self.dir / "ledger/birthmark").unlink(missing_ok=True)

    @contextlib.contextmanager
    def full_disk(self):
        """Keeps the disk full, taking whatever the program frees."""
        over = threading.Event()

        def fill():
            with open(self.disk / "ballast", "wb", buffering=0) as ballast:
                while not over.is_set():
                    try:
                        ballast.write(bytes(1 << 20))
                    except OSError:
                        time.sleep(0.005)

        filler = threading.Thread(target=fill, daemon=True)
        filler.start()
        try:
            yield
        finally:
            over.set()
            filler.join()
            os.remove(self.disk / "ballast")
