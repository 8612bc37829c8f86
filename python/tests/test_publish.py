"""Published code, through the commands. The only packages are empty wheels that are made here, so PyPI is not asked."""

import contextlib
import functools
import http.server
import json
import pty
import re
import shutil
import subprocess
import sys
import threading
import zipfile
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import patience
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
    optimizer.step(weight=1, loss=1.0)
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


def make_wheel(folder, name, version, is_empty=False):
    with zipfile.ZipFile(folder / f"{name}-{version}-py3-none-any.whl", "w") as wheel:
        info = f"{name}-{version}.dist-info"
        if not is_empty:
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


def publish(run, folder, script, *more):
    (folder / "train.py").write_text(script)
    flags = [f"--dir={run.dir / 'coordinator-0'}", "--by=Ada", *more]
    return swarmweave.daemon.run("publish", str(folder), *flags, "python", "train.py")


@pytest.mark.parametrize(
    ("overlap", "command"), [(False, ["swarmweave-train"]), (True, ["python", "-m", "swarmweave.train"])]
)
def test_the_ready_trainer_is_not_published_with_another_overlap_than_its_pipelines(code, overlap, command):
    def publish_with(overlap):
        (code / "train.toml").write_text("overlap = true" * overlap, encoding="utf-8-sig")
        flags = [f"--dir={run.dir / 'coordinator-0'}", "--by=Ada"]
        return swarmweave.daemon.run("publish", str(code), *flags, *command, "run", "./train.toml")

    with swarmweave.LocalSwarm(stages=2, microbatches=2, activation_bytes=100) as run:
        recipe = {"tensors": [{"name": "w", "shape": [4]}], "overlap": overlap}
        run.add_peer("ada").check_recipe(recipe | {"stage": 0}, recipe | {"stage": 1})
        with pytest.raises(swarmweave.Error, match="keeps the overlap"):
            publish_with(not overlap)
        assert "The code runs from" in publish_with(overlap)


def test_a_lock_is_for_the_volunteers_indexes_and_pythons(run, code, tmp_path, monkeypatch):
    def pinned(**pythons_of_index):
        for index, pythons in pythons_of_index.items():
            folder = tmp_path / index / "numpy"
            folder.mkdir(parents=True)
            for version in pythons:
                make_wheel(folder, "numpy", version)
            link = '<a href="numpy-{0}-py3-none-any.whl" data-requires-python="&gt;={1}">numpy-{0}-py3-none-any.whl</a>'
            (folder / "index.html").write_text("".join(link.format(*release) for release in pythons.items()))
        return publish(run, code, "")

    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.delenv("UV_OFFLINE")
        monkeypatch.setenv("UV_DEFAULT_INDEX", f"http://127.0.0.1:{server.server_port}/main")
        monkeypatch.setenv("UV_INDEX", f"http://127.0.0.1:{server.server_port}/own")
        (code / "requirements.txt").write_text("swarmweave\n")
        try:
            listing = pinned(main={"9.0": "3.11", "9.1": "3.13"}, own={"9.2": "3.11"})
        finally:
            server.shutdown()
    assert "and 2 pinned packages" in listing  # the main index's, one for each Python


def test_packages_are_installed_anew_once_the_system_has_another_python(run, code):
    publish(run, code, LOOKS_AROUND)
    for _ in range(2):
        done = subprocess.run(joining(run, "--accept-code"), capture_output=True, text=True, timeout=120)
        assert "ran 9.0" in done.stderr
        (packages,) = run.dir.glob("bo/code/env-*/lib/python3.*")
        packages.rename(packages.with_name("python3.10"))  # as an upgrade leaves them


def joining(run, *flags, name="bo"):
    return [binary(), "volunteer", run.invite, f"--dir={run.dir / name}", "--port=0", "--no-ask-router", *flags]


def join(run, answer=None):
    keyboard, terminal = pty.openpty()
    with open(keyboard, "w") as keys, open(terminal):  # noqa: PTH123
        print(answer, file=keys, flush=True)
        stdin = subprocess.DEVNULL if answer is None else terminal
        done = subprocess.run(joining(run), stdin=stdin, stderr=subprocess.PIPE, text=True)
    return done.returncode, done.stderr


@contextlib.contextmanager
def volunteering(run, *flags, name="bo"):
    flags = "--accept-code", f"--own-python={sys.executable}", "--up-limit-mbit=20", "--tethered", *flags
    command = joining(run, *flags, name=name)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as volunteer:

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


def starts(run, *flags, name="bo"):
    """Gives a volunteer's log, up to the end of its script or its refusal."""
    command = joining(run, "--accept-code", f"--own-python={sys.executable}", *flags, name=name)
    return subprocess.run(command, capture_output=True, text=True, timeout=120).stderr


