"""Reads the documents of a corpus's files, and counts the records that have none.

Trainers import this too, among the packages that their run's code has pinned. An earlier release's pins lack pyarrow,
so that is imported where it is used.
"""

import io
import itertools
import json
import os
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any

from ..errors import Error
from . import forms, unpacking
from .forms import Form
from .tables import BYTE_ORDER_MARK, TAB, Flaw, Table, lacks

READ_CHARACTERS = 1 << 16
ROWS_AT_ONCE, READ_BYTES = 32, 1 << 20  # each row may be a book
# A file in which over half of the records are bad is not what it was taken for. That is judged from so many on.
FAIR_SAMPLE = 1000

# A record's text, or a file's text in the portions in which it is read.
Document = str | Iterator[str]

_UNDECODED = Flaw("has a byte that is not UTF-8, or half of a surrogate pair")
_NO_TEXT = re.compile("[\0\ud800-\udfff]")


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
    quoting: bool | None = None  # of all tables, whatever they show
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
            unpack = unpacking.OPENERS.get(path.suffix.lower())
            if unpack and not stored.peek(1):
                raise Error(f"{path} cannot be unpacked: it is empty")
            named = self.form or forms.by_name(path.stem if unpack else path.name, is_pipe=not path.is_file())
            if named is Form.PARQUET:
                yield from self._texts(path, "row", self._parquet_rows(path, stored))
            elif named in (Form.CSV, Form.TSV):
                yield from self._texts(path, "row", self._table_rows(path, named, unpack(stored) if unpack else stored))
            else:
                yield from self._read_text(path, named, unpack(stored) if unpack else stored)

    def _read_text(self, path: Path, named: Form | None, file: IO[bytes]) -> Iterator[Document]:
        text = io.TextIOWrapper(file, "utf-8-sig", "surrogateescape")
        portions, rest = _unpacked(path, lambda: text.read(READ_CHARACTERS)), _unpacked(path, text.readline)
        start = next(portions, "")
        start = start + next(rest, "") if start.lstrip().startswith("{") else next(_checked(path, [start]))
        if (self.form or forms.by_start(path, named, start)) is Form.TEXT:
            self.tally.documents += bool(start)
            yield _checked(path, itertools.chain([start], portions))
        else:
            lines = itertools.chain(io.StringIO(start + next(rest, "")), rest)
            yield from self._texts(path, "line", self._json_rows(lines))

    def _texts(self, path: Path, unit: str, rows: Iterable[tuple[int, object]]) -> Iterator[str]:
        seen, bad, first_bad = 0, 0, ""
        undecoded, beyond_ascii = 0, 0
        for seen, (number, value) in enumerate(rows, 1):
            if flaw := self._flaw(value):
                bad, first_bad = bad + 1, first_bad or f"{unit} {number} of {path} {flaw.why}"
                undecoded += flaw is _UNDECODED
            elif isinstance(value, str) and value:
                self.tally.documents += 1
                beyond_ascii += not value.isascii()
                yield value
            if seen == FAIR_SAMPLE and 2 * bad >= seen:
                break
        if undecoded > max(1, beyond_ascii, seen // 100):  # that is no damage, but another encoding
            raise Error(f"{path} is not text in UTF-8: save it so. {undecoded:,} of its records are not; {first_bad}")
        if bad and 2 * bad >= seen:
            raise Error(f"{first_bad}, and {bad:,} of its first {seen:,} records are bad. --column names the text")
        self.tally.skipped += bad
        self.tally.first_skipped = self.tally.first_skipped or first_bad

    def _flaw(self, value: object) -> Flaw | None:
        if isinstance(value, Flaw):
            return value
        if not isinstance(value, str):
            return Flaw(f"has {value!r:.40} for its {self.column!r}, which is no text")
        try:
            value.encode()
        except UnicodeEncodeError:
            return _UNDECODED
        return None

    def _json_rows(self, lines: Iterable[str]) -> Iterator[tuple[int, object]]:
        for number, line in enumerate(lines, 1):
            if not line.strip():
                continue
            try:
                record = json.loads(line.removeprefix(BYTE_ORDER_MARK))  # as after `cat`
            except (ValueError, RecursionError):
                record = None
            if not isinstance(record, dict):
                yield number, Flaw(f'is not like {{"{self.column}": "A document."}}')
            elif self.column not in record:
                yield number, Flaw(lacks(self.column, record))
            else:
                yield number, record[self.column]

    def _table_rows(self, path: Path, form: Form, file: IO[bytes]) -> Iterator[tuple[int, object]]:
        lines = _unpacked(path, io.TextIOWrapper(file, "utf-8-sig", "surrogateescape", newline="").readline)
        header = next(_checked(path, filter(str.strip, lines)), "")
        forms.refuse_pointer(path, header.encode())
        table = Table(path, header, self.column, TAB if form is Form.TSV else forms.DELIMITERS)
        return ((number, text) for number, text in enumerate(table.texts(lines, self.quoting), 2) if text is not None)

    def _parquet_rows(self, path: Path, file: IO[bytes]) -> Iterator[tuple[int, object]]:
        from pyarrow import ArrowException, parquet

        try:
            # By default it keeps all that it has read, takes a row group's column whole, and trusts its pages.
            table = parquet.ParquetFile(file, pre_buffer=False, buffer_size=READ_BYTES, page_checksum_verification=True)
            if self.column not in table.schema_arrow.names:
                raise Error(f"{path} {lacks(self.column, table.schema_arrow.names)}. --column names the text")
            batches = table.iter_batches(ROWS_AT_ONCE, columns=[self.column], use_threads=False)
            yield from enumerate(itertools.chain.from_iterable(_values(batch.column(0)) for batch in batches), 1)
        except (ArrowException, OSError, UnicodeDecodeError) as error:
            raise Error(f"{path} is not a whole Parquet file: {error}") from error


def _values(column: Any) -> list[object]:
    """Hive and Impala store text as plain bytes. Any text is read so, and a stray byte then spoils only its row."""
    from pyarrow import large_binary, types

    if types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if types.is_string(column.type) or types.is_large_string(column.type):
        column = column.cast(large_binary())
    return [each.decode(errors="surrogateescape") if isinstance(each, bytes) else each for each in column.to_pylist()]


def _checked(path: Path, portions: Iterable[str]) -> Iterator[str]:
    line = 1
    for portion in portions:
        if found := _NO_TEXT.search(portion):
            line += portion.count("\n", 0, found.start())
            kinds = ", ".join([".parquet", *unpacking.OPENERS])
            raise Error(
                f"{path} is not text in UTF-8 at line {line:,}, nor named as one of {kinds}: save, unpack or name it so"
            )
        line += portion.count("\n")
        yield portion


def _unpacked(path: Path, read: Callable[[], str]) -> Iterator[str]:
    """Gives what `read` does, until the file ends."""
    try:
        yield from iter(read, "")
    except unpacking.errors() as error:
        raise Error(f"{path} cannot be unpacked or read: {error}") from error
