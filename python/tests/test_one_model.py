"""Whatever befalls a run, its export is the model that one process makes from the same receipts."""

import itertools
import queue
import subprocess
import sys
import threading
import time
from pathlib import Path

import patience
import pytest
import safetensors.torch
import torch
from torch import nn

import swarmweave
from swarmweave import daemon
from swarmweave.local_swarm import OVERVIEW
from swarmweave.torch import DiLoCo, Optimizer, Part, Stage, activation_bytes

MICROBATCHES = 4
PIPELINE = {"stages": 2, "microbatches": MICROBATCHES, "activation_bytes": activation_bytes(torch.empty(3, 4))}


def new_model():
    model, generator = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4)), torch.Generator().manual_seed(0)
    for parameter in model.parameters():
        nn.init.normal_(parameter, std=0.5, generator=generator)
    return model


def training(module):
    optimizer = torch.optim.AdamW(module.parameters(), lr=0.02, eps=1e-3)
    return optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)


def batch(step, number):
    inputs = torch.randn(3, 4, generator=torch.Generator().manual_seed(1000 * step + number))
    return inputs, inputs.roll(1, 1)


def loss(model, step, number):
    inputs, labels = batch(step, number)
    return nn.functional.mse_loss(model(inputs), labels)


def wrap(mode, peer, hook):
    """Returns the wrapper, and what takes a step with it. `hook` follows each update."""

    def build(stage):
        model = new_model()
        module = model[stage] if mode == "pipeline" else model
        optimizer, scheduler = training(module)
        optimizer.register_step_post_hook(lambda *_: hook(module))
        return Part(module, optimizer, scheduler, model)

    if mode == "pipeline":
        return (stage := Stage(peer, build, batch, nn.functional.mse_loss)), stage.step
    part = build(0)
    optimizer = Optimizer(peer, part.module, part.optimizer, part.scheduler)

    def step():
        optimizer.zero_grad()
        loss(part.module, optimizer.next_step, ord(peer.dir.name[0])).backward()
        optimizer.step(loss=1)

    return optimizer, step


def one_process(mode, receipts, last_step):
    """Follows the receipts, back through any rewind."""
    applied = []
    for receipt in (r for r in receipts if r.stage == 0 and r.step <= last_step):
        if receipt.rolled_back_to is not None:
            applied = [earlier for earlier in applied if earlier.step <= receipt.rolled_back_to]
        elif not receipt.aborted:
            applied.append(receipt)
    optimizer, scheduler = training(model := new_model())
    for receipt in applied:
        shares = [(ord(member.name[0]), member.weight / receipt.weight) for member in receipt.members]
        if mode == "pipeline":
            shares = [(number, 1 / MICROBATCHES) for number in range(MICROBATCHES)]
        optimizer.zero_grad()
        sum(share * loss(model, receipt.step, number) for number, share in shares).backward()
        optimizer.step()
        scheduler.step()
    return model.state_dict()


def follower(tmp_path, body):
    """The command of an archive's script, which fails at any forward pass."""
    script = tmp_path / "train.py"
    script.write_text(
        f"import sys; sys.path.insert(0, {str(Path(__file__).parent)!r})\n"
        "from test_one_model import *\n"
        "torch.set_num_threads(1)\n"
        "nn.modules.module.register_module_forward_pre_hook(lambda *_: sys.exit('a forward pass'))\n"
        "peer = swarmweave.Peer.start()\n"
        "peer.wait_for(peers=3)\n" + body
    )
    return sys.executable, script


class Volunteers:
    """Trainers that step until the organiser stops the run. Ada has a mishap for each item of `bad_luck`."""

    def __init__(self, swarm, mode):
        self.swarm, self.mode, self.bad_luck, self.threads, self.failures = swarm, mode, queue.SimpleQueue(), [], []

    def join(self, *names):
        for peer in [self.swarm.add_peer(name, up_limit_mbit=20, down_limit_mbit=20, timeout_s=120) for name in names]:
            self.threads.append(threading.Thread(target=self._train, args=[peer], daemon=True))
            self.threads[-1].start()

    def _train(self, peer):
        def hook(module):
            if peer.dir.name == "ada" and not self.bad_luck.empty():
                self.bad_luck.get()
                next(module.parameters()).data[0] += 0.1

        try:
            _, step = wrap(self.mode, peer, hook)
            while True:
                step()
                time.sleep(0.02)
        except swarmweave.Stopped:
            pass
        except Exception as error:
            self.failures.append(error)

    def until(self, wanted):
        """Waits for a receipt, from the next on."""
        begun = max((receipt.step for receipt in self.swarm.receipts()), default=0)
        patience.until(lambda: self.failures or any(wanted(r) for r in self.swarm.receipts() if r.step > begun), 0.1)
        assert not self.failures

    def stop(self):
        self.swarm.control("stop")
        for thread in self.threads:
            thread.join()
        assert not self.failures
        return max(receipt.step for receipt in self.swarm.receipts() if not receipt.aborted)


