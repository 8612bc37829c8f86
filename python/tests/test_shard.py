"""What `swarmweave-train shard` makes of a corpus's files."""

import bz2
import csv
import gzip
import io
import json
import lzma
import os
from pathlib import Path

import numpy as np
import pyarrow
import pytest
from pyarrow import parquet
from tokenizers import Tokenizer, models, normalizers, processors
from transformers import AutoTokenizer, LlamaTokenizer, PreTrainedTokenizerFast

from life import tiny
from swarmweave.errors import Error
from swarmweave.train import documents, shards, text
from swarmweave.train.__main__ import main
from swarmweave.train.documents import Reader
from swarmweave.train.forms import Form
from swarmweave.train.tokens import Encoder, Piece

TEXTS = [f'Café {number}, "quoted";\tand\na second line.' for number in range(40)]
LINES = "".join(json.dumps({"id": number, "text": each}) + "\n" for number, each in enumerate(TEXTS)).encode()
POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"7" * 64 + b"\nsize 2147000000\n"


def table(delimiter=",", header=("id", "text")):
    csv.writer(written := io.StringIO(), delimiter=delimiter).writerows([header, *enumerate(TEXTS)])
    return written.getvalue().encode("utf-8-sig")


def as_parquet(**columns):
    parquet.write_table(pyarrow.table(columns), written := io.BytesIO(), row_group_size=7, write_page_checksum=True)
    return written.getvalue()


def streams(pack, between=b""):
    return between.join(pack(LINES[start : start + 500]) for start in range(0, len(LINES), 500)) + between


def flipped(content, place):
    return content[:place] + bytes([content[place] ^ 4]) + content[place + 1 :]


def shard(files, tokenizer, to, length, held_out):
    return text.shard(files, Reader(), Encoder(tokenizer), to, length, held_out)[0]


@pytest.fixture
def packed(tmp_path):
    """Shards one file by the command, and gives the text of its samples."""
    tiny.save_tokenizer(tmp_path / "model")

    def pack(name, content, *flags):
        (tmp_path / name).write_bytes(content)
        usual = [f"--model={tmp_path}/model", f"--to={tmp_path}/tokens", "--length=2", "--held-out=0"]
        main(["shard", str(tmp_path / name), *usual, *flags])
        tokens = np.concatenate(list(shards.Data(str(tmp_path / "tokens")).training)).tolist()
        return [AutoTokenizer.from_pretrained(tmp_path / "model").decode(each) for each in split_at_ends(tokens)]

    return pack


def split_at_ends(tokens):
    found = [[]]
    for token in tokens:
        found += [[]] if token == 0 else [[*found.pop(), token]]
    return [each for each in found if each]


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(shards, "SHARD_SAMPLES", 1001)
    tiny.save_tokenizer(tmp_path / "model")
    tiny.save_text(tmp_path / "text.jsonl")
    main(["shard", f"{tmp_path}/text.jsonl", f"--model={tmp_path}/model", f"--to={tmp_path}/tokens", "--length=64"])
    return tmp_path


FORMS = {
    "long.jsonl.zst": [b"\x28\xb5\x2f\xfd\x00\xa8" + (len(LINES) << 3 | 1).to_bytes(3, "little") + LINES],
    "a.jsonl.gz": [gzip.compress(LINES)],
    "a.json.bz2": [bz2.compress(LINES)],
    "a.ndjson.XZ": [lzma.compress(LINES)],
    "a.jsonl.zst": [pyarrow.compress(LINES[:99], "zstd", True) + pyarrow.compress(LINES[99:], "zstd", True)],
    "padded.jsonl.xz": [streams(lzma.compress, bytes(100_000))],
    "parallel.jsonl.bz2": [streams(bz2.compress)],
    "joined.jsonl": [LINES.replace(b"{", "\ufeff{".encode())],
    "joined.csv": [table(header=("id", "text")) + "\ufeffid,text\r\n".encode()],
    "capitals.csv": [table(header=("ID", "Text"))],
    "commas.csv": [table(";", ("rank, year, month", "text"))],
    "hive.parquet": [as_parquet(text=[each.encode() for each in TEXTS])],
    "category.parquet": [as_parquet(text=pyarrow.array(TEXTS).dictionary_encode())],
    "a.data": [LINES],
    "a.jsonl": [LINES.replace(b'"text"', b'"content"'), "--column=content"],
    "a.csv": [table()],
    "excel.csv": [table(";") + b";\r\n"],
    "pipes.csv": [table("|")],
    "a.tsv.gz": [gzip.compress(table("\t"))],
    "table.txt": [table(header=("id", "body")), "--format=csv", "--column=body"],
    "a.parquet": [as_parquet(id=range(40), text=TEXTS)],
}


