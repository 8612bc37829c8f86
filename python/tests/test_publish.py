"""Published code, through the commands. The only packages are empty wheels that are made here, so no index is asked."""

import contextlib
import json
import pty
import re
import shutil
import subprocess
import sys
import time
import zipfile

import pytest
import safetensors.torch

import swarmweave
from swarmweave.daemon import binary

LOOKS_AROUND = """
import importlib.util, numpy, os
assert importlib.util.find_spec("swarmweave")
print("ran", numpy.version, *os.listdir())
"""

TRAINS = """
import torch, swarmweave.torch
torch.set_num_threads(1)
model = torch.nn.Linear(4, 1, bias=False)
torch.nn.init.zeros_(model.weight)
optimizer = swarmweave.torch.Optimizer(swarmweave.Peer.start(), model, torch.optim.SGD(model.parameters(), lr={lr}))
while True:
    optimizer.zero_grad()
    (-model.weight.sum()).backward()
    optimizer.step(weight=1)
    print("stepped at {lr}")
"""
# No recipe shows a hook.
HOOKED = """
import time, torch, swarmweave.torch
torch.set_num_threads(1)
model = torch.nn.Linear(4, 1, bias=False)
torch.nn.init.zeros_(model.weight)
still = torch.optim.SGD(model.parameters(), lr=0)
still.register_step_post_hook(lambda *_: model.weight.data.add_({lr}))
optimizer = swarmweave.torch.Optimizer(swarmweave.Peer.start(), model, still)
while True:
    model.weight.grad = torch.ones(1, 4)
    optimizer.step(weight=1)
    print("stepped at {lr}")
    time.sleep(0.5)
"""


