"""The real `volunteer` command: which code it runs, and how much it moves in a month."""

import io
import pathlib
import re
import sys
import time
import zipfile

from editions import Launched
from machines import Machine, sh
from programs import Stuck, wait_for
from swarm import Swarm

from trials.changes import SCRIPT, await_edition, new_edition

SIGNATURE_BYTES, ETHERNET_BYTES = 64, 14
CAP_BYTES = 60_000_000
FORGE = pathlib.Path("/dev/shm/forge")  # see build-liar
DOWNLOADER = """
import sys, time, urllib.request
while True:
    urllib.request.urlopen(sys.argv[1]).read()
    time.sleep(1)
"""


def become_volunteer(s: Swarm, peer: Machine, *words: str) -> None:
    peer.kill()
    peer.command = [s.true_binary, "volunteer", *peer.command[2:], *words]
    peer.start()


def rates_run(peer: Machine) -> list[str]:
    return re.findall(r"the script's rate is (\S+)", peer.log.read_text())


def await_run(peer: Machine, rates: list[str]) -> None:
    wait_for("the run's code to start", lambda: len(rates_run(peer)) >= len(rates))
    if rates_run(peer) != rates:
        raise Stuck(f"{peer.name} ran {rates_run(peer)}, and not {rates}")


def await_refusal(peer: Machine, reason: str, rates: list[str]) -> None:
    wait_for("the volunteer to exit", peer.crashed)
    if peer.process.poll() != 1 or reason not in peer.log.read_text() or rates_run(peer) != rates:
        raise Stuck(f"{peer.name} ran {rates_run(peer)}, and did not refuse with {reason!r}")
    peer.kill()


def alter_the_code(peer: Machine) -> None:
    """The bundle stays a sound archive, behind its old signature."""
    altered = SCRIPT.format(rate="altered")
    for path in (peer.dir / "code").glob("*.bundle"):
        (path.with_suffix("") / "train.py").write_text(altered)
        signed, packed = path.read_bytes(), io.BytesIO()
        with zipfile.ZipFile(io.BytesIO(signed[SIGNATURE_BYTES:])) as old, zipfile.ZipFile(packed, "w") as new:
            for entry in old.infolist():
                new.writestr(entry.filename, altered if entry.filename.endswith(".py") else old.read(entry))
        path.write_bytes(signed[:SIGNATURE_BYTES] + packed.getvalue())


def only_signed_code_runs(s: Swarm) -> None:
    """And only with consent. The copy on disk is altered, the leader dies, and then the coordinators forge code."""
    trainer: Launched = s.trainers[3]
    peer = trainer.peer
    await_edition(s, new_edition(s, trainer))
    become_volunteer(s, peer, f"--own-python={sys.executable}")
    await_refusal(peer, "--accept-code", [])
    peer.command.append("--accept-code")
    s.settle()
    await_run(peer, ["1.5"])

    peer.kill()
    alter_the_code(peer)
    s.settle()
    await_run(peer, ["1.5", "1.5"])

    with s.during("election"):
        step = new_edition(s, trainer)
        s.leader().kill()
        s.settle()
        await_edition(s, step)
    await_run(peer, ["1.5", "1.5", "2.5"])

    FORGE.touch()
    new_edition(s, trainer)
    await_refusal(peer, "not signed with the run's key", ["1.5", "1.5", "2.5"])
    peer.start()
    s.lose_peer(trainer)


def moved_bytes(machine: Machine) -> int:
    """The kernel's count of its IP packets, both ways."""
    counts = pathlib.Path(f"/proc/{machine.holder.pid}/net/dev").read_text().split("eth0:")[1].split()
    return sum(int(counts[way]) - ETHERNET_BYTES * int(counts[way + 1]) for way in (0, 8))


def the_monthly_cap_holds(s: Swarm) -> None:
    """The volunteer averages and downloads, and is killed every few seconds. It must also use most of its cap."""
    for machine in s.machines:  # or packets would be of 64 kB, with one header each
        sh(*machine.enter, "ip", "link", "set", "eth0", "gso_max_segs", 1)
    peer, server = s.trainers[3].peer, s.add_machine("data", 10)
    (server.disk / "shard").write_bytes(bytes(500_000))
    server.command = [sys.executable, "-m", "http.server", "--directory", server.disk, "8000"]
    sh(*server.enter, "ip", "link", "set", "eth0", "gso_max_segs", 1)
    server.start()
    become_volunteer(
        s, peer, f"--monthly-gb={CAP_BYTES / 1e9}", sys.executable, "-c", DOWNLOADER, f"http://{server.ip}:8000/shard"
    )
    before = moved_bytes(peer)

    def rests_after_restarts() -> bool:
        time.sleep(s.random.uniform(2, 6))
        peer.kill()
        peer.start()
        return bool(peer.log.read_text().count("resting until next month") >= 3)

    wait_for("the volunteer to rest", rests_after_restarts, 180)
    moved = moved_bytes(peer) - before
    s.note("month_bytes", moved)
    s.lose_peer(s.trainers[3])
    if not 0.85 * CAP_BYTES <= moved <= CAP_BYTES or "/shard" not in server.log.read_text():
        raise Stuck(f"{peer.name} moved {moved} bytes with a cap of {CAP_BYTES}, or downloaded nothing")