@pytest.mark.parametrize("name", FORMS)
def test_every_form_gives_the_same_documents(packed, monkeypatch, name):
    monkeypatch.setattr(documents, "READ_CHARACTERS", 25)
    assert packed(name, *FORMS[name]) == TEXTS


# A last token that fills no sample is dropped, so each text is followed by this one.
LAST = "The end."
NINE = "2\tNo.\n" * 9
TABLES = {
    "open.tsv": (f'1\t"Come in\n{NINE}3\tShut it."\n', ['"Come in', *["No."] * 9, 'Shut it."']),
    "gap.tsv": (f'1\t"Come in\n\n{NINE}3\tShut it."\n', ['"Come in', *["No."] * 9, 'Shut it."']),
    "unclosed.tsv": ('1\t"Come in\n2\tNo.\n', ['"Come in', "No."]),
    "speech.tsv": ('1\t"Stop," she said.\n2\t"Why?"\n', ['"Stop," she said.', '"Why?"']),
    "inches.tsv": ('1\tA 27" screen\n2\t"Why?"\n', ['A 27" screen', '"Why?"']),
    "tabs.csv": ('1\t"Stop," she said.\n', ['"Stop," she said.']),
    "pandas.tsv": ('1\t"""Stop,"" she said."\n2\t"Why?"\n', ['"Stop," she said.', "Why?"]),
    "code.tsv": ('1\t"def f():\n\treturn 1"\n', ["def f():\n\treturn 1"]),
    "other-cell.tsv": ('"1"\tone\n2\t"two\n\nlines"\n', ["one", "two\n\nlines"]),
    "told.tsv": ('1\t"Why?"\n', ['"Why?"'], "--no-quoting"),
    "told-so.tsv": ('1\t"Why?"\n', ["Why?"], "--quoting"),
}


@pytest.mark.parametrize("name", TABLES)
def test_a_tsv_has_quoting_only_if_it_shows_that(packed, name):
    rows, texts, *flags = TABLES[name]
    assert packed(name, f"id\ttext\n{rows}9\t{LAST}\n".encode(), *flags) == [*texts, LAST]


CELLS = {
    "typed.csv": ('id, text\n1, "Well, one."\n2, two\n', ["Well, one.", "two"]),
    "aligned.csv": ("text  , id\none   , 1\nthree , 2\n", ["one", "three"]),
    "indented.csv": ('id,text\n1,  one\n2," ""two"" "\n', ["  one", ' "two" ']),
    "returns.csv": ('id,text\r\n1,"10%\r20%\r\ndone"\r\n', ["10%\r20%\r\ndone"]),
    "name.csv": ('"Name, in full",text\n1,  one\n', ["  one"]),
    "mac.csv": ("id,text\r1,one\r2,two\r", ["one", "two"]),
}


@pytest.mark.parametrize("name", CELLS)
def test_a_cell_keeps_its_own_spaces_and_line_ends(packed, name):
    assert packed(name, CELLS[name][0].encode()) == CELLS[name][1]


STRAY = {
    "latin.csv": table() + b"41,caf\xe9\n",
    "zero.csv": table() + b"41,a\0\n",
    "latin.parquet": as_parquet(text=pyarrow.array([*map(str.encode, TEXTS), b"caf\xe9"]).view(pyarrow.string())),
}