def make_wheel(folder, name, version):
    with zipfile.ZipFile(folder / f"{name}-{version}-py3-none-any.whl", "w") as wheel:
        info = f"{name}-{version}.dist-info"
        wheel.writestr(f"{name}.py", f"version = {version!r}")
        wheel.writestr(f"{info}/METADATA", f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n")
        wheel.writestr(f"{info}/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        wheel.writestr(f"{info}/RECORD", "")


@pytest.fixture
def code(tmp_path, monkeypatch):
    monkeypatch.setenv("UV_OFFLINE", "1")
    monkeypatch.setenv("UV_CACHE_DIR", str(tmp_path / "uv"))
    monkeypatch.setenv("PATH", "")
    folder = tmp_path / "Ada's code"
    folder.mkdir()
    make_wheel(folder, "numpy", "9.0")
    (folder / "requirements.txt").write_text("swarmweave\n./numpy-9.0-py3-none-any.whl\n")
    (folder / ".env").write_text("PASSWORD=hunter2")
    return folder


@pytest.fixture
def run():
    with swarmweave.LocalSwarm() as swarm:
        yield swarm


def publish(run, folder, script):
    (folder / "train.py").write_text(script)
    flags = [f"--dir={run.dir / 'coordinator-0'}", "--by=Ada"]
    return swarmweave.daemon.run("publish", str(folder), *flags, "python", "train.py")


def joining(run, *flags):
    return [binary(), "volunteer", run.invite, f"--dir={run.dir / 'bo'}", "--port=0", "--no-ask-router", *flags]


def join(run, answer=None):
    keyboard, terminal = pty.openpty()
    with open(keyboard, "w") as keys, open(terminal):  # noqa: PTH123
        print(answer, file=keys, flush=True)
        stdin = subprocess.DEVNULL if answer is None else terminal
        done = subprocess.run(joining(run), stdin=stdin, stderr=subprocess.PIPE, text=True)
    return done.returncode, done.stderr


@contextlib.contextmanager
def volunteering(run, *flags):
    flags = "--accept-code", f"--own-python={sys.executable}", "--up-limit-mbit=20", "--tethered", *flags
    with subprocess.Popen(joining(run, *flags), stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as volunteer:

        def log_until(words):
            log = ""
            for line in volunteer.stderr:
                log += line
                if words in line:
                    return log
            raise AssertionError(log)

        yield log_until


def test_a_volunteer_is_asked_once_and_then_runs_the_code_with_its_pinned_packages(run, code):
    status, log = join(run)
    assert status == 1 and "no published code" in log, log
    listing = publish(run, code, LOOKS_AROUND)
    assert "left out  .env" in listing
    shutil.rmtree(code)
    (key,) = [line for line in listing.splitlines() if line.startswith("Run's key")]

    for answer, refusal in (None, "give --accept-code"), ("", "you did not accept"):
        status, log = join(run, answer)
        assert status == 1 and refusal in log and key in log and "Ada" in log, log
        assert not list(run.dir.glob("bo/code/env-*"))
    for answer in "y", None:
        status, log = join(run, answer)
        assert status == 0 and "ran 9.0" in log and ".env" not in log, log


def test_the_volunteer_and_the_archive_change_code_at_the_ledgers_step(run, code, tmp_path):
    publish(run, code, TRAINS.format(lr=1))
    run.add_archive("--published-code", f"--own-python={sys.executable}")
    with volunteering(run) as log_until:
        log = log_until("stepped at 1")
        publish(run, code, TRAINS.format(lr=2))
        log += log_until("stepped at 2")
        run.control("stop")
        log += log_until("the organiser has ended the run")
        assert (log.count("msg=started"), log.count("the trainer failed")) == (1, 0), log
        committed = [receipt for receipt in run.receipts() if not receipt.aborted]
        model = run.export(tmp_path / "model", committed[-1].step) / "model.safetensors"
    assert {receipt.edition for receipt in committed} == {1, 2}
    assert safetensors.torch.load_file(model)["weight"][0, 0] == sum(receipt.edition for receipt in committed)


def test_broken_code_is_taken_back_and_a_late_archive_replays_each_step_with_its_code(run, code, tmp_path):
    publish(run, code, HOOKED.format(lr=1))
    with volunteering(run) as log_until:
        log_until("stepped at 1")
        publish(run, code, "import nothing_of_the_kind")
        log_until("the trainer failed")
        run.control("set", edition=1)
        log_until("stepped at 1")
        publish(run, code, HOOKED.format(lr=3))
        log_until("stepped at 3")
        run.add_archive("--published-code", f"--own-python={sys.executable}")
        run.export(tmp_path / "early")
        run.control("stop")
        log_until("the organiser has ended the run")
    committed = [receipt for receipt in run.receipts() if not receipt.aborted]
    while not re.search(rf"(?m)^{committed[-1].step} +0 +archive", listing := run.control("checkpoints")):
        time.sleep(0.5)
    assert "rests on the volunteers" not in listing
    model = run.export(tmp_path / "model", committed[-1].step) / "model.safetensors"
    assert {receipt.edition for receipt in committed} == {1, 3}
    assert safetensors.torch.load_file(model)["weight"][0, 0] == sum(receipt.edition for receipt in committed)


@pytest.mark.xfail(
    strict=True, raises=swarmweave.WrongRecipe, reason="journal/bugs/a-member-gives-an-editions-settings.md"
)
def test_a_member_cannot_give_published_code_other_settings(run, code, monkeypatch):
    publish(run, code, "")
    eve, ada = run.add_peer("eve"), run.add_peer("ada")
    while not (edition := eve.client.call("status")["status"].get("edition")):
        time.sleep(0.1)
    monkeypatch.setenv("SWARMWEAVE_CODE", edition["code"])
    for peer, rate in (eve, "1000"), (ada, "0.001"):
        peer.check_recipe({"stage": 0, "tensors": [{"name": "w", "shape": [4]}], "settings": {"lr": rate}})


def test_a_volunteer_leaves_before_its_cap_and_stays_away_after_a_restart(run, code):
    publish(run, code, TRAINS.format(lr=1))
    with volunteering(run, "--monthly-gb=0.002") as log_until:
        log = log_until("resting until next month")
    assert "stepped at 1" in log and "msg=left" in log, log
    used = json.loads((run.dir / "bo/traffic.json").read_text())
    assert 1e6 < used["used_bytes"] <= 2e6
    with volunteering(run, "--monthly-gb=0.002") as log_until:
        assert "msg=started" not in log_until("resting until next month")
    assert json.loads((run.dir / "bo/traffic.json").read_text()) == used
