"""Reads the documents of a corpus's files, and counts the records that have none.

Trainers import this too, among the packages that their run's code has pinned. An earlier release's pins lack pyarrow
and zstd, so those are imported where they are used.
"""

import bz2
import contextlib
import csv
import functools
import gzip
import importlib
import io
import itertools
import json
import lzma
import os
import sys
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any

from ..errors import Error
from . import forms
from .forms import Form

READ_CHARACTERS = 1 << 16
ROWS_AT_ONCE, READ_BYTES = 1024, 1 << 20
ZSTD_WINDOW_BITS = 31  # as of `zstd --long=31`, which some large corpora use. Only such a file takes that memory.
FIELD_CHARACTERS = (1 << 31) - 1  # csv refuses long fields otherwise
# A file in which over half of the records are bad is not what it was taken for. That is judged from so many on.
FAIR_SAMPLE = 1000

# A record's text, or a file's text in the portions in which it is read.
Document = str | Iterator[str]


def _zstd() -> Any:
    return importlib.import_module("compression.zstd" if sys.version_info >= (3, 14) else "backports.zstd")


def _open_zstd(*arguments: Any) -> Any:
    return _zstd().open(*arguments, options={_zstd().DecompressionParameter.window_log_max: ZSTD_WINDOW_BITS})


_UNPACKERS: dict[str, Callable[..., Any]] = {
    ".gz": gzip.open,
    ".bz2": bz2.open,
    ".xz": lzma.open,
    ".zst": _open_zstd,
    ".zstd": _open_zstd,
}


@dataclass
class Tally:
    documents: int = 0
    skipped: int = 0
    first_skipped: str = ""


def refuse_missing(paths: Sequence[Path]) -> None:
    if missing := [str(path) for path in paths if not path.exists() or path.is_dir()]:
        raise Error(f"there is no file {', '.join(missing)}: name each file of text")