@pytest.mark.parametrize("name", STRAY)
def test_a_stray_byte_spoils_only_its_row(packed, capsys, name):
    assert packed(name, STRAY[name]) == TEXTS
    assert "Skipped 1 bad records. The first: row 4" in capsys.readouterr().out


def test_a_pipe_is_prose_only_on_request():
    def read(reader):
        out, into = os.pipe()
        os.write(into, b"@book{a}\n")
        os.close(into)
        with os.fdopen(out):
            return ["".join(document) for document in reader.read(Path(f"/dev/fd/{out}"))]

    with pytest.raises(Error, match="--format text"):
        read(Reader())
    assert read(Reader(Form.TEXT)) == ["@book{a}\n"]


def test_a_parquet_files_memory_is_level(tmp_path):
    def most_held(rows):
        parquet.write_table(
            pyarrow.table({"text": [os.urandom(5000).hex() for _ in range(rows)]}),
            path := tmp_path / "a.parquet",
            write_batch_size=8,
        )
        before = pyarrow.total_allocated_bytes()
        return max(pyarrow.total_allocated_bytes() - before for _ in Reader().read(path))

    assert most_held(5000) < 1.5 * most_held(500)


PROSE = {
    "page.md": "---\ntitle: A page\nlang: en\n---\n# A page\n",
    "commas.txt": "Well, then.\n" * 30,
    "indented.py": "\tpass\n" * 30,
    "README": "[![badge](a.svg)](b)\n<p>A start.</p>\n",
    "dialogue.md": '"Who is there?"\n"Me," she said.\n\n',
    "notes.2027.01": "[1] A footnote.\n",
}


@pytest.mark.parametrize("name", PROSE)
def test_prose_is_one_document(packed, name):
    assert packed(name, PROSE[name].encode()) == [PROSE[name]]


def test_anything_is_prose_on_request(packed):
    assert packed("a.csv", b"a,b\n" * 30, "--format=text") == ["a,b\n" * 30]


