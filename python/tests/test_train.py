"""The ready trainer's parts. test_life.py runs it in stages."""

import contextlib
import http.server
import threading
import types
from functools import partial

import numpy as np
import pytest
import torch

import swarmweave
from life import serving, tiny
from swarmweave.peer import in_background
from swarmweave.torch.slopes import FalseGradient
from swarmweave.train import loops, settings, shards, sources
from swarmweave.train.__main__ import main
from swarmweave.train.job import Job

SETTINGS = 'model = "model"\ndata = "tokens"\nsteps = 12\nlearning_rate = 1e-2\n'


@pytest.fixture
def waits(monkeypatch):
    """Notes the waits for a server, and skips them."""
    monkeypatch.setattr(sources, "time", types.SimpleNamespace(sleep=(waits := []).append, monotonic=lambda: 0.0))
    return waits


@pytest.fixture
def folder(tmp_path, monkeypatch, waits):
    monkeypatch.setattr(shards, "SHARD_SAMPLES", 1001)
    tiny.save_model(tmp_path / "model")
    tiny.save_text(tmp_path / "text.jsonl")
    main(["shard", f"{tmp_path}/text.jsonl", f"--model={tmp_path}/model", f"--to={tmp_path}/tokens", "--length=64"])
    (tmp_path / "train.toml").write_text(SETTINGS)
    return tmp_path


@pytest.mark.parametrize(
    ("written", "refusal"),
    [
        (SETTINGS + "weight-decay = 0.1", "there is no setting 'weight-decay': did you mean weight_decay?"),
        (SETTINGS + 'rows = "8"', "rows is the text '8': give a whole number from 1 up"),
        (SETTINGS + "rows = true", "rows is True"),
        (SETTINGS + "rows = 1.5", "rows is 1.5"),
        (SETTINGS + "weight_decay = nan", "weight_decay is nan"),
        (SETTINGS + "betas = [0.9, 95]", "two numbers below 1"),
        (SETTINGS + "schedule = cosine", "is not TOML.*line 5.*schedule = cosine"),
        (SETTINGS + "steps = 3", "is not TOML"),
        (SETTINGS + "[optimizer]\nbetas = [0, 0]", "no sections"),
        (SETTINGS + "warmup_steps = 13", "only 12 steps"),
        (SETTINGS.replace('"tokens"', '["a", "b"]'), r"2 sources: .* mixture = \[\[0, 1, 1\]\]"),
        (SETTINGS + "mixture = [7, 3]", "give rows such as"),
        (SETTINGS + "mixture = [[0, 1], [5, 0]]", "give rows such as"),
        (SETTINGS + "mixture = [[0, 1], [0, 2]]", "give rows such as"),
        (SETTINGS + "tokens = 1e9", "tokens or steps, but not both"),
        (SETTINGS + "decay_steps = 2", "goes with decay_steps"),
        (SETTINGS + 'schedule = "wsd"\ndecay_steps = 9\nwarmup_steps = 4', "decay_steps is 9, but the run has only 12"),
        (SETTINGS + 'saved_config = "a"', "there is no setting"),
        (SETTINGS + 'codec = "int8"', "between stages"),
        (SETTINGS + "open_steps = 3", "a pipeline with overlap"),
        ('model = "m"\ndata = "d"', "each of: steps, learning_rate"),
    ],
)
def test_a_mistake_in_the_settings_is_named(tmp_path, written, refusal):
    (tmp_path / "train.toml").write_text(written)
    with pytest.raises(SystemExit, match=f"train.toml.*{refusal}"):
        main(["run", str(tmp_path / "train.toml")])


def test_settings_as_notepad_saves_them(tmp_path):
    (tmp_path / "a.toml").write_text(SETTINGS)
    (tmp_path / "b.toml").write_text(SETTINGS.replace("12", "1.2e1"), encoding="utf-8-sig", newline="\r\n")
    assert repr(settings.read(tmp_path / "a.toml")) == repr(settings.read(tmp_path / "b.toml"))


def test_a_beta_may_be_written_as_0(folder):
    (folder / "train.toml").write_text(SETTINGS + "betas = [0, 0.9]")
    part = Job(settings.read(folder / "train.toml")).build(0, torch.device("cpu"))
    assert part.optimizer.defaults["betas"] == (0, 0.9)


