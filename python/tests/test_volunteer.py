import os
import subprocess
import sys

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


def test_a_volunteer_that_pauses_and_resumes_costs_a_pipeline_no_step():
    found = pauses.trial(volunteers=5, pauses=1, seed=1)
    assert (len(found.let_go_s), found.aborts, found.short_steps) == (1, [], 0) and found.steps > 1
