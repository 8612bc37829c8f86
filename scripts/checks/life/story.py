"""What happens in the run's life, and what must be true of it."""

import filecmp
import json
import shlex
import shutil
import socket
import sys
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from select import select

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from swarmweave import daemon
from swarmweave.daemon import Daemon, Flag
from swarmweave.local_swarm import reserve_address
from swarmweave.messages import Json
from swarmweave.train import organiser, settings, shards
from swarmweave.train.__main__ import main as train
from swarmweave.train.job import Job

from . import alone, serving, steadied, tiny
from .run import Run

FIRST_MICROBATCHES, LATER_MICROBATCHES = 4, 6
# From the export to the model of one process, over how far that has come. Sums in another order round differently.
MOST_DISTANCE = 1e-4


@dataclass(frozen=True)
class Size:
    model: str
    length: int
    learning_rate: float
    link_mbit: int
    cap_gb: float  # enough for a few steps
    deadline: str
    export_every: str
    requirements: Path  # a folder with the code's
    own_python: str | None = None  # with one, volunteers install nothing


class Life:
    def __init__(self, run: Run, size: Size) -> None:
        self.run, self.size, self.folder = run, size, run.folder
        self.server = run.enter_context(serving.Server(partial(serving.Ranges, directory=run.folder / "tokens")))
        self.address = reserve_address(run)
        self.jobs: dict[int, Job] = {}  # by edition

    def play(self) -> None:
        self.create()
        self.gather()
        self.ban()
        self.change()
        self.judge(self.end())

    def create(self) -> None:
        run, size, folder = self.run, self.size, self.folder
        tiny.save_text(text := folder / "text.jsonl")
        sizes = [f"--length={size.length}", "--held-out=16"]
        train(["shard", str(text), f"--model={size.model}", f"--to={folder / 'tokens'}", *sizes])
        first = self._write_code("first", learning_rate=size.learning_rate)
        self.jobs[1] = Job(settings.read(first))
        flags = [f"--dir={folder / 'coordinator'}", f"--address={self.address}", f"--deadline={size.deadline}"]
        assert organiser.create(self.jobs[1], first, flags) == 0
        run.start("coordinator", "coordinator")
        run.until("the coordinator answers", lambda: run.ask("status"))
        self._publish(first.parent, "-m", "swarmweave.train", "run", "train.toml", "--verbose")
        publish = (
            "import os, shutil, sys; shutil.copytree(os.environ['SWARMWEAVE_EXPORT'], sys.argv[1], dirs_exist_ok=True)"
        )
        run.start(
            *("archive", "archive", "--published-code"),
            token=run.order("invite", "--coordinator"),
            own_python=size.own_python,
            port=0,
            history_gb=0,
            export_every=size.export_every,
            evaluate=shlex.join([sys.executable, "-m", "swarmweave.train", "evaluate", str(first)]),
            publish=shlex.join([sys.executable, "-c", publish, str(folder / "published")]),
        )

    def _write_code(self, name: str, **own: float) -> Path:
        data = {"data": self.server.url, "data_sha256": shards.Data(self.server.url).index.digest()}
        shape = {"steps": 10_000, "warmup_steps": 2, "stages": 2, "microbatches": FIRST_MICROBATCHES}
        lines = (f"{key} = {value!r}\n" for key, value in ({"model": self.size.model} | data | shape | own).items())
        code = Path(shutil.copytree(self.size.requirements, self.folder / name))
        (code / "train.toml").write_text("".join(lines))
        return code / "train.toml"

    def _publish(self, code: Path, *arguments: str) -> None:
        self.run.tell(self.run.order("publish", "--by=The life script", str(code), "python", *arguments))

    def _volunteer(self, name: str, invite: str, **terms: Flag) -> Daemon:
        limits = dict.fromkeys(["up_limit_mbit", "down_limit_mbit"], self.size.link_mbit)
        flags: Json = {"name": name, "port": 0, "own_python": self.size.own_python, **limits, **terms}
        if Path(self.size.model).is_dir():
            flags["allow"] = self.size.model
        return self.run.start("volunteer", name, "--accept-code", "--no-ask-router", invite, **flags)

    def gather(self) -> None:
        run, invite = self.run, self.run.order("invite")
        run.order("pause")  # so that all begin together
        self._volunteer("ada", invite)
        self._volunteer("ben", invite)
        self._volunteer("cy", invite, monthly_gb=self.size.cap_gb)
        self.dees_invite = run.order("invite", person="dee")
        self._volunteer("dee", self.dees_invite)
        run.until("all four have seats", lambda: sum(peer["stage"] >= 0 for peer in run.ask("peers") or []) == 4)
        run.order("resume")
        run.until("all four have trained", lambda: all(map(run.steps_with, ["ada", "ben", "cy", "dee"])))

    def ban(self) -> None:
        run = self.run
        run.until("cy has reached the cap", lambda: "resting until next month" in run.log("cy"))
        run.order("revoke", "--person", "dee")
        machines = [run.daemons["dee"], self._volunteer("dee-again", self.dees_invite)]
        run.until("dee is out, and a new key is refused", lambda: all(machine.process.poll() for machine in machines))

    def change(self) -> None:
        run = self.run
        second = self._write_code("second", learning_rate=self.size.learning_rate / 2, weight_decay=0.5)
        shutil.copy(steadied.__file__, second.parent)
        self.jobs[2] = steadied.Steadied(settings.read(second))
        self._publish(second.parent, "steadied.py")
        run.until("the new code has trained", lambda: self._committed("edition", 2))
        run.tell(run.order("set", microbatches=LATER_MICROBATCHES))
        run.until("the new batch has trained", lambda: len(self._committed("microbatches", LATER_MICROBATCHES)) >= 2)

    def _committed(self, field: str, value: int) -> set[int]:
        return {r["step"] for r in self.run.receipts() if r.get(field) == value and not r.get("aborted")}

    def end(self) -> list[Json]:
        run = self.run
        run.tell(run.order("stop"))
        run.until("the volunteers have ended", lambda: all(run.daemons[n].process.poll() == 0 for n in ("ada", "ben")))
        steps, receipts = self._committed("stage", 0), run.receipts()
        (self.folder / "receipts.json").write_text(json.dumps(receipts))  # for whoever looks into a failure
        assert max(run.steps_with("cy") + run.steps_with("dee")) < min(self._committed("edition", 2))
        assert not run.steps_with("dee-again")
        run.until(f"step {max(steps)} is published", lambda: self._published().get("step") == max(steps))
        run.until("the page has its loss", lambda: run.ask("status")["learning"]["held_out"][-1]["step"] == max(steps))
        for machine in ("archive", "coordinator"):
            run.daemons[machine].stop()
        tokens = sum(r["weight"] for r in receipts if r["stage"] == 0 and r["step"] in steps)
        run.tell(f"{len(steps)} of {max(steps)} steps committed, with {tokens:,.0f} tokens")
        return receipts

    def _published(self) -> Json:
        listed = self.folder / "archive" / "exports.json"
        exports = json.loads(listed.read_text()) if listed.exists() else []
        return next((export for export in reversed(exports) if export.get("published")), {})

    def judge(self, receipts: list[Json]) -> None:
        run, job, published = self.run, self.jobs[1], self.folder / "published"
        fetched, dealt = len(self.server.spans), max(r["microbatches_before"] + r["microbatches"] for r in receipts)
        run.tell(f"{fetched} samples were fetched, for {dealt} microbatches and the evaluations")

        model, tokenizer = AutoModelForCausalLM.from_pretrained(published), AutoTokenizer.from_pretrained(published)
        written = model.generate(**tokenizer("The statement", return_tensors="pt"), max_new_tokens=12, do_sample=False)
        run.tell(f"the published model writes {tokenizer.decode(written[0])!r}")
        first = job.fetch(AutoModelForCausalLM, dtype=torch.float32)
        before, after = organiser.held_out_loss(job, first), organiser.held_out_loss(job, model)
        run.tell(f"the held-out loss has gone from {before:.4f} to {after:.4f}")
        assert after < before and abs(after - self._published()["loss"]) < 1e-4

        made = alone.replay(receipts, self.jobs, run.worked)
        apart, come = (alone.distance(made, dict(other.named_parameters())) for other in (model, first))
        run.tell(f"one process makes the same model, to {apart / come:.1e} of the way that it has come")
        assert apart < MOST_DISTANCE * come
        self._export_offline(published)

    def _export_offline(self, published: Path) -> None:
        host, port = self.address.split(":")
        with socket.create_server((host, int(port))) as in_its_place:
            daemon.run("export", "--offline", str(by_hand := self.folder / "by-hand"), dir=self.folder / "archive")
            assert not select([in_its_place], [], [], 0)[0], "export --offline has dialled the coordinator's address"
        assert not any(filecmp.cmpfiles(published, by_hand, ["model.safetensors", "config.json", "tokenizer.json"])[1:])
        self.run.tell("export --offline gives the same files, and dials nobody")
