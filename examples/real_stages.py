"""Times three stages of a 1.3B model, with timed work in place of the passes, and all else as in a real run.

Each has 162M parameters and passes on 2,048 x 2,048 values, through real peers and coders on loopback. It needs about
30 GB of memory, and 25 GB for temporary files. With --llama, the middle stage has real layers on a GPU.
"""

import argparse
import collections
import contextlib
import statistics
import time
from collections.abc import Iterator
from typing import Any
from unittest import mock

import torch
from torch import Tensor, nn

import real_llama
import swarmweave
from overhead import Stopwatch
from swarmweave.torch import Part, Stage, activation_bytes, basis
from swarmweave.torch.desk import Sitting
from swarmweave.torch.replica import Replica
from volunteers import Volunteers

STAGES, TENSORS, TOKENS, WIDTH = 3, 27, 2048, 2048
LINK_MBIT, WARM_UP_STEPS = 10_000, 2


class Timed(nn.Module):
    """Takes as long as a stage's passes, and gives values and gradients of their size."""

    def __init__(self, flags: argparse.Namespace) -> None:
        super().__init__()
        rows = int(flags.parameters) // TENSORS // WIDTH
        with torch.device(flags.device):
            self.gradient, self.values = torch.randn(rows, WIDTH), torch.randn(1, TOKENS, WIDTH)
        self.weights = nn.ParameterList(self.gradient.clone() for _ in range(TENSORS))
        self.microbatch_s: float = flags.microbatch_s
        self.worked_s = 0.0

    def forward(self, inputs: Tensor) -> Tensor:
        output: Tensor = Passing.apply(self, inputs, self.weights[0])
        return output

    @contextlib.contextmanager
    def working(self, share: float) -> Iterator[None]:
        began = time.perf_counter()
        yield
        time.sleep(max(0, began + share * self.microbatch_s - time.perf_counter()))
        self.worked_s += time.perf_counter() - began


class Passing(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, module: Timed, *_: Tensor) -> Tensor:
        with module.working(1 / 3):
            context.module = module
            return module.values.data

    @staticmethod
    def backward(context: Any, *_: Tensor) -> tuple[None, Tensor | None, None]:
        with (module := context.module).working(2 / 3):
            for weight in (weight for weight in module.weights if weight.grad is None):
                weight.grad = module.gradient.clone()
            return None, module.values.data if context.needs_input_grad[1] else None, None


class Layers(nn.Module):
    """Three layers of a Llama of 1.3B parameters."""

    def __init__(self, precision: str) -> None:
        super().__init__()
        self.llama, self.is_mixed = real_llama.build(3, 1, "cuda").model, precision == "bfloat16"
        self.llama.embed_tokens = None

    def forward(self, inputs: Tensor) -> Tensor:
        with torch.autocast("cuda", torch.bfloat16, self.is_mixed):
            output: Tensor = self.llama(inputs_embeds=inputs, use_cache=False).last_hidden_state
        return output

    def plain_rate(self) -> float:
        """The microbatches a second of PyTorch alone."""
        values = torch.randn(1, TOKENS, WIDTH, device="cuda", requires_grad=True)
        for count in 5, 40:
            torch.cuda.synchronize()
            began = time.perf_counter()
            for _ in range(count):
                self(values).backward(values.data)
            torch.cuda.synchronize()
        return count / (time.perf_counter() - began)


