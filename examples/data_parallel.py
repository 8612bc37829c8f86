"""Trains the language model on a local swarm of unequal peers, and checks the result against one process."""

import argparse
import contextlib
from dataclasses import dataclass
from typing import NamedTuple

import torch
from torch.nn.utils import parameters_to_vector

import language_model as lm
import swarmweave
import swarmweave.torch
from volunteers import Volunteers


class Machine(NamedTuple):
    link_mbit: int
    samples: int  # that it computes in a step


VOLUNTEERS = {
    "ada": Machine(400, 8),
    "ben": Machine(400, 8),
    "cai": Machine(200, 4),
    "dee": Machine(200, 4),
    "eli": Machine(100, 2),
    "fay": Machine(100, 2),
    "gus": Machine(50, 1),
    "hal": Machine(50, 1),
}


def train(peer: swarmweave.Peer, name: str, samples: int, steps: int, seed: int) -> torch.Tensor:
    """One volunteer's whole program."""
    model = lm.build(seed)
    optimizer = swarmweave.torch.Optimizer(peer, model, lm.optimizer(model))
    while optimizer.steps < steps:
        inputs, labels = lm.batch(samples, seed, optimizer.next_step, name)
        loss = lm.loss(model(inputs), labels)
        optimizer.zero_grad()
        loss.backward()
        receipt = optimizer.step(weight=samples, loss=loss)
        if receipt and receipt.step % 10 == 0 and name == "ben":
            print(f"step {receipt.step}: loss {loss.item():.3f}, {len(receipt.members)} peers", flush=True)
    return parameters_to_vector(model.parameters()).detach()


def replay(receipts: list[swarmweave.Receipt], seed: int) -> torch.nn.Module:
    """Trains with no swarm: each step on one large batch, made of those that its receipt counted."""
    model = lm.build(seed)
    optimizer = lm.optimizer(model)
    for receipt in receipts:
        if not receipt.aborted:
            batches = [lm.batch(int(member.weight), seed, receipt.step, member.name) for member in receipt.members]
            inputs, labels = (torch.cat(parts) for parts in zip(*batches, strict=True))
            optimizer.zero_grad()
            lm.loss(model(inputs), labels).backward()
            optimizer.step()
    return model


@dataclass
class Run:
    """The final weights of each volunteer that lived, and every step's receipt."""

    weights: dict[str, torch.Tensor]
    receipts: list[swarmweave.Receipt]


def run(steps: int, faults: bool = False, target: str | None = None, seed: int = 0) -> Run:
    with swarmweave.LocalSwarm(coordinators=3, target=target) as swarm, Volunteers(swarm) as volunteers:

        def start(names: list[str]) -> None:
            for name in names:
                mbit = VOLUNTEERS[name].link_mbit
                volunteers.join(name, up_limit_mbit=mbit, down_limit_mbit=mbit)
            for name in names:
                volunteers.train(name, train, name, VOLUNTEERS[name].samples, steps, seed, together=len(names))

        start([name for name in VOLUNTEERS if not (faults and name == "dee")])
        if faults:
            volunteers.await_step(steps // 6)
            volunteers.kill("ada")
            volunteers.await_step(2 * steps // 6)
            print("-- dee joins", flush=True)
            start(["dee"])
            volunteers.await_step(3 * steps // 6)
            print("-- killing the leading coordinator", flush=True)
            swarm.leader().kill()
            volunteers.await_step(4 * steps // 6)
            volunteers.kill("fay")
        return Run(volunteers.results(), swarm.receipts())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=120)
    # Off by default, to show a plain run first. Turn it on to see training outlast faults. There is no gain to measure
    # (journal/20-the-python-client.md).
    parser.add_argument("--faults", action="store_true", help="kill two volunteers and a coordinator; one joins late")
    # Off by default, as a run's target is: it makes averages inexact. Set it to try coded rounds. On these links its
    # gain was not measured; on slow ones it is in journal/77-judging-targets.md.
    parser.add_argument("--target", help="a time for a round, such as 1s, in which peers send as finely as they can")
    parser.add_argument("--seed", type=int, default=0)
    flags = parser.parse_args()
    print(f"Starting 3 coordinators and {len(VOLUNTEERS)} peers on this machine.", flush=True)
    done = run(**vars(flags))

    weights, model = done.weights["ben"], lm.build(flags.seed)
    before = lm.held_out_loss(model)
    torch.nn.utils.vector_to_parameters(weights, model.parameters())
    print(f"Loss on held-out text: {before:.4f} before, {lm.held_out_loss(model):.4f} after.")
    if len({tensor.numpy().tobytes() for tensor in done.weights.values()}) > 1:
        raise SystemExit("The replicas' weights differ.")
    print(f"All {len(done.weights)} replicas have byte-identical weights. Replaying the receipts in one process.")
    replayed = replay(done.receipts, flags.seed)
    gap = (parameters_to_vector(replayed.parameters()) - weights).abs().max().item()
    print(f"The replay's loss is {lm.held_out_loss(replayed):.4f}, and no weight differs by more than {gap:.1e}.")


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
