"""`shard` on a corpus that takes long: on several cores, stopped, and in parts."""

import gzip
import json
import os
import subprocess
import sys

import numpy as np
import pytest
from transformers import AutoTokenizer

from life import tiny
from swarmweave import Error
from swarmweave.train import merging, shards, sources, text, unfinished
from swarmweave.train.documents import Reader
from swarmweave.train.tokens import Encoder


def lines(seed, count=400):
    words = np.random.default_rng(seed).integers(1000, size=(count, 20))
    records = [{"text": " ".join(map(str, row)) + "<end>" if row[0] % 50 else None} for row in words]
    return "".join(json.dumps(record) + "\n" for record in records).encode()


@pytest.fixture
def files(tmp_path, monkeypatch):
    tiny.save_tokenizer(tmp_path / "model")
    monkeypatch.setattr(shards, "SHARD_SAMPLES", 100)
    monkeypatch.setattr(text, "BATCH_CHARACTERS", 2000)
    monkeypatch.setattr(unfinished, "MOST_TIME_SHARE", 1)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0})
    (tmp_path / "a.jsonl").write_bytes(lines(0))
    (tmp_path / "b.txt").write_text("a line of prose\n" * 9000)
    (tmp_path / "c.jsonl.gz").write_bytes(gzip.compress(lines(1, 2000)))
    return [tmp_path / name for name in ("a.jsonl", "b.txt", "c.jsonl.gz")]


def shard(files, name, length=32, most_batches=None):
    """Gives all that the command would tell, and how many batches it has tokenized."""
    reader, encoder = Reader(), Encoder(AutoTokenizer.from_pretrained(files[0].parent / "model"))
    encode, batches = encoder.encode, []

    def counted(pieces):
        if len(batches) == most_batches:
            raise KeyboardInterrupt
        batches.append(pieces)
        return encode(pieces)

    encoder.encode = counted
    return (text.shard(files, reader, encoder, files[0].parent / name, length, 20), reader.tally), len(batches)


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def test_stopped_again_and_again_it_gives_the_same_bytes_and_counts(files, tmp_path):
    wanted, batches = shard(files, "whole")
    for stop in (1, 9, 9, 4, 30):
        with pytest.raises(KeyboardInterrupt):
            shard(files, "stopped", most_batches=stop)
    told, last_batches = shard(files, "stopped")
    assert told == wanted
    assert last_batches < batches - 40
    assert contents(tmp_path / "stopped") == contents(tmp_path / "whole")


def test_a_file_that_is_mended_costs_only_its_own_work(files, tmp_path):
    wanted, batches = shard(files, "whole")
    sound = files[2].read_bytes()
    files[2].write_bytes(sound[:-100])
    with pytest.raises(Error, match="cannot be unpacked"):
        shard(files, "mended")
    files[2].write_bytes(sound)
    told, last_batches = shard(files, "mended")
    assert told == wanted
    assert last_batches < batches - 10
    assert contents(tmp_path / "mended") == contents(tmp_path / "whole")


def test_it_goes_on_with_no_other_text_or_options_and_keeps_its_work(files, tmp_path):
    with pytest.raises(KeyboardInterrupt):
        shard(files, "stopped", most_batches=40)
    before = contents(tmp_path / "stopped")
    with pytest.raises(Error, match="another --length"):
        shard(files, "stopped", length=16)
    with pytest.raises(Error, match=r"a\.jsonl, which has changed or is in another place"):
        shard(files[::-1], "stopped")
    files[0].write_bytes(lines(5))
    with pytest.raises(Error, match=r"a\.jsonl, which has changed"):
        shard(files, "stopped")
    with pytest.raises(Error, match="unfinished"):
        merging.merge([tmp_path / "stopped"], tmp_path / "merged")
    assert contents(tmp_path / "stopped") == before


# On two cores, with small batches, so that it has stored some progress when it comes to the pipe.
COMMAND = """import os
from swarmweave.train import __main__, text
os.sched_getaffinity, text.BATCH_CHARACTERS = lambda _: {0, 1}, 2000
__main__.main()"""


def test_killed_on_several_cores_it_gives_the_bytes_of_one(files, tmp_path, monkeypatch):
    monkeypatch.setattr(shards, "SHARD_SAMPLES", 8192)
    shard(files, "whole", length=4)
    os.mkfifo(pipe := tmp_path / "pipe")
    flags = [f"--model={tmp_path}/model", f"--to={tmp_path}/killed", "--length=4", "--held-out=20"]
    command = [sys.executable, "-c", COMMAND, "shard", *flags, *files]
    with subprocess.Popen([*command, pipe], stdout=subprocess.PIPE) as first, pipe.open("wb"):
        first.kill()
        assert first.stdout.read() == b""  # which ends only with its workers
    assert "Going on after" in subprocess.run(command, check=True, capture_output=True, text=True).stderr
    assert contents(tmp_path / "killed") == contents(tmp_path / "whole")


def test_parts_merge_into_data_that_has_all_their_samples(files, tmp_path):
    shard(files[:1], "one"), shard(files[1:], "two"), shard(files[:1], "short", length=16)
    one, two = parts = [tmp_path / "one", tmp_path / "two"]
    merging.merge(parts, tmp_path / "merged")
    merged, *each = (shards.Data(str(folder)) for folder in (tmp_path / "merged", *parts))
    for kind in ("training", "held_out"):
        wanted = [sample.tolist() for data in each for sample in getattr(data, kind)]
        assert getattr(merged, kind).take(range(len(wanted))).tolist() == wanted
    (two / "training-00001.tokens").unlink()
    for other, cause in {one: "same shards", tmp_path / "short": "do not match", two: "missing or cut short"}.items():
        with pytest.raises(Error, match=cause):
            merging.merge([one, other], tmp_path / "refused")
    assert not (tmp_path / "refused").exists()


def test_a_stretch_of_samples_takes_one_request_for_each_shard_that_it_is_in(files, tmp_path, monkeypatch):
    shard(files[:1], "one")
    wanted = [sample.tolist() for sample in shards.Data(str(tmp_path / "one")).training]
    samples, spans, read = shards.Data(str(tmp_path / "one"), stretch=16).training, [], sources.Folder.read
    monkeypatch.setattr(sources.Folder, "read", lambda *given: spans.append(given[3]) or read(*given))
    numbers = [*np.random.default_rng(0).permutation(112).tolist(), len(wanted) - 1]
    assert [samples.take([number])[0].tolist() for number in numbers] == [wanted[number] for number in numbers]
    assert len(spans) == 112 // 16 + 1 + 1
