"""One peer of run.py's race: the same training loop around Swarmweave's optimizer or hivemind's.

Gradients are real. A batch is then held to the time that the scenario's `compute` gives it, so that this machine's
processors do not matter.
"""

import argparse
import contextlib
import itertools
import json
import os
import time
from pathlib import Path

import torch

import language_model as lm
import swarmweave
import swarmweave.torch

WIDTH, BATCH, FASTEST_BATCH_S = 160, 2, 0.1
# The swarm computes this in 4.3 s, and the slowest uplinks need 4.4 s for a gradient.
GLOBAL_BATCH = 320


def adamw(parameters, stale=False):
    """The best of a few settings in one process. A stale gradient acts as momentum, and so wants no more of it."""
    return torch.optim.AdamW(parameters, lr=1e-3 if stale else 3e-3, betas=(0.0 if stale else 0.9, 0.95))


def publish(path, write):
    """Makes a file appear whole."""
    write(hidden := path.with_name(f".{path.name}"))
    hidden.rename(path)


class Swarmweave:
    def __init__(self, model, flags):
        peer = swarmweave.Peer.attach(os.environ["LAB_PEER_DIR"])
        self.optimizer = swarmweave.torch.Optimizer(
            peer,
            model,
            adamw(model.parameters()),
            weight=BATCH,
            global_batch=flags.global_batch,
            overlap_until=10**9 if flags.overlap else 0,
        )
        self.run_weights = self.optimizer.run_weights  # a peer's guess at the next ones must not be judged

    def step(self, loss):
        """Says whether a step has ended, and gives each member's samples."""
        before, receipt = self.optimizer.steps, self.optimizer.step(loss=loss)
        return self.optimizer.steps > before, receipt and {member.name: member.weight for member in receipt.members}


class Hivemind:
    """It is told each peer's true uplink and the group's size, and does not average the weights as well."""

    def __init__(self, model, flags):
        torch.jit.script = lambda function: function  # or it cannot be imported under torch 2.16
        import hivemind

        first, listen = flags.out / "dht", [f"/ip4/{os.environ['LAB_ADDRESS']}/tcp/0"]
        while flags.rank > 0 and not first.exists():
            time.sleep(0.1)
        dht = hivemind.DHT(first.read_text().split() if flags.rank > 0 else None, host_maddrs=listen, start=True)
        if flags.rank == 0:
            publish(first, lambda path: path.write_text(" ".join(map(str, dht.get_visible_maddrs()))))
        up_mbit = float(os.environ["LAB_UP_MBIT"])
        group = {"bandwidth": up_mbit if up_mbit >= flags.owner_mbit else 0, "target_group_size": flags.peers}
        group["request_timeout"] = 0.75 * flags.matchmaking_s  # as it advises
        coder = hivemind.compression.Uniform8BitQuantization if flags.coded else hivemind.compression.NoCompression
        self.optimizer = hivemind.Optimizer(
            dht=dht,
            run_id="race",
            params=list(model.parameters()),
            optimizer=lambda parameters: adamw(parameters, stale=flags.overlap),
            batch_size_per_step=BATCH,
            target_batch_size=flags.global_batch,
            delay_grad_averaging=flags.overlap,
            grad_compression=coder(),
            matchmaking_time=flags.matchmaking_s,
            next_chunk_timeout=30,
            average_state_every=10**9,
            averager_opts=group,
            grad_averager_factory=lambda **given: hivemind.optim.grad_averager.GradientAverager(**given, **group),
            tracker_opts={"default_refresh_period": 0.5, "max_refresh_period": 1},
            verbose=True,
        )
        self.watched, self.run_weights = model[-1][-1].bias, contextlib.nullcontext

    def step(self, loss):
        """It does not say whose samples have counted."""
        before = self.watched.detach().clone()
        self.optimizer.step()
        return not torch.equal(self.watched, before), None


def wait_for_the_others(flags):
    (flags.out / f"ready-{flags.rank}").touch()
    while len(list(flags.out.glob("ready-*"))) < flags.peers:
        time.sleep(0.01)


def train(model, system, flags, record):
    """Trains until it is killed, and records every batch. The first peer saves each new model, for run.py to judge."""
    batch_s, began = FASTEST_BATCH_S / float(os.environ["LAB_COMPUTE"]), time.monotonic()
    for number in itertools.count():
        due = time.monotonic() + batch_s
        inputs, labels = lm.batch(BATCH, flags.seed, flags.rank, number)
        model.zero_grad()
        loss = lm.loss(model(inputs), labels)
        loss.backward()
        time.sleep(max(0, due - time.monotonic()))
        stepped, counted = system.step(loss)
        at_s = time.monotonic() - began
        print(json.dumps({"at_s": at_s, "batch_s": batch_s, "stepped": stepped, "counted": counted}), file=record)
        if stepped and flags.rank == 0:
            with system.run_weights():
                publish(flags.out / f"{at_s:07.2f}.pt", lambda path: torch.save(model.state_dict(), path))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=["swarmweave", "hivemind"])
    # Off by default, as in both systems. Turn it on to race with it: ours then reached a loss about a sixth sooner
    # (journal/96-looking-ahead.md).
    parser.add_argument("--overlap", action="store_true")
    parser.add_argument("--coded", action="store_true", help="hivemind sends 8 bits. run.py gives our run a target")
    parser.add_argument("--global-batch", type=int, default=GLOBAL_BATCH)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--matchmaking-s", type=float, default=2, help="hivemind's. At 1, its groups fall apart")
    parser.add_argument("--owner-mbit", type=float, default=200, help="hivemind: slower uplinks aggregate nothing")
    parser.set_defaults(
        out=Path(os.environ["LAB_OUT"]), rank=int(os.environ["RANK"]), peers=int(os.environ["WORLD_SIZE"])
    )
    flags = parser.parse_args()
    model = lm.build(flags.seed, WIDTH)
    system = {"swarmweave": Swarmweave, "hivemind": Hivemind}[flags.system](model, flags)
    wait_for_the_others(flags)
    with (flags.out / f"{os.environ['LAB_NAME']}.batches").open("w", buffering=1) as record:
        train(model, system, flags, record)


if __name__ == "__main__":
    main()