REFUSED = {
    "latin.txt": (b"word\n" * 20_000 + b"caf\xe9", "not text in UTF-8 at line 20,001"),
    "latin.csv": (b"id,text\n" + b"1,tea\n" * 30 + b"2,caf\xe9\n" * 3, "not text in UTF-8.* row 32 "),
    "wide.csv": (table().decode().encode("utf-16"), "not text in UTF-8"),
    "second.jsonl.xz": (lzma.compress(LINES) + flipped(lzma.compress(LINES), 2), "cannot be unpacked"),
    "second.jsonl.bz2": (bz2.compress(LINES) + flipped(bz2.compress(LINES), 60), "cannot be unpacked"),
    "cut.jsonl.xz": (lzma.compress(LINES) + lzma.compress(LINES)[:3], "cannot be unpacked"),
    "empty.jsonl.gz": (b"", "cannot be unpacked"),
    "flipped.parquet": (as_parquet(text=TEXTS).replace(b"second", b"secund", 1), "checksum"),
    "either.tsv": (b'id\ttext\n1\t"Why?"\n', "--no-quoting .* or --quoting"),
    "steps.tsv": (b'id\ttext\n1\t"Steps:\n1.\tMix"\n', "--no-quoting .* or --quoting"),
    "belied.tsv": (b'id\ttext\n1\t27"\n2\t"A ""b"" c"\n', "--no-quoting .* or --quoting"),
    "spaces.csv": (b'id,text\n1, "one"\n', "a space before it"),
    "swapped.csv": (b"id,text\n1,one\ntext,id\ntwo,2\n", "another order"),
    "twice.csv": (b"text,text\na,b\n", "two columns"),
    "rows.txt": (b"- id: 1\n  text: one\n- id: 2\n  text: two\n", "YAML"),
    "documents.txt": (b"---\ntext: one\n---\ntext: two\n", "YAML"),
    "notepad.txt": ("word ".encode("utf-16") * 99, "not text in UTF-8"),
    "wide.txt": ("word ".encode("utf-16-le") * 99, "not text in UTF-8"),
    "packed.jsonl": (gzip.compress(LINES), "nor named as one of .*gz"),
    "empty.txt": (b"", "fewer than 2 tokens"),
    "cut.txt.gz": (gzip.compress(b"word " * 99, mtime=0)[:-9], "cannot be unpacked"),
    "cut.jsonl.zst": (pyarrow.compress(LINES, "zstd", True)[:-9], "cannot be unpacked"),
    "cut.parquet": (as_parquet(text=TEXTS)[:-9], "not a whole Parquet file"),
    "pointer.parquet": (POINTER, "git lfs pull"),
    "pointer.txt": (POINTER, "git lfs pull"),
    "pointer.jsonl.gz": (POINTER, "git lfs pull"),
    "packed-pointer.txt.gz": (gzip.compress(POINTER), "git lfs pull"),
    "long-rows.txt": (b"id,text\n" + (b'7,"' + b"word " * 20_000 + b'"\n') * 3, "a table"),
    "pipes": (table("|"), "a table"),
    "xab": (LINES[9:], "--format jsonl"),
    "saved.txt": (b"<!-- saved from a browser -->\n<html>", "HTML"),
    "pretty": (2 * json.dumps({"text": "one"}, indent=2).encode(), "jq -c"),
    "array.txt": (json.dumps([{"text": each} for each in TEXTS]).encode(), "jq -c"),
    "strings": ("".join(json.dumps(each) + "\n" for each in TEXTS).encode(), "not objects"),
    "printed.txt": (b"{'text': 'one'}\n" * 9, "JSON"),
    "piped": (table(), "a table"),
    "headless.txt": (b'"3","A title","Its story."\n' * 9, "a table"),
    "crawl": (b"WARC/1.0\r\nWARC-Type: conversion\r\n", "web archive"),
    "wiki.bz2": (bz2.compress(b'<mediawiki xml:lang="en">'), "XML"),
    "missing.jsonl": (b"<!DOCTYPE html><title>404</title>", "HTML"),
    "rows.yaml": (b"- text: one\n- text: two\n", "YAML"),
    "a.bib": (b"@book{a}\n", "no kind that `shard` knows"),
    "other.jsonl": (LINES.replace(b'"text"', b'"body"'), r"line 1 of .* only \['id', 'body'\].*--column"),
    "other.csv": (table(header=("id", "body")), "--column"),
    "other.parquet": (as_parquet(body=TEXTS), "--column"),
    "chats.parquet": (as_parquet(text=[["a", "b"]] * 9), "no text"),
    "open.csv": (b'id,text\n1,"one\n2,two\n', "quotation mark"),
}


@pytest.mark.parametrize("name", REFUSED)
def test_what_is_no_prose_is_refused_and_leaves_no_shards(packed, tmp_path, name):
    content, refusal = REFUSED[name]
    with pytest.raises(SystemExit, match=refusal):
        packed(name, content)
    assert {path.name for path in tmp_path.iterdir()} == {"model", name}


def test_bad_records_are_skipped_and_counted(packed, capsys):
    bad = b'{"text": null}\n{"text": "\\ud83d"}\n{"id": 1}\n[]\n{"text": "caf\xe9"}\n\0\0\n{"text": "cut sh'
    assert packed("a.jsonl", LINES + bad) == TEXTS
    assert "Read 40 documents.\nSkipped 7 bad records. The first: line 41 of" in capsys.readouterr().out


@pytest.mark.parametrize("name", ["a.txt", "a.jsonl"])
def test_text_that_spells_a_special_token_stays_text(packed, capsys, monkeypatch, name):
    monkeypatch.setattr(documents, "READ_CHARACTERS", 300)
    document = "Sold at the<end>. " * 200
    assert packed(name, (document if name == "a.txt" else json.dumps({"text": document})).encode()) == [document]
    assert "special token 200 times, most often '<end>'" in capsys.readouterr().out


def test_a_corpus_may_mean_its_special_tokens(packed, monkeypatch):
    monkeypatch.setattr(documents, "READ_CHARACTERS", 300)
    assert packed("a.txt", b"One story<end>" * 200, "--special-tokens") == ["One story"] * 200