def test_the_rate_warms_up_and_decays():
    share = settings.Settings("", "", 104, 1.0, warmup_steps=4).rate_share
    assert [share(updates) for updates in (0, 3, 4, 54, 104, 999)] == pytest.approx([0.25, 1, 1, 0.55, 0.1, 0.1])


@pytest.mark.parametrize("header", [("RateLimit", '"resolvers";r=0;t=299'), ("Retry-After", "299")])
def test_a_rate_limit_is_waited_out(tmp_path, waits, header):
    (tmp_path / "file").write_text("content")

    class Limited(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            if len(waits) == 10:
                return super().do_GET()
            self.send_response(429)
            self.send_header(*header)
            self.end_headers()

    with serving.Server(partial(Limited, directory=tmp_path)) as server:
        assert (sources.at(server.url).read("file", bytes), waits) == (b"content", [300] * 10)


@pytest.mark.parametrize("proxy", ["socks5://ada:secret@127.0.0.1:1", "http://ada:secret@127.0.0.1:port"])
def test_a_proxy_that_cannot_be_used_is_named(monkeypatch, proxy):
    monkeypatch.setenv("http_proxy", proxy)
    monkeypatch.setenv("no_proxy", "")
    with pytest.raises(swarmweave.Error, match="proxy: set HTTP_PROXY") as refusal:
        sources.at("http://127.0.0.1:1/tokens")
    assert "secret" not in str(refusal.value)


def test_a_server_sends_only_the_samples_that_are_asked_for(folder):
    numbers, local = [0, 1000, 1001, 4321], shards.Data(str(folder / "tokens"))
    with serving.Server(partial(serving.Ranges, directory=folder)) as server:
        assert np.array_equal(shards.Data(f"{server.url}/tokens/").training.take(numbers), local.training.take(numbers))
        assert server.spans == [2 * 64 + 10 * 32] * 4
        with pytest.raises(swarmweave.Error, match=r"elsewhere/index\.json: the server says 404"):
            shards.Data(f"{server.url}/elsewhere")
    whole_files = partial(http.server.SimpleHTTPRequestHandler, directory=folder)
    with serving.Server(whole_files) as server, pytest.raises(swarmweave.Error, match="range requests"):
        shards.Data(f"{server.url}/tokens").training.take([0])


@pytest.mark.parametrize(
    "damage",
    [lambda b: b[:-400] + bytes([b[-400] ^ 1]) + b[-399:], lambda b: b[:-1], lambda b: b[:448] + b, lambda b: b""],
)
def test_a_damaged_shard_is_refused(folder, damage):
    shard = folder / "tokens" / "training-00001.tokens"
    shard.write_bytes(damage(shard.read_bytes()))
    with serving.Server(partial(serving.Ranges, directory=folder)) as server:
        for place in (folder, server.url):
            with pytest.raises(shards.DamagedShard, match=r"training-00001\.tokens .* is damaged: its sample 1000 "):
                shards.Data(f"{place}/tokens").training.take([0, 2001])
    with pytest.raises(SystemExit, match="is damaged"):
        main(["check", str(folder / "train.toml")])


PAGE = b"<html>The origin is away</html>"


def answer(status, body=PAGE, length=None, header=""):
    return b"HTTP/1.1 %d Odd\r\n%sContent-Length: %d\r\n\r\n%s" % (status, header.encode(), length or len(body), body)


# With each, the seconds for which it lasts. The same wrong sample for long is a damaged shard.
MISHAPS = {
    **{str(status): (answer(status), 600) for status in (200, 403, 404, 408, 500, 501, 503, 522, 530)},
    "reset": (b"", 600),
    "no HTTP": (b"\x16\x03\x01 what\r\n", 600),
    "cut off": (answer(206, length=448), 600),
    "another range": (answer(206, bytes(448), header="Content-Range: bytes 0-447/9999\r\n"), 600),
    "bad gzip": (answer(206, header="Content-Encoding: gzip\r\n"), 600),
    "a loop": (answer(302, header="Location: /tokens/again\r\n"), 600),
    "short": (answer(206), 20),
    "wrong bytes": (answer(206, bytes(448)), 20),
    "416": (answer(416), 20),
}


def test_a_trainer_outlasts_what_a_cdn_does(folder, waits):
    local = shards.Data(str(folder / "tokens"))

    class Flaky(serving.Ranges):
        def do_GET(self):
            if sum(waits) >= lasts_s:
                return super().do_GET()
            self.wfile.write(mishap)
            self.close_connection = True

    with serving.Server(partial(Flaky, directory=folder)) as server:
        for name, (mishap, seconds) in MISHAPS.items():  # noqa: B007
            waits.clear()
            lasts_s = 10
            data = shards.Data(f"{server.url}/tokens", local.index.digest())
            data.training.take([0])
            waits.clear()
            lasts_s = seconds
            assert np.array_equal(data.training.take([7]), local.training.take([7])), name
        waits.clear()
        mishap, lasts_s = answer(522), 10_000
        with pytest.raises(swarmweave.Error, match="the server says 522"):
            data.training.take([7])


def test_other_data_than_the_settings_pin_is_refused(folder):
    (folder / "train.toml").write_text(f'{SETTINGS}data_sha256 = "{"0" * 64}"')
    with pytest.raises(SystemExit, match="has other data than data_sha256 names"):
        main(["run", str(folder / "train.toml")])


def test_two_trainers_share_the_data_and_learn_one_model(folder, swarm_of, together, monkeypatch):
    (folder / "train.toml").write_text(SETTINGS + "rows = 2\nmicrobatches = 4")
    swarm, *peers = swarm_of(None, "ada", "ben", weights=folder / "model")
    jobs, read = [Job(settings.read(folder / "train.toml")) for _ in peers], []
    parts = {job: job.build(0, torch.device("cpu")) for job in jobs}  # transformers builds in only one thread
    monkeypatch.setattr(Job, "build", lambda job, *_: parts[job])
    monkeypatch.setattr(Job, "samples", lambda job, rows, take=Job.samples: read.extend(rows) or take(job, rows))
    together(loops.train, jobs, peers)

    losses = [receipt.loss for receipt in swarm.receipts() if not receipt.aborted]
    assert len(losses) == 12 and losses[-1] < losses[0] - 1
    assert len(set(read)) == len(read) >= 24
    torch.testing.assert_close(*(part.module.state_dict() for part in parts.values()), rtol=0, atol=0)


def test_a_trainer_without_stages_stops_before_it_hands_in_a_bent_gradient(folder, swarm_of, together, monkeypatch):
    class Ended(Exception):
        pass

    class Bent(Job):
        def loss(self, logits, tokens):
            return super().loss(0.1 * logits + 0.9 * logits.detach(), tokens)

    def report(receipt):
        counted.update(member.name for member in (receipt.members if receipt else ()) if member.weight)
        if counted == {"ada", "bob"}:
            are_at_work.set()
        if has_stopped.is_set():
            raise Ended

    def train(name, job):
        assert name != "cai" or are_at_work.wait(120)
        with pytest.raises(FalseGradient if name == "cai" else Ended), swarm.add_peer(name, timeout_s=120) as peer:
            loops.train(job, peer)
        has_stopped.set()

    monkeypatch.setattr(loops, "_report", report)
    monkeypatch.setattr("swarmweave.torch.examination.ASK_EVERY_S", 0.1)
    (folder / "train.toml").write_text(SETTINGS.replace("12", "100_000") + "microbatches = 4\nrows = 1")
    (swarm,), counted, are_at_work, has_stopped = swarm_of(None), set(), threading.Event(), threading.Event()
    together(train, ["ada", "bob", "cai"], [kind(settings.read(folder / "train.toml")) for kind in (Job, Job, Bent)])
    assert counted == {"ada", "bob"}


@pytest.mark.parametrize("start", [b"", b"HTTP/1.1 200 OK\r\nX: ", b"HTTP/1.1 200 OK\r\nContent-Length: 99999\r\n\r\n"])
def test_a_server_that_trickles_or_is_silent_is_given_up(monkeypatch, start):
    monkeypatch.setattr(sources, "TIMEOUT_S", 0.5)
    monkeypatch.setattr(sources, "SHORT_PATIENCE_S", 1)
    asked, over = [], threading.Event()

    class Trickle(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            with contextlib.suppress(OSError):
                self.wfile.write(start)
                while not over.wait(0.05):
                    self.wfile.write(b"x" * bool(start))

    with serving.Server(Trickle) as server:
        reading = in_background(lambda: sources.at(server.url).read("file", bytes))
        try:
            with pytest.raises(swarmweave.Error, match="cannot fetch"):
                reading.result(60)
        finally:
            over.set()
    assert len(asked) <= 2
