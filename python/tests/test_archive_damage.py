"""The archive's disk goes bad, or fills up."""

import resource
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import swarmweave
from swarmweave import daemon
from swarmweave.local_swarm import OVERVIEW
from swarmweave.torch import Optimizer


class Run:
    """One trainer, and an archive that has its states of steps 1 and 2."""

    def __init__(self, swarm, folder):
        self.swarm, self.archive, self.folder = swarm, swarm.add_archive(), swarm.dir / "archive"
        self.peer, self.model = swarm.add_peer("ada", up_limit_mbit=20, timeout_s=120), torch.nn.Linear(256, 256)
        self.optimizer = Optimizer(self.peer, self.model, torch.optim.AdamW(self.model.parameters()))
        for step in (1, 2):
            self.step()
            swarm.export(folder / str(step), step)

    def step(self):
        self.model(torch.randn(3, 256)).square().mean().backward()
        self.optimizer.step()

    def flip_a_bit(self, step):
        """Returns what the state's file then holds."""
        (path,) = self.folder.glob(f"checkpoints/stage-0-step-{step}-*")
        data = bytearray(path.read_bytes())
        data[-1] ^= 1
        with path.open("r+b") as file:
            file.write(data)
        return bytes(data)

    def set_aside(self):
        return {path.read_bytes() for path in self.folder.glob("set-aside/**/stage-*")}

    def await_concern(self, words):
        """Waits until the page and `status` have the words, and returns what `status` prints."""
        self.swarm._find(lambda run: words in " ".join(run["health"]["concerns"]), f"{words!r}", OVERVIEW)
        status = daemon.run("status", dir=self.swarm._folder(0))
        assert "healthy" not in status.lower()
        return status

    def export(self, folder, **flags):
        return daemon.run("export", str(folder), dir=self.folder, **flags)


@pytest.fixture
def run(tmp_path):
    with swarmweave.LocalSwarm() as swarm:
        yield Run(swarm, tmp_path)


def test_the_archive_finds_damage_unasked_and_mends_itself(run, tmp_path):
    damaged = run.flip_a_bit(step=2)
    run.await_concern("has replaced what it needs")
    assert "after step 2 " in run.export(tmp_path / "mended")
    assert run.set_aside() == {damaged}
    assert "set a damaged file aside" in run.archive.log.read_text()


@pytest.mark.parametrize("restart", [False, True])
def test_the_last_copies_are_set_aside_and_everybody_is_told(run, tmp_path, restart):
    run.peer.daemon.kill()
    if restart:
        run.archive.kill()
    damaged = {run.flip_a_bit(step=2)}
    with pytest.raises(swarmweave.Error, match=r"state of step 2 is damaged.*add --step 1"):
        run.export(tmp_path / "older")
    assert "after step 1 " in run.export(tmp_path / "older", step=1)

    damaged.add(run.flip_a_bit(step=1))
    if restart:
        run.swarm.add_archive()
    run.swarm._find(lambda run: "export_step" not in run["archive"], "both to be found", OVERVIEW)
    assert "state of step 2" in run.await_concern("no peer has replaced it")
    assert run.set_aside() == damaged
    assert run.archive.log.read_text().count("set a damaged file aside") == 2
    with pytest.raises(swarmweave.Error, match="state of step 2 is damaged"):
        run.export(tmp_path / "none")


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux can limit another process")
def test_a_full_disk_is_not_healthy(run, tmp_path):
    pid, unlimited = run.archive.process.pid, resource.RLIM_INFINITY
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (100_000, unlimited))
    with ThreadPoolExecutor() as pool:
        step = pool.submit(run.step)
        run.await_concern("cannot write to its disk")
        assert "free space" in run.archive.log.read_text()
        assert not step.done()  # it would be on one disk

        resource.prlimit(pid, resource.RLIMIT_FSIZE, (unlimited, unlimited))
        step.result()
    run.swarm.export(tmp_path / "later", step=3)