@pytest.mark.parametrize("document", ["a</s>a", "a\uff1c/s\uff1ea"], ids=["plain", "full width"])
def test_a_unigram_model_finds_no_special_token_in_text(document):
    words = [("<unk>", 0), ("</s>", 0), *((letter, -3) for letter in "</s>a")]
    (unigram := Tokenizer(models.Unigram(words, 0))).normalizer = normalizers.NFKC()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=unigram, eos_token="</s>")
    encoded = Encoder(tokenizer).encode([Piece("", document, True)])
    assert np.frombuffer(encoded.tokens, "<u2").tolist() == [6, 2, 3, 4, 5, 6, 1]


def test_shards_have_each_sample_of_the_text_once(folder, monkeypatch):
    monkeypatch.setattr(documents, "READ_CHARACTERS", 100)
    tokenizer = AutoTokenizer.from_pretrained(folder / "model")
    texts = ["".join(f"línea {number}\n" for number in range(800)), "second", "third " * 9]
    (folder / "a.txt").write_text(texts[0], encoding="utf-8-sig", newline="\r\n")
    records = "\n\n".join(json.dumps({"text": document}) for document in texts[1:])
    (folder / "b.jsonl.gz").write_bytes(gzip.compress(records.encode()))
    shard([folder / "a.txt", folder / "b.jsonl.gz"], tokenizer, folder / "few", 4, 20)

    data = shards.Data(str(folder / "few"))
    found = np.concatenate([part.take(range(len(part))) for part in (data.training, data.held_out)])
    tokens = tokenizer("".join(f"{document}<end>" for document in texts))["input_ids"]
    assert sorted(found.tolist()) == sorted(tokens[at : at + 4] for at in range(0, len(tokens) - 3, 4))
    assert (len(data.held_out), len(data.index.training)) == (20, 3)


def with_a_space_in_front(folder):
    words = ["<unk>", "<s>", "</s>", "\u2581", "\n", *"ab.", "\u2581a", "a\n"]
    return LlamaTokenizer(vocab={word: n for n, word in enumerate(words)}, merges=[("a", "\n"), ("\u2581", "a")])


def with_runs_of_spaces(folder):
    return AutoTokenizer.from_pretrained(folder / "model").train_new_from_iterator(
        [(folder / "a.txt").read_text()], 400
    )


def with_a_long_prefix(folder):
    tokenizer = AutoTokenizer.from_pretrained(folder / "model")
    tokenizer.backend_tokenizer.post_processor = processors.TemplateProcessing("x y $A", None, [("x", 7), ("y", 8)])
    return tokenizer


@pytest.mark.parametrize("make", [with_a_space_in_front, with_runs_of_spaces, with_a_long_prefix])
def test_a_long_document_has_the_tokens_of_the_whole(folder, monkeypatch, make):
    monkeypatch.setattr(documents, "READ_CHARACTERS", 300)
    (folder / "a.txt").write_text(document := "".join(np.random.default_rng(0).choice([*"aab. \n\n"], 20_000)))
    shard([folder / "a.txt"], tokenizer := make(folder), folder / "long", 50, 0)
    found = np.concatenate(list(shards.Data(str(folder / "long")).training)).tolist()
    wanted = [*tokenizer(document)["input_ids"], tokenizer.eos_token_id]
    assert found == wanted[: len(wanted) // 50 * 50]


def test_json_lines_are_known_under_any_name(folder):
    renamed = (folder / "text.jsonl").rename(folder / "text.jsonl.00")
    index = shard([renamed], AutoTokenizer.from_pretrained(folder / "model"), folder / "again", 64, 256)
    assert index == shards.Data(str(folder / "tokens")).index


def test_shards_go_into_a_linked_volume(folder):
    (folder / "volume/lost+found").mkdir(parents=True)
    (folder / "link").symlink_to("volume")
    main(["shard", f"{folder}/text.jsonl", f"--model={folder}/model", f"--to={folder}/link", "--length=64"])
    found, wanted = ({path.name for path in (folder / name).iterdir()} for name in ("volume", "tokens"))
    assert found == wanted | {"lost+found"}
