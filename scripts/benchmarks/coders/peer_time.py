"""Times coded rounds of four peers on loopback, and each peer's processor time for one. Linux only.

    python scripts/benchmarks/coders/peer_time.py --mb 650 --mbit 1000 --noise 0.05

A round lasts from the common hand-in until the last peer has decoded the average in place of its input, as it does for
the training wrappers. Every result is held against the exact mean.
"""

import argparse
import contextlib
import functools
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import swarmweave
from swarmweave.messages import Json

PEERS, ROUNDS, WARM_UP_ROUNDS = 4, 7, 2


def processor_s(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def average(step: int, peer: swarmweave.Peer, hand_in: Json) -> Json:
    return peer.client.call("average", step=step, checks=True, output=hand_in["input"], **hand_in)


def time_round(peers: list[swarmweave.Peer], step: int, values: int, noise: float) -> float:
    pids = [peer.client.call("status")["status"]["pid"] for peer in peers]
    with contextlib.ExitStack() as holding, ThreadPoolExecutor(PEERS) as pool:
        vectors = list(pool.map(lambda i: np.random.default_rng([step, i]).standard_normal(values, "f"), range(PEERS)))
        hand_ins = [holding.enter_context(peer.packed({"": v}, 1)) for peer, v in zip(peers, vectors, strict=True)]
        began, before_s = time.monotonic(), sum(map(processor_s, pids))
        replies = list(pool.map(functools.partial(average, step), peers, hand_ins))
        took_s, core_s = time.monotonic() - began, (sum(map(processor_s, pids)) - before_s) / PEERS
        exact = sum(vectors[1:], vectors[0]) / PEERS
        for peer, reply, vector in zip(peers, replies, vectors, strict=True):
            peer.unpack(reply["result"], {"": vector}, reply["result_sum"])
    assert all(np.array_equal(vector, vectors[0]) for vector in vectors[1:])
    error = np.square(vectors[0] - exact).sum(dtype="d") / np.square(exact).sum(dtype="d")
    assert error <= noise, error
    print(f"round {step}: {took_s:.2f} s, {core_s:.1f} core-seconds a peer, an error of {error:.3f}", flush=True)
    return took_s


def main(mb: float, mbit: float, noise: float) -> None:
    values = int(mb * 1e6 / 4)
    with swarmweave.LocalSwarm(values, noise=noise) as swarm:
        peers = [swarm.add_peer(f"peer-{i}", up_limit_mbit=mbit, down_limit_mbit=mbit) for i in range(PEERS)]
        for peer in peers:
            peer.wait_for(PEERS)
        times_s = [time_round(peers, step, values, noise) for step in range(1, ROUNDS + 1)][WARM_UP_ROUNDS:]
    print(f"median {statistics.median(times_s):.2f} s, worst {max(times_s):.2f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--mb", type=float, default=650, help="the vector's size")
    parser.add_argument("--mbit", type=float, default=1000, help="each peer's limit, both ways")
    parser.add_argument("--noise", type=float, default=0.05)
    main(**vars(parser.parse_args()))