@dataclass
class Reader:
    form: Form | None = None  # of all files, whatever they are named
    column: str = "text"
    tally: Tally = field(default_factory=Tally, init=False)
    _stored: IO[bytes] | None = field(default=None, init=False)

    def share_read(self) -> float:
        """Is that of the open file, or 0 if it is not known."""
        if self._stored is None or self._stored.closed or not self._stored.seekable():
            return 0
        return self._stored.tell() / max(1, os.fstat(self._stored.fileno()).st_size)

    def read(self, path: Path) -> Iterator[Document]:
        """Each document must be used up before the next is asked for."""
        with path.open("rb") as stored:
            self._stored = stored
            forms.refuse_pointer(path, stored.peek(forms.POINTER_BYTES))
            unpack = _UNPACKERS.get(path.suffix.lower())
            named = self.form or forms.by_name(path.stem if unpack else path.name)
            if named is Form.PARQUET:
                yield from self._texts(path, "row", self._parquet_rows(path, stored))
            else:
                yield from self._read_text(path, named, unpack(stored) if unpack else stored)

    def _read_text(self, path: Path, named: Form | None, file: IO[bytes]) -> Iterator[Document]:
        """A stray byte spoils only its own line of JSON. In any other form it could hide where a document ends."""
        text, checked = io.TextIOWrapper(file, "utf-8-sig", "surrogateescape"), functools.partial(_checked, path)
        portions, rest = _unpacked(path, lambda: text.read(READ_CHARACTERS)), _unpacked(path, text.readline)
        start = next(portions, "")
        start = start + next(rest, "") if start.lstrip().startswith("{") else checked(start)
        form = self.form or forms.by_start(path, named, start)
        if form is Form.TEXT:
            self.tally.documents += bool(start)
            yield map(checked, itertools.chain([start], portions))
            return
        lines = itertools.chain(io.StringIO(start + next(rest, "")), rest)
        if form is Form.JSONL:
            yield from self._texts(path, "line", self._json_rows(lines))
        else:
            delimiters = "\t" if form is Form.TSV else forms.DELIMITERS
            yield from self._texts(path, "row", self._table_rows(path, map(checked, lines), delimiters))

    def _texts(self, path: Path, unit: str, rows: Iterable[tuple[int, object]]) -> Iterator[str]:
        seen, bad, first_bad = 0, 0, ""
        for seen, (number, value) in enumerate(rows, 1):
            if flaw := self._flaw(value):
                bad, first_bad = bad + 1, first_bad or f"{unit} {number} of {path} {flaw}"
            elif isinstance(value, str) and value:
                self.tally.documents += 1
                yield value
            if seen == FAIR_SAMPLE and 2 * bad >= seen:
                break
        if bad and 2 * bad >= seen:
            raise Error(f"{first_bad}, and {bad:,} of its first {seen:,} records are bad. --column names the text")
        self.tally.skipped += bad
        self.tally.first_skipped = self.tally.first_skipped or first_bad

    def _flaw(self, value: object) -> str:
        if isinstance(value, _Flaw):
            return value.why
        if not isinstance(value, str):
            return f"has {value!r:.40} for its {self.column!r}, which is no text"
        try:
            value.encode()
        except UnicodeEncodeError:
            return "has a byte that is not UTF-8, or half of a surrogate pair"
        return ""

    def _json_rows(self, lines: Iterable[str]) -> Iterator[tuple[int, object]]:
        for number, line in enumerate(lines, 1):
            if not line.strip():
                continue
            try:
                record = json.loads(line)
            except (ValueError, RecursionError):
                record = None
            if not isinstance(record, dict):
                yield number, _Flaw(f'is not like {{"{self.column}": "A document."}}')
            elif self.column not in record:
                yield number, _Flaw(self._lacks_column(record))
            else:
                yield number, record[self.column]

    def _table_rows(self, path: Path, lines: Iterator[str], delimiters: str) -> Iterator[tuple[int, object]]:
        csv.field_size_limit(FIELD_CHARACTERS)
        header = next(filter(str.strip, lines), "")
        delimiter = max(delimiters, key=header.count)
        columns = [name.strip() for name in next(csv.reader([header], delimiter=delimiter))]
        if self.column not in columns:
            raise Error(f"the header of {path} {self._lacks_column(columns)}. --column names the text")
        place = columns.index(self.column)
        try:  # strictly, as a stray quote would otherwise swallow the rows after it
            for number, row in enumerate(csv.reader(lines, delimiter=delimiter, strict=True), 2):
                if any(map(str.strip, row)):
                    is_whole = len(row) == len(columns)
                    yield number, row[place] if is_whole else _Flaw(f"has {len(row)} cells, not {len(columns)}")
        except csv.Error as error:
            raise Error(f"{path} has a quotation mark that is not closed or doubled: {error}") from error

    def _parquet_rows(self, path: Path, file: IO[bytes]) -> Iterator[tuple[int, object]]:
        from pyarrow import ArrowException, parquet

        try:
            # By default it keeps all that it has read, and takes a row group's column whole.
            table = parquet.ParquetFile(file, pre_buffer=False, buffer_size=READ_BYTES)
            if self.column not in table.schema_arrow.names:
                raise Error(f"{path} {self._lacks_column(table.schema_arrow.names)}. --column names the text")
            batches = table.iter_batches(ROWS_AT_ONCE, columns=[self.column], use_threads=False)
            yield from enumerate(itertools.chain.from_iterable(batch.column(0).to_pylist() for batch in batches), 1)
        except (ArrowException, OSError, UnicodeDecodeError) as error:
            raise Error(f"{path} is not a whole Parquet file: {error}") from error

    def _lacks_column(self, columns: Iterable[str]) -> str:
        return f"has no {self.column!r}, only {list(columns)!r:.200}"


@dataclass(frozen=True)
class _Flaw:
    why: str


def _checked(path: Path, text: str) -> str:
    with contextlib.suppress(UnicodeEncodeError):
        if b"\0" not in text.encode():
            return text
    kinds = ", ".join([".parquet", *_UNPACKERS])
    raise Error(f"{path} is not text in UTF-8, nor named as one of {kinds}: save, unpack or name it so")


def _unpacked(path: Path, read: Callable[[], str]) -> Iterator[str]:
    """Gives what `read` does, until the file ends."""
    try:
        yield from iter(read, "")
    except (OSError, EOFError, zlib.error, lzma.LZMAError, _zstd().ZstdError) as error:
        raise Error(f"{path} cannot be unpacked or read: {error}") from error
