"""Times Swarmweave's average or gloo's all-reduce, the same way, on each peer of `swarmweave lab exec`.

    swarmweave lab exec SCENARIO --out out/a --swarm -- .venv/bin/python scripts/race.py swarmweave
    swarmweave lab exec SCENARIO --out out/b -- .venv/bin/python scripts/race.py gloo

A round lasts from a common start until the last peer has the weighted average in its tensors.
"""

import argparse
import json
import os
import statistics
import time
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist

import swarmweave

RANK, PEERS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
WEIGHT = float(os.environ["LAB_WEIGHT"])
BOARD = Path(os.environ["LAB_OUT"]) / f"race-{os.getppid()}"
TENSORS = 100


def gather(topic, value):
    """Shares a value among the peers through files, which the emulated links do not slow."""
    folder = BOARD / topic
    folder.mkdir(parents=True, exist_ok=True)
    (BOARD / str(RANK)).write_text(json.dumps(value))
    (BOARD / str(RANK)).rename(folder / str(RANK))
    while len(files := list(folder.iterdir())) < PEERS:
        time.sleep(0.05)
    return [json.loads(file.read_text()) for file in files]


def with_swarmweave(_):
    """The average returns the seconds of it that were the peer's, from the request to the reply."""
    peer = swarmweave.Peer.attach(os.environ["LAB_PEER_DIR"])
    call, waits_s = peer.client.call, {}

    def timed_call(op, **request):
        began = time.monotonic()
        reply = call(op, **request)
        waits_s[op] = time.monotonic() - began
        return reply

    def average(vector):
        tensors = list(vector.chunk(TENSORS))
        if not peer.average(tensors, WEIGHT, out=tensors).counted:
            raise SystemExit("this peer was dropped")
        return waits_s["average"]

    peer.client.call = timed_call
    return average


def with_gloo(buckets):
    os.environ["GLOO_SOCKET_IFNAME"] = "wan0"
    store = dist.FileStore(str(BOARD / "store"), PEERS)  # a TCP store would look up names, and the lab has no DNS
    dist.init_process_group("gloo", store=store, rank=RANK, world_size=PEERS, timeout=timedelta(minutes=3))
    groups = [dist.group.WORLD, *(dist.new_group() for _ in range(buckets - 1))]
    share = WEIGHT / sum(gather("weights", WEIGHT))

    def average(vector):
        parts = zip(vector.mul_(share).chunk(buckets), groups, strict=True)
        for work in [dist.all_reduce(part, group=group, async_op=True) for part, group in parts]:
            work.wait()

    return average


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("system", choices=["swarmweave", "gloo"])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--vector-mb", type=float, default=50, help="the scenario's")
    parser.add_argument("--buckets", type=int, default=1, help="gloo: all-reduces at once, on connections of their own")
    flags = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(RANK)
    BOARD.mkdir(exist_ok=True)
    average = {"swarmweave": with_swarmweave, "gloo": with_gloo}[flags.system](flags.buckets)

    vector, rounds_s = torch.empty(int(flags.vector_mb * 1e6 / 4)), []
    for number in range(1, flags.rounds + 1):
        mine = WEIGHT, vector.normal_()[::9973].tolist()
        ready = gather(f"ready-{number}", [time.monotonic(), *mine])
        start = max(at for at, _, _ in ready) + 0.2
        time.sleep(max(0, start - time.monotonic()))
        began = time.monotonic()
        waited_s = average(vector)
        ended = time.monotonic()

        ends = gather(f"done-{number}", [ended, ended - began - waited_s if waited_s else 0])
        expected = sum(weight * torch.tensor(sample) for _, weight, sample in ready) / sum(w for _, w, _ in ready)
        torch.testing.assert_close(vector[::9973], expected)
        rounds_s.append(max(at for at, _ in ends) - start)
        if RANK == 0:
            own_ms = sorted(1000 * own_s for _, own_s in ends)
            client = f"; in Python: median {statistics.median(own_ms):.0f} ms, most {own_ms[-1]:.0f} ms"
            print(f"round {number}: {rounds_s[-1]:.2f} s{client if waited_s else ''}", flush=True)
    if RANK == 0:
        print(f"{flags.system}: median {statistics.median(rounds_s):.2f} s, best {min(rounds_s):.2f} s", flush=True)


main()