def counts(*names):
    return lambda receipt: not receipt.aborted and any(member.name in names for member in receipt.members)


def archived_step(swarm, least):
    swarm._find(lambda run: run.get("archive", {}).get("export_step", 0) >= least, f"step {least}", OVERVIEW)
    return swarm._get(0, OVERVIEW)["archive"]["export_step"]


def assert_exports(swarm, mode, folder, step):
    daemon.run("export", str(folder), dir=swarm.dir / "archive", step=step)
    exported = safetensors.torch.load_file(folder / "model.safetensors")
    torch.testing.assert_close(exported, dict(one_process(mode, swarm.receipts(), step)), atol=2e-5, rtol=0)


@pytest.mark.parametrize("computes", [False, True], ids=["storing", "computing"])
@pytest.mark.parametrize("mode", ["data-parallel", "pipeline"])
def test_a_joiner_a_mishap_a_dead_archive_and_a_rewind_leave_one_model(tmp_path, mode, computes):
    command = follower(tmp_path, f"wrap({mode!r}, peer, lambda _: None)") if computes else ()
    with swarmweave.LocalSwarm(deadline="20s", **(PIPELINE if mode == "pipeline" else {})) as swarm:
        archive, volunteers = swarm.add_archive(*command), Volunteers(swarm, mode)
        names = ["ada", "ben", "cai", *(["dov", "eli", "fay"] if mode == "pipeline" else [])]
        volunteers.join(*names)
        for name in names:
            volunteers.until(counts(name))
        early = archived_step(swarm, 1)

        volunteers.join("gil")
        volunteers.until(counts("gil"))
        for making in range(2):  # in both, or she would find it herself
            volunteers.bad_luck.put(making)
        while not any(drop.reason == "diverged" for receipt in swarm.receipts() for drop in receipt.dropped):
            volunteers.until(counts(*names))
        volunteers.until(counts("ada"))

        archive.kill()
        away_at = swarm.receipts()[-1].step
        volunteers.until(lambda receipt: receipt.step > away_at + 20)
        swarm.add_archive(*command)
        late = archived_step(swarm, away_at + 20)
        assert_exports(swarm, mode, tmp_path / "late", late)

        early = min(step for step in held_steps(swarm) if step >= early)
        assert early < late
        assert "--yes" in swarm.control("rewind", to=early)
        assert all(receipt.rolled_back_to is None for receipt in swarm.receipts())
        swarm.control("rewind", to=early, yes=True)
        volunteers.until(lambda receipt: any(r.rolled_back_to == early for r in swarm.receipts()))
        for name in [*names, "gil"]:
            volunteers.until(counts(name))

        last = volunteers.stop()
        assert archived_step(swarm, last) == last
        assert_exports(swarm, mode, tmp_path / "last", last)
        assert_exports(swarm, mode, tmp_path / "early", early)


def held_steps(swarm):
    return [int(path.name.split("-")[3]) for path in (swarm.dir / "archive").glob("checkpoints/stage-0-step-*")]


def local_steps(peer):
    model = new_model()
    outer = torch.optim.SGD(model.parameters(), lr=0.7, momentum=0.9, nesterov=True)
    return model, DiLoCo(peer, model, torch.optim.AdamW(model.parameters()), outer, local_steps=3)


