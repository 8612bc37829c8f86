import os
import subprocess
import sys

import pytest

import pauses
import swarmweave
from swarmweave.daemon import binary

# The guide's loop, which crashes once.
SCRIPT = """
import os, pathlib, torch, swarmweave.torch
torch.set_num_threads(1)
model = torch.nn.Linear(4, 1)
optimizer = swarmweave.torch.Optimizer(swarmweave.Peer.start(), model, torch.optim.SGD(model.parameters()))
print("began after step", optimizer.steps)
while True:
    optimizer.zero_grad()
    model(torch.randn(3, 4)).square().mean().backward()
    optimizer.step(weight=3)
    if optimizer.steps == 3 and not pathlib.Path("crashed").exists():
        pathlib.Path("crashed").touch()
        os.abort()
    if optimizer.steps == 6:
        print("went on")
"""


def test_one_line_trains_through_a_crash_until_the_organiser_stops_the_run(tmp_path):
    with swarmweave.LocalSwarm() as swarm:
        flags = [f"--dir={swarm.dir / 'ada'}", "--name=ada", "--port=0", "--up-limit-mbit=20", "--tethered"]
        with subprocess.Popen(
            [binary(), "volunteer", *flags, sys.executable, "-c", SCRIPT],
            cwd=tmp_path,
            env=os.environ | {"SWARMWEAVE_INVITE": swarm.invite},
            stdin=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as volunteer:
            log = ""
            for line in volunteer.stderr:
                log += line
                if line == "went on\n":
                    swarm.control("stop")
        assert volunteer.returncode == 0, log
        assert "began after step 3" in log
        assert (log.count("the trainer failed"), "Traceback" in log) == (1, False), log
        assert "the organiser has ended the run" in log


INTERRUPTED = """
import os, signal, torch, swarmweave.torch
model, peer = torch.nn.Linear(4, 1), swarmweave.Peer.start()
optimizer = swarmweave.torch.Optimizer(peer, model, torch.optim.SGD(model.parameters()))
model(torch.randn(3, 4)).square().mean().backward()
optimizer.step(weight=3)
peer.finish_save()
peer.client.call = lambda op, private=False, **request: print(op, private, request["state"]["step"])
with torch.no_grad():
    model.weight += float(os.environ["CHANGE"])
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.raise_signal(signal.SIGINT)
"""


@pytest.mark.parametrize(("change", "calls"), [("0", "save True 1\n"), ("1", "")])
def test_a_volunteers_interrupted_trainer_keeps_its_state_unless_that_has_changed(change, calls):
    with swarmweave.LocalSwarm() as swarm:
        env = os.environ | {"SWARMWEAVE_PEER_DIR": str(swarm.add_peer("ada").dir), "CHANGE": change}
        ended = subprocess.run([sys.executable, "-c", INTERRUPTED], env=env, capture_output=True, text=True)
    assert ended.stdout == calls and "KeyboardInterrupt" in ended.stderr, ended.stderr


AMID_AN_UPDATE = """
import signal, torch, swarmweave.torch
model, peer, due = torch.nn.Linear(4, 1), swarmweave.Peer.start(), []
inner = torch.optim.SGD(model.parameters())
inner.register_step_post_hook(lambda *_: signal.raise_signal(due.pop()) if due else None)
optimizer, call = swarmweave.torch.Optimizer(peer, model, inner), peer.client.call
peer.client.call = lambda op, **asked: print(asked["state"]["step"]) if asked.get("private") else call(op, **asked)
signal.signal(signal.SIGINT, signal.default_int_handler)
for interrupts in ([], [signal.SIGINT], []):
    model(torch.randn(3, 4)).square().mean().backward()
    due += interrupts
    optimizer.step(weight=3)
"""


def test_a_volunteers_interrupt_waits_for_an_update_whose_state_is_then_kept():
    with swarmweave.LocalSwarm() as swarm:
        env = os.environ | {"SWARMWEAVE_PEER_DIR": str(swarm.add_peer("ada").dir)}
        ended = subprocess.run([sys.executable, "-c", AMID_AN_UPDATE], env=env, capture_output=True, text=True)
    assert ended.stdout == "2\n" and "KeyboardInterrupt" in ended.stderr, ended.stderr


def test_a_volunteer_that_pauses_and_resumes_costs_a_pipeline_no_step():
    found = pauses.trial(volunteers=5, pauses=1, seed=1)
    assert (len(found.let_go_s), found.aborts, found.short_steps) == (1, [], 0) and found.steps > 1
