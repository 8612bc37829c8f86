"""A state is saved beside the training, and goes to and from a device in bounded, pinned pieces."""

import contextlib
import ctypes
import io
import itertools
import subprocess
import sys
import threading

import numpy as np
import patience
import pytest
import safetensors.torch
import torch
from safetensors import safe_open
from torch import nn
from torch._subclasses.fake_tensor import FakeTensor, FakeTensorMode
from torch.utils._python_dispatch import TorchDispatchMode

from swarmweave import Error, PeerGone, devices, vectors
from swarmweave.torch import Optimizer, Part, checkpoint, lookahead, saver, sketch, usage
from swarmweave.torch.seal import Seal


def wrap(peer):
    model = nn.Linear(4, 4)
    return Optimizer(peer, model, torch.optim.AdamW(model.parameters()))


def step(optimizer):
    optimizer.zero_grad()
    optimizer.part.module(torch.randn(3, 4)).square().mean().backward()
    return optimizer.step()


def saved_states(peer, step):
    return [safetensors.torch.load_file(path) for path in (peer.dir / "state").glob(f"stage-0-step-{step}-*")]


@pytest.fixture
def slow_copy(monkeypatch):
    """From its call on, the part of a save that runs in the background waits for the event that it returns."""
    go = threading.Event()

    def pieces(source, read=saver._Source.pieces):
        return go.wait() and read(source)

    yield lambda: monkeypatch.setattr(saver._Source, "pieces", pieces) or go
    go.set()


def test_a_step_does_not_wait_for_its_save_and_the_script_may_then_change_the_model(swarm_of, slow_copy):
    _, ada = swarm_of(None, "ada")
    optimizer, go = wrap(ada), slow_copy()
    assert step(optimizer)
    trained = optimizer.part.module.weight.detach().clone()
    optimizer.part.module.weight.data.zero_()
    threading.Timer(0.2, go.set).start()
    ada.close()
    (saved,) = saved_states(ada, 1)
    assert saved["weight"].equal(trained)


def test_a_save_keeps_out_of_the_scripts_captures_of_a_graph(swarm_of, monkeypatch):
    modes, in_copies = {}, []

    class Driver:
        def cuThreadExchangeStreamCaptureMode(self, mode):
            modes[threading.current_thread()] = mode._obj.value

    def pieces(source, read=saver._Source.pieces):
        return in_copies.append(modes.get(threading.current_thread())) or read(source)

    _, ada = swarm_of(None, "ada")
    optimizer, load = wrap(ada), ctypes.CDLL
    ada.finish_save()
    monkeypatch.setattr(ctypes, "CDLL", lambda name, **rest: Driver() if "libcuda" in str(name) else load(name, **rest))
    monkeypatch.setattr(saver._Source, "pieces", pieces)
    step(optimizer)
    ada.finish_save()
    assert in_copies == [2]  # relaxed
    assert threading.current_thread() not in modes


def test_the_next_update_waits_until_the_optimizers_state_is_copied(swarm_of, slow_copy, monkeypatch):
    _, ada = swarm_of(None, "ada")
    optimizer, go, steps = wrap(ada), slow_copy(), []

    def call(op, call=ada.client.call, **request):
        if op == "save":
            request["body"] = [data := b"".join(request["body"])]
            steps.append((request["state"]["step"], safetensors.torch.load(data)["optimizer/bias/step"].item()))
        reply = call(op, **request)
        if op == "average" and request["step"] == 2:
            threading.Timer(0.2, go.set).start()
        return reply

    monkeypatch.setattr(ada.client, "call", call)
    step(optimizer)
    step(optimizer)
    ada.finish_save()
    assert steps == [(1, 1), (2, 2)]


def test_a_state_that_is_changed_while_it_is_copied_is_not_saved(swarm_of, slow_copy):
    _, ada = swarm_of(None, "ada")
    optimizer, go = wrap(ada), slow_copy()
    step(optimizer)
    optimizer.state[optimizer.part.module.bias]["exp_avg"].zero_()
    go.set()
    ada.finish_save()
    assert saved_states(ada, 1) == []


def test_a_save_has_nothing_of_a_guess_that_is_made_and_undone_meanwhile():
    model, sent = nn.Linear(4, 4), []
    part = Part(model, torch.optim.AdamW(model.parameters()))
    model(torch.ones(4)).sum().backward()
    part.update()
    true = [bytes(piece) for piece in saver._Source(part, Seal(part), {}).pieces()]
    pieces = saver._Source(part, Seal(part), {}).pieces()
    reader = threading.Thread(target=lambda: sent.extend(itertools.islice(pieces, len(true) - 1)))
    part.optimizer.register_step_pre_hook(lambda *_: None)
    part.optimizer.register_step_post_hook(lambda *_: reader.start() or reader.join(0.2))
    copies = {weight: weight.detach().clone() for weight in model.parameters()}
    lookahead.move_on(part, copies, lookahead.Share({weight: torch.ones_like(weight) for weight in copies}, 1))
    reader.join()
    assert [bytes(piece) for piece in [*sent, *pieces]] == true


