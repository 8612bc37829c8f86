"""Shows how much of their compute eight unequal peers use: as they are, with a global batch, and with overlap too.

Their speeds differ tenfold, and their uplinks are held to 10 to 300 Mbit/s. A batch is a sleep, so that the figures say
nothing of this machine's processors. The global batch takes about as long to compute as the slowest upload.
"""

import argparse
import itertools
import json
import statistics
import time
from typing import Any

import torch

import swarmweave
import swarmweave.torch
from volunteers import Volunteers

# Seconds for a batch, and Mbit/s up.
PEERS = {
    "ada": (0.05, 10),
    "ben": (0.05, 300),
    "cai": (0.1, 20),
    "dee": (0.1, 300),
    "eli": (0.2, 50),
    "fay": (0.2, 100),
    "gus": (0.5, 10),
    "hal": (0.5, 200),
}
VALUES, GLOBAL_BATCH, STEPS, WARM_UP = 1_250_000, 300, 14, 4


def train(peer: swarmweave.Peer, batches: int, settings: dict[str, Any]) -> dict[int, float]:
    """Returns the time at which each step was reached."""
    torch.set_num_threads(1)
    torch.seed()
    model, reached_at = torch.nn.Linear(VALUES, 1, bias=False), dict[int, float]()
    optimizer = swarmweave.torch.Optimizer(peer, model, torch.optim.AdamW(model.parameters()), **settings)
    gradient = torch.randn(1, VALUES)
    while optimizer.steps < STEPS:
        time.sleep(batches * PEERS[peer.dir.name][0])
        model.weight.grad = gradient.clone()
        optimizer.step(weight=batches, loss=1.0)
        reached_at.setdefault(optimizer.steps, time.monotonic())
    return reached_at


def run(name: str, batches: int = 1, **settings: Any) -> None:
    with swarmweave.LocalSwarm() as swarm, Volunteers(swarm) as volunteers:
        for who, (_, up_mbit) in PEERS.items():
            volunteers.join(who, up_limit_mbit=up_mbit, down_limit_mbit=300)
        for who in PEERS:
            volunteers.train(who, train, batches, settings, together=len(PEERS))
        reached_at, receipts = volunteers.results()["ben"], swarm.receipts()[WARM_UP : STEPS - 2]
        status = json.loads(swarmweave.daemon.run("status", "--json", dir=swarm.dir / "coordinator-0"))
    step_s = (reached_at[STEPS - 2] - reached_at[WARM_UP]) / len(receipts)
    members = list(itertools.chain.from_iterable(receipt.members for receipt in receipts))
    used = sum(member.weight for member in members) / len(receipts) / step_s / sum(1 / s for s, _ in PEERS.values())
    totals = [sum(member.weight for member in receipt.members) for receipt in receipts]
    print(
        f"{name}: {used:.0%} of the compute counted, in steps of {step_s:.1f} s with {min(totals):.0f} to "
        f"{max(totals):.0f} batches. Rounds took {statistics.median(r.elapsed_s for r in receipts):.1f} s, "
        f"and the last waited for {status['pacing']['pace']['text']}.",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    ways: dict[str, dict[str, Any]] = {
        "equal": {"batches": GLOBAL_BATCH // len(PEERS)},
        "global": {"global_batch": GLOBAL_BATCH},
        "overlap": {"global_batch": GLOBAL_BATCH, "overlap_until": STEPS},
    }
    parser.add_argument("ways", nargs="*", default=ways, help=f"of {', '.join(ways)} (default: all, in ten minutes)")
    for way in parser.parse_args().ways:
        run(way, **ways[way])
