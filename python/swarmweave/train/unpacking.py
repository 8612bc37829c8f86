"""Opens packed files, and reads all of their streams or fails."""

import bz2
import functools
import gzip
import importlib
import io
import lzma
import sys
import zlib
from collections.abc import Callable
from typing import IO, Any

READ_BYTES = 1 << 16
ZSTD_WINDOW_BITS = 31  # as of `zstd --long=31`, which some large corpora use. Only such a file takes that memory.

Decompressor = bz2.BZ2Decompressor | lzma.LZMADecompressor


class _Streams(io.RawIOBase):
    """`lzma.open` and `bz2.open` take padding, or a later stream that is damaged, for the file's end."""

    def __init__(self, begin: Callable[[], Decompressor], file: IO[bytes]) -> None:
        self._begin, self._file, self._stream = begin, file, begin()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        unpacked = b""
        while not unpacked:
            packed = b""
            if self._stream.eof:
                if not (packed := self._after_padding(self._stream.unused_data)):
                    return 0
                self._stream = self._begin()
            elif self._stream.needs_input and not (packed := self._file.read(READ_BYTES)):
                raise EOFError("it is cut short")
            unpacked = self._stream.decompress(packed, len(buffer))
        buffer[: len(unpacked)] = unpacked
        return len(unpacked)

    def _after_padding(self, packed: bytes) -> bytes:
        while not (start := packed.lstrip(b"\0")) and (packed := self._file.read(READ_BYTES)):
            pass
        return start


def _open_streams(begin: Callable[[], Decompressor], file: IO[bytes]) -> IO[bytes]:
    return io.BufferedReader(_Streams(begin, file), READ_BYTES)


def _zstd() -> Any:
    """Trainers import this module too, and an earlier release's pins lack zstd."""
    return importlib.import_module("compression.zstd" if sys.version_info >= (3, 14) else "backports.zstd")


def _open_zstd(file: IO[bytes]) -> Any:
    return _zstd().open(file, options={_zstd().DecompressionParameter.window_log_max: ZSTD_WINDOW_BITS})


OPENERS: dict[str, Callable[[IO[bytes]], Any]] = {
    ".gz": gzip.open,
    ".bz2": functools.partial(_open_streams, bz2.BZ2Decompressor),
    ".xz": functools.partial(_open_streams, lzma.LZMADecompressor),
    ".zst": _open_zstd,
    ".zstd": _open_zstd,
}


def errors() -> tuple[type[Exception], ...]:
    """Those that a damaged file raises."""
    return OSError, EOFError, zlib.error, lzma.LZMAError, _zstd().ZstdError
