"""Reads one column of a table in text. TSV has no quoting, but spreadsheets and pandas save it with CSV's."""

import csv
import itertools
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import PurePath

from ..errors import Error

FIELD_CHARACTERS = (1 << 31) - 1  # csv refuses long fields otherwise
LOOK_AHEAD_LINES = 100_000  # for the end of a quoted cell
FEW_ROWS = 8  # a quoted cell may have so many lines that look like the table's rows
QUOTE, TAB, BYTE_ORDER_MARK = '"', "\t", "\ufeff"
_QUOTED = re.compile(r'"(?:[^"]|"")*"')


@dataclass(frozen=True)
class Flaw:
    """Stands for the text of a bad record."""

    why: str


def lacks(column: str, columns: Iterable[str]) -> str:
    return f"has no {column!r}, only {list(columns)!r:.200}"


class Table:
    """Its header tells the delimiter, and whether the cells are padded with spaces."""

    def __init__(self, path: PurePath, header: str, column: str, delimiters: str) -> None:
        csv.field_size_limit(FIELD_CHARACTERS)
        names = {each: _names(header, each) for each in delimiters}
        places = {each: _places(column, names[each]) for each in delimiters}
        self._delimiter = max(delimiters, key=lambda each: (bool(places[each]) and each in header, len(names[each])))
        self._path, self._header, self._names = path, header, names[self._delimiter]
        if not places[self._delimiter]:
            raise Error(f"the header of {path} {lacks(column, self._names)}. --column names the text")
        if len(places[self._delimiter]) > 1:
            raise Error(f"two columns of {path} are called {column!r}: rename one")
        self._place = places[self._delimiter][0]
        bare = _QUOTED.sub("name", header)
        self._pads_starts = f"{self._delimiter} " in bare and self._delimiter != TAB
        self._pads_ends = f" {self._delimiter}" in bare and self._delimiter != TAB

    def texts(self, lines: Iterator[str], quoting: bool | None) -> Iterator[str | Flaw | None]:
        """Gives each row's text, or None if the row is blank or repeats the header, as after `cat`."""
        is_told = quoting is not None
        if quoting is None and (self._delimiter != TAB or self._header.startswith(QUOTE)):
            quoting = True
        while quoting is None and (line := next(lines, "")):
            if QUOTE in line and (quoting := self._shown_quoting(line, lines, ahead := [line])) is not None:
                lines = itertools.chain(ahead, lines)
            else:
                yield self._text(self._split(line))
        rows = self._quoted_rows(lines) if quoting else map(self._split if is_told else self._split_bare, lines)
        yield from map(self._text, rows)

    def _split_bare(self, line: str) -> list[str]:
        """Doubled marks in a quoted cell belie an earlier sign that there is no quoting."""
        cells = self._split(line)
        for cell in cells if 2 * QUOTE in line else ():
            if QUOTE in cell[1:-1] and _QUOTED.fullmatch(cell):
                raise self._in_doubt(line)
        return cells

    def _split(self, line: str) -> list[str]:
        return line.rstrip("\r\n").split(self._delimiter)

    def _reader(self, lines: Iterable[str]) -> Iterator[list[str]]:
        """Is strict, as a stray quote would otherwise swallow the rows after it."""
        return csv.reader(lines, delimiter=self._delimiter, skipinitialspace=self._pads_starts, strict=True)

    def _quoted_rows(self, lines: Iterator[str]) -> Iterator[list[str]]:
        written: list[str] = []
        try:
            for row in self._reader(_noted(lines, written)):
                if any(cell.startswith(f" {QUOTE}") and self._delimiter + cell in written[0] for cell in row):
                    raise csv.Error("it has a space before it, and the header has none")
                written.clear()
                yield row
        except csv.Error as error:
            raise Error(
                f"{self._path} has a quotation mark that is not closed, doubled or in its place, in the row "
                f"{written[0]!r:.60}: {error}. If such marks are part of the text, give --no-quoting"
            ) from error

    def _shown_quoting(self, line: str, lines: Iterator[str], ahead: list[str]) -> bool | None:
        """Reads a row of a TSV both ways, and adds its further lines to `ahead`. None means that both agree."""
        cells = self._split(line)
        if not any(cell.startswith(QUOTE) for cell in cells):
            return False  # a writer that quotes would have quoted this
        try:
            row = next(self._reader(itertools.chain([line], _noted(itertools.islice(lines, LOOK_AHEAD_LINES), ahead))))
        except csv.Error:
            return False
        if len(row) != len(self._names):
            return False
        further = [self._split(one) for one in ahead[1:]]  # of which indented code may have the tabs of a row
        are_rows = 2 * sum(len(each) == len(row) and bool(each[0] or not cells[0]) for each in further) >= len(further)
        if len(cells) != len(row) or not are_rows or (len(ahead) == 1 and QUOTE in "".join(row)):
            return True
        if len(further) > FEW_ROWS and len(row) > 1:
            return False
        if not further and row[self._place] == cells[self._place]:
            return None
        raise self._in_doubt(line)

    def _in_doubt(self, line: str) -> Error:
        return Error(
            f"{self._path} has the row {line!r:.80}, which can be read in two ways: give --no-quoting "
            "if its quotation marks are part of the text, or --quoting if a spreadsheet or pandas has added them"
        )

    def _text(self, row: list[str]) -> str | Flaw | None:
        if not any(map(str.strip, row)):
            return None
        if len(row) != len(self._names):
            return Flaw(f"has {len(row)} cells, not {len(self._names)}")
        if (names := [cell.strip(f"{BYTE_ORDER_MARK}{QUOTE} ") for cell in row]) == self._names:
            return None
        if names[0] in self._names and sorted(names) == sorted(self._names):
            raise Error(f"{self._path} has its header again in another order, {names}: give each table as a file")
        if "\0" in (text := row[self._place]):
            return Flaw("has a zero byte")
        return text.rstrip(" ") if self._pads_ends else text


def _names(header: str, delimiter: str) -> list[str]:
    return [name.strip() for name in next(csv.reader([header], delimiter=delimiter, skipinitialspace=True))]


def _places(column: str, names: list[str]) -> list[int]:
    """Capitals matter only where they tell two columns apart."""
    alike = [place for place, name in enumerate(names) if name.casefold() == column.casefold()]
    return [place for place in alike if names[place] == column] or alike


def _noted(lines: Iterable[str], noted: list[str]) -> Iterator[str]:
    for line in lines:
        noted.append(line)
        yield line
