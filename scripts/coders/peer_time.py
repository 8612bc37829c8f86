"""Prints the processor time that each of some peers spends on a round, scaled to a vector of 5.4 GB.

    python peer_time.py BINARY --noise=0.05

The flags are those of `swarmweave init`. Every peer sends its vector, owns a slice, and decodes the result:
first to a file, as for `Peer.average`, and then in place of its input, as for the training wrappers.
"""

import contextlib
import functools
import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import swarmweave

PEERS, VALUES, ROUNDS, FULL_SIZE = 4, 50_000_000, 5, 1.35e9


def seconds_of(process: subprocess.Popen[bytes]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def average(peer: swarmweave.Peer, vector: np.ndarray, step: int, *, in_place: bool) -> None:
    with peer.packed({"": vector}, 1) as hand_in:
        peer.client.call("average", step=step, checks=True, output=hand_in["input"] if in_place else None, **hand_in)


def main(binary: str, *flags: str) -> None:
    with contextlib.ExitStack() as stack:

        def start(*arguments: str) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen([binary, *arguments], stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
            return process

        folder = stack.enter_context(tempfile.TemporaryDirectory())
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"--address=127.0.0.1:{free.getsockname()[1]}"
        invite = subprocess.check_output(
            [binary, "init", f"--dir={folder}/run", address, f"--values={VALUES}", *flags], text=True
        )
        start("coordinator", f"--dir={folder}/run")
        limits = ("--bind=127.0.0.1", "--port=0", "--no-ask-router", "--up-limit-mbit=400", "--down-limit-mbit=400")
        daemons = [start("peer", invite.strip(), f"--dir={folder}/{i}", *limits) for i in range(PEERS)]
        while len(list(Path(folder).glob("*/peer.sock"))) < PEERS and all(daemon.poll() is None for daemon in daemons):
            time.sleep(0.1)
        peers = [swarmweave.Peer(f"{folder}/{i}", 60) for i in range(PEERS)]
        for peer in peers:
            peer.wait_for(PEERS)
        vectors = [np.random.default_rng(i).standard_normal(VALUES, np.float32) for i in range(PEERS)]
        pool = stack.enter_context(ThreadPoolExecutor(PEERS))
        for step in range(1, 2 * ROUNDS + 1):
            in_place = step > ROUNDS
            before = np.array([seconds_of(daemon) for daemon in daemons])
            list(pool.map(functools.partial(average, step=step, in_place=in_place), peers, vectors))
            spent = np.array([seconds_of(daemon) for daemon in daemons]) - before
            print((spent * FULL_SIZE / VALUES).round(1), "s,", "in place" if in_place else "to a file", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