def train(peer: swarmweave.Peer, flags: argparse.Namespace) -> str:
    torch.set_num_threads(flags.threads)
    peaks = real_llama.Peaks(peer)
    real_llama.limit_gpu(flags.gpu_gb)
    begun: dict[int, list[float]] = collections.defaultdict(list)

    def build(index: int) -> Part:
        module = Layers(flags.llama) if flags.llama and index == 1 else Timed(flags)
        return Part(module, torch.optim.AdamW(module.parameters(), 1e-5, fused=True))

    def note(step: int, _: int) -> bool:
        begun[step].append(time.perf_counter())
        return False

    def loss(output: Tensor, _: Tensor) -> Tensor:
        return output.sum()

    options = {"held_out": note, "codec": flags.codec, "overlap": flags.overlap}
    stage = Stage(peer, build, lambda *_: (torch.zeros(1), torch.zeros(1)), loss, **options)
    while stage.steps < WARM_UP_STEPS:
        stage.step()
    module, thread, steps_s, rates = stage.part.module, Stopwatch(), [], []
    worked_s, checks = getattr(module, "worked_s", 0), 0
    tasks = sum(map(len, begun.values()))
    check = basis.Basis.is_intact

    def counted(own: basis.Basis, weights: list[Tensor]) -> bool:
        nonlocal checks
        checks += 1
        return check(own, weights)

    rounds, updates, guesses, copies = (Stopwatch() for _ in range(4))
    with (
        thread.timing(Sitting, "compute"),
        rounds.timing(Replica, "call"),
        updates.timing(Replica, "_apply"),
        guesses.timing(basis.Basis, "look_ahead"),
        copies.timing(Replica, "verify", "_pack"),
        copies.timing(Stage, "_sit"),
        mock.patch.object(basis.Basis, "is_intact", counted),
    ):
        for _ in range(flags.steps):
            began, work = time.perf_counter(), stage.step()
            assert work.receipt and len(work.microbatches) == flags.microbatches, "the step has lost microbatches"
            steps_s.append(time.perf_counter() - began)
            # Its middle half, in which the pipeline neither fills nor drains. A microbatch has two tasks.
            middle = begun[work.step][flags.microbatches // 2 : -flags.microbatches // 2]
            rates.append((len(middle) - 1) / 2 / (middle[-1] - middle[0]))
    peer.before_leaving(lambda: None)  # or it would compute its steps again for a last checkpoint
    count = (sum(map(len, begun.values())) - tasks) / 2
    if isinstance(module, Timed):
        cost = f"Each took the trainer's thread {1e3 * (thread.seconds - module.worked_s + worked_s) / count:.1f} ms"
        cost += " beside its passes"
    else:
        assert isinstance(module, Layers)
        cost = f"The GPU's peak was {torch.cuda.max_memory_reserved() / 1e9:.1f} GB. PyTorch alone does "
        cost += f"{module.plain_rate():.1f}"
    return (
        f"stage {work.stage}: {statistics.median(rates):.1f} microbatches a second, and {count / sum(steps_s):.1f} "
        f"over whole steps, with {checks / count:.2f} checks of the weights for each. {cost}. "
        f"Steps took {', '.join(f'{seconds:.1f}' for seconds in steps_s)} s: {rounds.seconds / flags.steps:.1f} for "
        f"the round, beside the passes, and in series with them {updates.seconds / flags.steps:.1f} to apply it, "
        f"{guesses.seconds / flags.steps:.1f} to look ahead and {copies.seconds / flags.steps:.1f} for other copies "
        f"and checks. {peaks}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=float, default=162e6, help="in a stage")
    parser.add_argument("--microbatches", type=int, default=200, help="in a step")
    parser.add_argument("--microbatch-s", type=float, default=0.05, help="for both passes")
    parser.add_argument("--steps", type=int, default=5)
    parser.add_argument("--codec", choices=["bfloat16", "int8", "compact"], default="compact")
    parser.add_argument("--overlap", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--device", default="cpu", help="of the stages with timed work")
    parser.add_argument("--llama", choices=["float32", "bfloat16"], help="the precision of real layers")
    parser.add_argument("--gpu-gb", type=float, help="what a trainer may take of the GPU")
    parser.add_argument("--threads", type=int, default=4, help="each trainer's")
    flags = parser.parse_args()
    size = activation_bytes(torch.empty(1, TOKENS, WIDTH), flags.codec)
    swarm = swarmweave.LocalSwarm(stages=STAGES, microbatches=flags.microbatches, activation_bytes=size, noise=0.05)
    with swarm, Volunteers(swarm) as volunteers:
        for name in (f"peer-{index}" for index in range(STAGES)):
            volunteers.join(name, up_limit_mbit=LINK_MBIT, down_limit_mbit=LINK_MBIT)
            volunteers.train(name, train, flags)
        print(*sorted(volunteers.results().values()), sep="\n", flush=True)
        for daemon in filter(None, (peer.daemon for peer in volunteers.peers.values())):
            daemon.kill()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
