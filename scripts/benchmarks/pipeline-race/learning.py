"""Compares what plain steps, overlap and local steps learn from the same tokens, in one process and with no clock.

Each stage of a small Llama has several replicas, and each microbatch takes a random route through them.
"""

import argparse
import copy
import random

import job
import torch
import transformers
import variants
from torch import nn

from swarmweave.torch import causal_lm

WIDTH, REPLICAS, SEQUENCES, RATE = 96, 4, 8, 3e-3


def stages_of(seed: int, narrow: int) -> nn.Sequential:
    shape = {"hidden_size": WIDTH, "intermediate_size": 256, "num_attention_heads": 3, "num_hidden_layers": job.STAGES}
    stages = nn.Sequential()
    for stage in range(job.STAGES):
        torch.manual_seed(seed)
        model = transformers.LlamaForCausalLM(transformers.LlamaConfig(vocab_size=256, **shape))
        layers = causal_lm.cut(model, stage, job.STAGES)
        ends = {"is_first": stage == 0, "is_last": stage == job.STAGES - 1}
        stages.append(variants.Narrow(layers, WIDTH, narrow, **ends) if narrow else layers)
    return stages


def compute(replicas: list[nn.Sequential], seed: int, step: int) -> None:
    """Leaves each replica of each stage with the gradient of one microbatch."""
    for replica in replicas:
        replica.zero_grad()
    routes = zip(*(random.sample(stage, REPLICAS) for stage in zip(*replicas, strict=True)), strict=True)
    for microbatch, route in enumerate(routes):
        inputs, labels = job.batch(seed, SEQUENCES, step, microbatch)
        causal_lm.loss(nn.Sequential(*route)(inputs), labels)[0].backward()


@torch.no_grad()
def average(shared: nn.Module, replicas: list[nn.Sequential], *, of_drifts: bool) -> None:
    for weight, *own in zip(shared.parameters(), *(replica.parameters() for replica in replicas), strict=True):
        weight.grad = torch.stack([weight - each if of_drifts else each.grad for each in own]).mean(0)


def clip_by_stage(replica: nn.Sequential) -> None:
    for stage in replica:
        nn.utils.clip_grad_norm_(stage.parameters(), 1)


def train_together(flags: argparse.Namespace, shared: nn.Sequential, replicas: list[nn.Sequential]) -> None:
    adamw, schedule = job.optimizer(shared, flags.rate)
    for step in range(flags.steps):
        compute(replicas, flags.seed, step)
        average(shared, replicas, of_drifts=False)
        for replica in replicas if flags.overlap else ():
            replica.load_state_dict(shared.state_dict())
            guess = job.optimizer(replica, flags.rate)[0]
            guess.load_state_dict(copy.deepcopy(adamw.state_dict()))
            guess.param_groups[0]["lr"] *= 2
            clip_by_stage(replica)
            guess.step()
        nn.utils.clip_grad_norm_(shared.parameters(), 1)
        adamw.step()
        schedule.step()
        for replica in () if flags.overlap else replicas:
            replica.load_state_dict(shared.state_dict())


def train_apart(flags: argparse.Namespace, shared: nn.Sequential, replicas: list[nn.Sequential]) -> None:
    inner = [job.optimizer(replica, flags.rate) for replica in replicas]
    outer = torch.optim.SGD(shared.parameters(), lr=0.7, momentum=flags.outer_momentum, nesterov=True)
    for step in range(flags.steps):
        compute(replicas, flags.seed, step)
        for replica, (adamw, schedule) in zip(replicas, inner, strict=True):
            clip_by_stage(replica)
            adamw.step()
            schedule.step()
        if (step + 1) % flags.local_steps == 0:
            average(shared, replicas, of_drifts=True)
            outer.step()
            for replica in replicas:
                replica.load_state_dict(shared.state_dict())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, default=400, help="microbatches for each replica")
    parser.add_argument("--rate", type=float, default=RATE)
    parser.add_argument("--narrow", type=int, default=0, help="values a token between stages")
    method = parser.add_mutually_exclusive_group()
    method.add_argument("--overlap", action="store_true")
    method.add_argument("--local-steps", type=int, default=0)
    parser.add_argument("--outer-momentum", type=float, default=0.9)
    flags = parser.parse_args()
    random.seed(flags.seed)
    shared = stages_of(flags.seed, flags.narrow)
    train = train_apart if flags.local_steps else train_together
    train(flags, shared, [copy.deepcopy(shared) for _ in range(REPLICAS)])
    print(f"held-out loss {job.held_out_loss(shared):.3f}")


if __name__ == "__main__":
    main()
