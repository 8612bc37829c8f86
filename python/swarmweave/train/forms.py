"""Tells which form a file of a corpus has. Nothing passes for prose unless both its name and its start allow that."""

import csv
import enum
import io
import itertools
import json
import re
from pathlib import PurePath

from ..errors import Error


class Form(enum.StrEnum):
    TEXT = "text"  # the file is one document
    JSONL = "jsonl"
    CSV = "csv"
    TSV = "tsv"
    PARQUET = "parquet"


_PROSE = "txt text raw md markdown mdx rst adoc org tex"
_SOURCE_CODE = "c cc cpp cs go h hpp hs java jl js kt lean lua php py r rb rs scala sh swift ts"
_BY_SUFFIX = dict.fromkeys(f"{_PROSE} {_SOURCE_CODE}".split(), Form.TEXT) | {
    "jsonl": Form.JSONL,
    "ndjson": Form.JSONL,
    "json": Form.JSONL,
    "csv": Form.CSV,
    "tsv": Form.TSV,
    "parquet": Form.PARQUET,
}

POINTER_BYTES = 64
_POINTERS = {
    b"version https://git-lfs.": "`git lfs pull`",
    b"/annex/objects/": "`git annex get`",
    b"outs:\n- ": "`dvc pull`",
}

_CONVERT = 'convert it to a JSON object on each line, like {"text": "A document."}'
_STRUCTURED = {
    r"""\{\s*['"]|\[\s*([{"]|\[\s*["\d])""": "JSON, but has no object on each line: pass it through `jq -c`, "
    "or `jq -c '.[]'` if it is an array",
    r"WARC/\d": f"a web archive: {_CONVERT}",
    r"(?is)(?><!--.*?-->\s*)*<(\?xml|!doctype|html|mediawiki|doc|error)\b": f"HTML or XML: {_CONVERT}",
    r"\{\\rtf|%PDF-|%!PS": "a typeset document: save it as plain text",
}
DELIMITERS = ",;\t|"
# Bare names make a table, however few or long its rows are.
_HEADER = re.compile(rf'("?\w*"?[{DELIMITERS}])*"?[^\W\d]\w*"?[{DELIMITERS}]"?[^\W\d]\w*"?\r?\n', re.ASCII)
_YAML_LINE = re.compile(r"(---|\.\.\.|%YAML|#|\s|$|(- )?[a-z_]\w*:(\s|$))")
_YAML_KEY = re.compile(r"(?:\s*- )?([a-z_]\w*):(?:\s|$)")
_TABLE_ROWS = range(3, 21)  # so many rows of one width make a table


def refuse_pointer(path: PurePath, start: bytes) -> None:
    for mark, command in _POINTERS.items():
        if start.startswith(mark):
            raise Error(f"{path} only points to its data: fetch that with {command}")


def by_name(name: str, is_pipe: bool) -> Form | None:
    """Gives None for a suffix that it does not know. A part such as `data.00` may be text, and a pipe anything."""
    suffixes = [suffix[1:] for suffix in PurePath(name.lower()).suffixes if suffix[1:].isalpha()]
    if suffixes:
        return _BY_SUFFIX.get(suffixes[-1])
    return None if is_pipe else Form.TEXT


def by_start(path: PurePath, named: Form | None, start: str) -> Form:
    """Settles a file whose name leaves doubt. `start` has its first line whole, if that begins like JSON."""
    start = start.lstrip()
    refuse_pointer(path, start[:POINTER_BYTES].encode(errors="replace"))
    if _is_json(start.partition("\n")[0], dict):
        return Form.JSONL
    found = next((what for pattern, what in _STRUCTURED.items() if re.match(pattern, start)), None)
    if found is None and named is Form.JSONL:
        return named
    if found is None and _has_json_lines(start):
        found = f"JSON, but its lines are not objects: {_CONVERT}"
    if found is None and _has_objects_further_on(start):
        found = "JSON after its first lines: give --format jsonl, which skips those"
    if found is None and (_HEADER.match(start) or any(_is_table(start, delimiter) for delimiter in DELIMITERS)):
        found = "a table: give --format csv or tsv"
    if found is None and _is_yaml(start):
        found = f"YAML: {_CONVERT}"
    if found is None and named is None:
        found = f"of no kind that `shard` knows: {_CONVERT}, or name its --format"
    if found is not None:
        raise Error(f"{path} is {found}. To train on it as it is, give --format text")
    return Form.TEXT


def _is_json(line: str, kind: type | tuple[type, ...]) -> bool:
    try:
        return isinstance(json.loads(line), kind)
    except (ValueError, RecursionError):
        return False


def _has_json_lines(start: str) -> bool:
    lines = start.split("\n", _TABLE_ROWS.stop)[:-1]
    return bool(lines) and all(_is_json(line, (str, list)) for line in lines)


def _has_objects_further_on(start: str) -> bool:
    """A file may begin with a comment, or amid a line, as after `split -b`."""
    lines = start.split("\n", _TABLE_ROWS.stop)[1:-1]
    return 2 * sum(_is_json(line, dict) for line in lines) > len(lines)


def _is_yaml(start: str) -> bool:
    """Records repeat their keys, which a page's front matter does not."""
    lines = start.split("\n")[:-1]
    keys = [found[1] for found in map(_YAML_KEY.match, lines) if found]
    return len(set(keys)) < len(keys) and all(map(_YAML_LINE.match, lines))


def _is_table(start: str, delimiter: str) -> bool:
    try:
        rows = list(
            itertools.islice(filter(None, csv.reader(io.StringIO(start), delimiter=delimiter)), _TABLE_ROWS.stop)
        )
    except csv.Error:
        return False
    rows = rows[:-1]  # which `start` may have cut short
    if len(rows) not in _TABLE_ROWS or len({len(row) for row in rows}) > 1 or len(rows[0]) < 2:
        return False
    is_indented, is_punctuated = not any(row[0] for row in rows), any(cell.startswith(" ") for cell in rows[0])
    return not is_indented and not is_punctuated