def test_the_last_state_is_offered_again_to_a_peer_that_was_silent(swarm_of, monkeypatch):
    _, ada = swarm_of(None, "ada")
    optimizer, call, failures = wrap(ada), ada.client.call, [PeerGone("it has been silent for 60 s")]

    def silent_once(op, *arguments, **request):
        if op == "save" and failures:
            raise failures.pop()
        return call(op, *arguments, **request)

    ada.finish_save()
    monkeypatch.setattr(ada.client, "call", silent_once)
    step(optimizer)
    optimizer._replica._saver._thread.join()
    assert saved_states(ada, 1)


MAY_WAIT = """
import sys, torch, swarmweave.torch, swarmweave.torch.saver
swarmweave.torch.saver.REST = 1e6
peer, model = swarmweave.Peer.attach(sys.argv[1]), torch.nn.Linear(4, 4)
optimizer = swarmweave.torch.Optimizer(peer, model, torch.optim.AdamW(model.parameters()))
call, saved = peer.client.call, open(sys.argv[2], "w", buffering=1)

def as_for_a_large_state(op, **request):
    if op == "save":
        print(request["state"]["step"], file=saved)
    return call(op, **request) | {"save_may_wait": request.get("step", 0) % 4 != 0}

peer.client.call = as_for_a_large_state
while optimizer.steps < 7:
    optimizer.step(lambda: model(torch.randn(4)).sum().backward())
model.weight.data.zero_()
"""


def test_a_save_that_may_wait_is_made_only_if_the_program_ends_there(swarm_of, tmp_path):
    _, ada = swarm_of(None, "ada")
    subprocess.run([sys.executable, "-c", MAY_WAIT, ada.dir, tmp_path / "saved"], check=True)
    assert (tmp_path / "saved").read_text().split() == ["4", "7", "7"]  # a lone member computes its last step twice
    assert {bool(state["weight"].all()) for state in saved_states(ada, 7)} == {True}


def test_a_save_that_may_wait_is_made_when_the_run_rests(swarm_of, monkeypatch):
    _, ada = swarm_of(None, "ada")
    optimizer, call = wrap(ada), ada.client.call
    monkeypatch.setattr(ada.client, "call", lambda *op, **request: call(*op, **request) | {"save_may_wait": True})
    step(optimizer)
    optimizer._replica._saver._thread.join()
    assert saved_states(ada, 1)


def test_a_save_that_waits_outlasts_a_hand_in_and_takes_no_memory_of_its_own(swarm_of, monkeypatch):
    _, ada = swarm_of(None, "ada")
    optimizer, call, made = wrap(ada), ada.client.call, []
    monkeypatch.setattr(saver, "REST", 1e6)
    monkeypatch.setattr(ada.client, "call", lambda *op, **request: call(*op, **request) | {"save_may_wait": True})
    monkeypatch.setattr(vectors, "Input", lambda *shape, make=vectors.Input: made.append(shape) or make(*shape))
    assert step(optimizer) and step(optimizer) and len(made) == 1
    trained = (weight := optimizer.part.module.weight).detach().clone()
    weight.grad.fill_(torch.nan)
    assert not optimizer.step()
    weight.data.zero_()
    ada.finish_save()
    assert saved_states(ada, 2)[0]["weight"].equal(trained)


@pytest.mark.parametrize("change", [nn.Module.half, nn.Module.double])
def test_a_save_that_waits_is_whole_though_the_model_is_cast_meanwhile(swarm_of, monkeypatch, change):
    _, ada = swarm_of(None, "ada")
    (model := nn.Linear(4, 4)).bias.requires_grad_(False)
    optimizer, call = Optimizer(ada, model, torch.optim.AdamW([model.weight])), ada.client.call
    monkeypatch.setattr(saver, "REST", 1e6)
    monkeypatch.setattr(ada.client, "call", lambda *op, **request: call(*op, **request) | {"save_may_wait": True})
    step(optimizer)
    optimizer.part.save(file := io.BytesIO())
    change(model)
    ada.finish_save()
    torch.testing.assert_close(saved_states(ada, 1), [safetensors.torch.load(file.getvalue())], rtol=0, atol=0)


def test_a_save_that_is_cut_short_leaves_nothing(swarm_of):
    _, ada = swarm_of(None, "ada")
    step(optimizer := wrap(ada))
    ada.finish_save()
    before, request = set((ada.dir / "state").iterdir()), optimizer._replica._saver._request

    def half():
        yield bytes(1 << 22)
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        ada.client.call("save", bytes=1 << 23, body=half(), **request)
    patience.until(lambda: not (set((ada.dir / "state").iterdir()) - before), 0.01)
    with pytest.raises(Error, match="1 byte to 1 TB"):
        ada.client.call("save", bytes=1 << 50, body=itertools.repeat(bytes(1 << 16)), **request)