def test_a_computing_archive_has_the_last_step_of_a_volunteer_that_is_killed(tmp_path, monkeypatch):
    with swarmweave.LocalSwarm() as swarm:
        swarm.add_archive(*follower(tmp_path, "local_steps(peer)"))
        ada = swarm.add_peer("ada", up_limit_mbit=20, down_limit_mbit=20, timeout_s=120)
        model, optimizer = local_steps(ada)
        monkeypatch.setattr(optimizer._outer._replica, "_save", lambda **_: None)
        for number in itertools.takewhile(lambda _: optimizer.steps < 5, itertools.count()):
            optimizer.zero_grad()
            loss(model, 0, number).backward()
            optimizer.step()
        ada.daemon.kill()
        exported = safetensors.torch.load_file(swarm.export(tmp_path / "model", step=5) / "model.safetensors")
    torch.testing.assert_close(exported, dict(model.state_dict()), atol=0, rtol=0)


@pytest.mark.parametrize("mode", ["data-parallel", "pipeline"])
def test_an_archive_that_starts_first_makes_the_recipe_and_the_first_weights(tmp_path, mode):
    with swarmweave.LocalSwarm(**(PIPELINE if mode == "pipeline" else {})) as swarm:
        archive = swarm.add_archive(*follower(tmp_path, f"wrap({mode!r}, peer, lambda _: None)"))
        swarm.leader()
        stages, authors, deadline = 2 if mode == "pipeline" else 1, [], time.monotonic() + 150
        while len(authors) < stages:
            assert time.monotonic() < deadline, archive.log.read_text()
            time.sleep(0.2)
            listed = [line.split() for line in daemon.run("checkpoints", dir=swarm._folder(0)).splitlines()]
            authors = [row[3] for row in listed if row[2:3] == ["first"]]
        assert authors == ["archive"] * stages

        volunteers = Volunteers(swarm, mode)
        volunteers.join("ada", "ben")
        volunteers.until(lambda receipt: not receipt.aborted)
        last = volunteers.stop()
        assert archived_step(swarm, last) == last
        assert_exports(swarm, mode, tmp_path / "model", last)


ALONE = """
import sys, safetensors.torch, torch, swarmweave.torch
torch.set_num_threads(1)
torch.manual_seed(0)
model = torch.nn.Linear(4, 4)
inner, mishaps = torch.optim.AdamW(model.parameters()), iter([int(sys.argv[1])] * 2)  # in both makings

def hook(*_):
    if inner.state[model.bias]["step"] == int(sys.argv[1]):
        model.weight.data += next(mishaps, 0)

inner.register_step_post_hook(hook)
optimizer = swarmweave.torch.Optimizer(swarmweave.Peer.start(port=0, ask_router=False), model, inner)
while optimizer.steps < 20:
    optimizer.zero_grad()
    (model.weight.sum() + model.bias.sum()).backward()
    optimizer.step()
"""


@pytest.mark.parametrize("mishap_in", [5, 19])
def test_a_lone_volunteers_mishap_reaches_no_export(tmp_path, monkeypatch, mishap_in):
    torch.manual_seed(0)
    optimizer = torch.optim.AdamW((model := nn.Linear(4, 4)).parameters())
    for _ in range(20):
        optimizer.zero_grad()
        (model.weight.sum() + model.bias.sum()).backward()
        optimizer.step()
    with swarmweave.LocalSwarm() as swarm:
        swarm.add_archive()
        monkeypatch.setenv("SWARMWEAVE_INVITE", swarm.invite)
        subprocess.run([sys.executable, "-c", ALONE, str(mishap_in)], cwd=tmp_path, check=True)
        exported = safetensors.torch.load_file(swarm.export(tmp_path / "model", step=20) / "model.safetensors")
    torch.testing.assert_close(exported, dict(model.state_dict()), atol=0, rtol=0)


def test_a_second_computation_leaves_a_lone_volunteer_its_own_statistics(swarm_of):
    def new():
        torch.manual_seed(0)
        model = nn.Sequential(nn.Linear(4, 4, bias=False), nn.BatchNorm1d(4))
        return model, torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)

    (_, ada), (model, inner), (plain, plain_optimizer), updates = swarm_of(None, "ada"), new(), new(), []
    inner.register_step_post_hook(lambda *_: updates.append(None))
    for module, optimizer in (model, Optimizer(ada, model, inner)), (plain, plain_optimizer):
        for step in range(40):
            optimizer.zero_grad()
            loss(module, step, 0).backward()
            optimizer.step()
    assert len(updates) >= 40 + 16
    torch.testing.assert_close(model.state_dict(), plain.state_dict(), atol=0, rtol=0)