def test_a_run_moves_its_key_for_code_out_and_replaces_it(run, code, tmp_path):
    publish(run, code, "print('ran', 1)")
    assert "ran 1" in starts(run)
    key = tmp_path / "key"
    assert "stays good" in run.control("set", production=True, coordinators=1, code_key=key)
    assert "ran 1" in starts(run)
    with pytest.raises(swarmweave.Error, match="give its file with --code-key"):
        publish(run, code, "")
    with pytest.raises(swarmweave.Error, match="must not be in"):
        run.control("rekey", lost=True, code_key=run.dir / "coordinator-0" / "key")

    stolen = shutil.copy(key, tmp_path / "stolen")
    digest = re.search(r"Code +(\w+)", publish(run, code, "print('ran', 2)", f"--code-key={stolen}"))[1]
    assert f"disowned    {digest}" in run.control("rekey", code_key=key, disown=digest)
    log = starts(run)
    assert "None of it was run" in log and "ran 2" not in log, log
    with pytest.raises(swarmweave.Error, match="has been replaced"):
        publish(run, code, "", f"--code-key={stolen}")
    publish(run, code, "print('ran', 3)", f"--code-key={key}")
    assert "ran 3" in starts(run)

    shutil.copy(key, code / "notes.txt")
    with pytest.raises(swarmweave.Error, match="has a run's code key"):
        publish(run, code, "", f"--code-key={key}")


def test_volunteers_must_accept_the_key_that_follows_a_lost_one(code):
    with swarmweave.LocalSwarm(production=True) as run:
        publish(run, code, "print('ran', 1)")
        (run.dir / "coordinator-0.code-key").unlink()
        with pytest.raises(swarmweave.Error, match="rekey --lost"):
            publish(run, code, "")
        run.control("rekey", lost=True)
        assert "ran 1" in starts(run)
        announced = re.search(r"Run's key +(\S+)", publish(run, code, "print('ran', 2)"))[1]
        log = starts(run)
        assert "--new-code-key" in log and "ran 2" not in log and announced not in log, log
        assert "ran 2" in starts(run, f"--new-code-key={announced}")
        run.invite = run.control("invite", shared=True)
        assert "ran 2" in starts(run, name="cy")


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
    listing = patience.until(
        lambda: re.search(rf"(?m)^{committed[-1].step} +0 +archive", run.control("checkpoints")), 0.5
    )
    assert "rests on the volunteers" not in listing.string
    model = run.export(tmp_path / "model", committed[-1].step) / "model.safetensors"
    assert {receipt.edition for receipt in committed} == {1, 3}
    assert safetensors.torch.load_file(model)["weight"][0, 0] == sum(receipt.edition for receipt in committed)


@pytest.mark.parametrize("gives_a_recipe", [True, False])
@pytest.mark.parametrize("flags", [[], ["--own-scripts"]])
def test_another_script_trains_beside_published_code_only_if_the_organiser_allows_it(
    swarm_of, code, flags, gives_a_recipe
):
    def train():
        if gives_a_recipe:
            return ada.average(np.ones(4, "f")).receipt.count
        with ada.packed({"": np.ones(4, "f")}, 1) as values:
            return ada.client.call("average", step=1, checks=True, **values)["receipt"]["count"]

    [run] = swarm_of(4)
    publish(run, code, "", *flags)
    ada = run.add_peer("ada", timeout_s=120)
    if flags:
        assert train() == 1
    else:
        with pytest.raises(swarmweave.WrongRecipe, match="--own-scripts"):
            train()


def test_a_member_cannot_give_published_code_other_settings(run, code):
    """Eve's copy of the new code has another rate, and the others start theirs only once she has spoken."""
    go = run.dir / "go"
    rate = f"""
import os, time
is_eve = "eve" in os.getcwd().split(os.sep)
while not (is_eve or os.path.exists({str(go)!r})):
    time.sleep(0.1)
"""
    publish(run, code, TRAINS.format(lr=1))
    with volunteering(run, name="eve") as eves_log, volunteering(run, name="ada") as adas, volunteering(run) as bos:
        pool = ThreadPoolExecutor()
        honest = [pool.submit(log_until, "stepped at 2") for log_until in (adas, bos)]
        waits = pool.submit(eves_log, "this trainer waits")
        patience.until(lambda: any(len(receipt.members) == 3 for receipt in run.receipts()), 0.1)
        publish(run, code, rate + TRAINS.format(lr="2 + 998 * is_eve"))
        waits.result()
        go.touch()
        assert "stepped at 2" not in eves_log("lr is 1000 in place of 2")
        assert all("in place of" not in log.result() for log in honest)


def test_a_tie_waits_for_the_organiser_and_a_volunteer_with_other_data_is_then_refused(run, code):
    """Both run the same code. Other data changes only the gradient, so nothing but the settings can show it."""
    data = '), settings={"data": "old" if "ada" in os.getcwd().split(os.sep) else "new"})\nwhile'
    publish(run, code, TRAINS.format(lr=1))
    with volunteering(run, name="ada") as adas, volunteering(run, "--name=bo") as bos:
        pool = ThreadPoolExecutor()
        waits = [pool.submit(log_until, "set --recipe-from") for log_until in (adas, bos)]
        patience.until(lambda: any(len(receipt.members) == 2 for receipt in run.receipts()), 0.1)
        publish(run, code, "import os" + TRAINS.format(lr=2).replace("))\nwhile", data))
        assert all("stepped at 2" not in log.result() for log in waits)
        run.control("set", recipe_from="bo")
        trains = pool.submit(bos, "stepped at 2")
        assert "stepped at 2" not in adas("data is old in place of new")
        trains.result()
        assert {receipt.edition for receipt in run.receipts() if not receipt.aborted} == {1, 3}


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