@pytest.mark.parametrize("shape", [(), (0,), (25,), (3, 4), (2, 3, 11)])
def test_pieces_are_bounded_and_in_order(monkeypatch, shape):
    monkeypatch.setattr(devices, "PIECE_VALUES", 10)
    tensor = torch.randn(shape).permute(list(reversed(range(len(shape)))))
    pieces = list(devices.pieces(tensor))
    assert max(piece.numel() for piece in pieces) <= 10
    assert torch.cat([piece.reshape(-1) for piece in pieces]).equal(tensor.reshape(-1))


def test_pieces_arrive_whole_and_converted(monkeypatch):
    monkeypatch.setattr(devices, "PIECE_VALUES", 10)
    monkeypatch.setattr(devices, "PINNING", {"cpu"})
    monkeypatch.setattr(torch.Tensor, "new_empty", lambda _, size, dtype, pin_memory: torch.empty(size, dtype=dtype))
    source, to = torch.randn(7, 3, 11).permute(2, 1, 0), torch.empty(11, 3, 7, dtype=torch.bfloat16)
    devices.copy(source, to)
    assert to.equal(source.bfloat16())
    monkeypatch.setattr(devices, "PIECE_VALUES", 1 << 20)
    sources = [torch.rand(size).to(dtype) for size in (3, 0, 5 << 20) for dtype in (torch.half, torch.double)]
    devices.copy_all(pairs := [(source, torch.empty_like(source)) for source in sources])  # in two batches
    assert all(to.equal(source) for source, to in pairs)


class Crossings(TorchDispatchMode):
    """Notes the size of each copy between the host and a device, and whether the host's memory was pinned."""

    def __init__(self):
        super().__init__()
        self.pinned, self.seen, self.blocking = [], [], []

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        result = func(*args, **(kwargs or {}))
        if (kwargs or {}).get("pin_memory"):
            self.pinned.append(result.untyped_storage())
        if func in (torch.ops.aten.copy_.default, torch.ops.aten._to_copy.default):
            source = args[1] if func is torch.ops.aten.copy_.default else args[0]
            if source.device != result.device:
                host = source if source.is_cpu else result
                self.seen.append((host.numel(), any(host.untyped_storage() is pinned for pinned in self.pinned)))
                self.blocking.append(not (any(args[2:]) or (kwargs or {}).get("non_blocking")))
        return result


class Preloaded(contextlib.AbstractContextManager):
    """A safetensors file cannot make its tensors while they are faked."""

    def __init__(self, file, tensors):
        self.metadata, self.keys, self.get_slice, self.get_tensor = (
            file.metadata,
            file.keys,
            file.get_slice,
            tensors.get,
        )

    def __exit__(self, *_):
        pass


def test_on_a_fake_gpu_every_large_copy_is_bounded_and_pinned(tmp_path, monkeypatch):
    monkeypatch.setattr(devices, "PIECE_VALUES", 5000)
    monkeypatch.setattr(sketch, "_factors", sketch._factors.__wrapped__)  # or fake ones would stay in its cache

    def new_part(device):
        model = nn.Linear(300, 300, device=device, dtype=torch.bfloat16)
        return Part(model, torch.optim.AdamW(model.parameters(), foreach=False))

    real, path = new_part("cpu"), tmp_path / "state"
    real.gradients()
    real.update()
    with path.open("wb") as file:
        real.save(file)
    stored = safetensors.torch.load_file(path)
    monkeypatch.setattr(checkpoint, "safe_open", lambda *args, **flags: Preloaded(safe_open(*args, **flags), stored))
    vector = vectors.Input(300 * 301 + usage.extra_values(real))
    with FakeTensorMode(allow_non_fake_inputs=True):
        part = new_part("cuda")
        monkeypatch.setattr(FakeTensor, "numpy", lambda tensor: np.zeros(tensor.shape, np.uint8), raising=False)
        for move in (
            lambda: part.load(str(path)),
            lambda: part.save(io.BytesIO()),
            lambda: vectors.read(vector.path, part.gradients()),
            lambda: vector.fill(part.gradients()),
        ):
            with Crossings() as crossings:
                move()
            assert sum(values for values, _ in crossings.seen) >= 300 * 301
            assert all(values <= 5000 and pinned for values, pinned in crossings.seen)
            assert crossings.blocking[-1]
        with Crossings() as crossings:
            assert Seal(part).sketch
        assert max(values for values, _ in crossings.seen) <= 5000
        state = part.optimizer.state[part.module.weight]
        assert (state["exp_avg"].device.type, state["step"].device.type) == ("cuda", "cpu")
