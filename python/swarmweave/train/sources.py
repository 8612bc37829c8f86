"""Reads parts of the files in a folder, or under a URL."""

import functools
import itertools
import logging
import random
import re
import time
from collections.abc import Callable
from concurrent import futures
from pathlib import Path
from typing import Protocol, TypeVar
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies, proxy_bypass

import urllib3

from ..errors import Error
from ..peer import in_background

log = logging.getLogger("swarmweave.train")

T = TypeVar("T")

READERS, READ_BYTES = 8, 1 << 14
ONLY_REDIRECTS = urllib3.Retry(None, connect=0, read=0, other=0, redirect=6, respect_retry_after_header=False)
# A request has so long, and a second more for each kilobyte that has come. urllib3 would time each read by itself.
TIMEOUT_S, LEAST_BYTES_PER_S = 20.0, 1000
# A server that has given samples is asked again for long. Any other may be the wrong one, and so may a file that it
# keeps giving in the same form.
PATIENCE_S, SHORT_PATIENCE_S = 900, 30
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.25, 10
# A rate limit is waited out. It is asked again after so long if it names no end, and at the latest.
USUAL_WAIT_S, LONGEST_WAIT_S = 30, 600


class Source(Protocol):
    def read(self, name: str, check: Callable[[bytes], T], span: range | None = None) -> T:
        """Gives what `check` makes of a file, or of a span of its bytes. That raises `Error` for the wrong bytes."""


def at(place: str) -> Source:
    return Server(place) if "://" in place else Folder(Path(place))


class Folder:
    def __init__(self, path: Path) -> None:
        self._path = path

    def read(self, name: str, check: Callable[[bytes], T], span: range | None = None) -> T:
        try:
            with (self._path / name).open("rb") as file:
                file.seek(span.start if span else 0)
                content = file.read(len(span) if span else -1)
        except OSError as error:
            raise Error(f"cannot read {self._path / name} ({error.strerror}): is that a folder of shards?") from error
        return check(content)


class Server:
    """Takes no one answer for final, as a CDN may give anything for a while."""

    def __init__(self, url: str) -> None:
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https"):
            raise Error(f"cannot read {url}: give a folder, or a URL that begins with https:// or http://")
        proxy = None if proxy_bypass(self._url.netloc) else getproxies().get(self._url.scheme)
        self._pool = _through(proxy) if proxy else urllib3.PoolManager(maxsize=READERS)
        self._has_given_spans = False

    def read(self, name: str, check: Callable[[bytes], T], span: range | None = None) -> T:
        url = self._url._replace(path=f"{self._url.path.rstrip('/')}/{name}").geturl()
        waited_s, unchanged_s, last = 0.0, 0.0, None
        for failures in itertools.count():
            content, request = None, _Request(self._pool, url, span, is_repeat=failures > 0)
            try:
                checked = check(content := request.get())
                break
            except Error as error:
                unchanged_s, last = unchanged_s if content is not None and content == last else 0, content
                waited_s += request.took_s
                patience_s = PATIENCE_S if self._has_given_spans else SHORT_PATIENCE_S
                if waited_s >= patience_s or unchanged_s >= SHORT_PATIENCE_S:
                    raise
                if failures % 10 == 2:
                    log.warning("%s. Asking again", error)
            # At random, or all of a run's trainers would come back at once.
            time.sleep(pause_s := min(FIRST_PAUSE_S * 2**failures, LONGEST_PAUSE_S) * random.uniform(0.5, 1))
            waited_s, unchanged_s = waited_s + pause_s, unchanged_s + pause_s
        self._has_given_spans |= span is not None
        return checked


class _Request:
    """Waits a rate limit out, which is not in `took_s`."""

    def __init__(self, pool: urllib3.PoolManager, url: str, span: range | None, *, is_repeat: bool) -> None:
        headers = {"Range": f"bytes={span.start}-{span.stop - 1}"} if span else {}
        headers |= {"Cache-Control": "no-cache"} if is_repeat else {}
        self._send = functools.partial(
            pool.request, "GET", url, headers=headers, retries=ONLY_REDIRECTS, timeout=TIMEOUT_S, preload_content=False
        )
        self._url, self._span = url, span
        self._content, self._is_given_up, self.took_s = bytearray(), False, 0.0

    def get(self) -> bytes:
        while wait_s := self._try():
            log.warning("%s limits requests: waiting %d s", urlsplit(self._url).hostname, wait_s)
            time.sleep(wait_s)
        return bytes(self._content)

    def _try(self) -> float:
        """The reply is read in another thread, as even its headers may trickle."""
        began, reading = time.monotonic(), in_background(self._read)
        try:
            while (left_s := began + TIMEOUT_S + len(self._content) / LEAST_BYTES_PER_S - time.monotonic()) > 0:
                if futures.wait([reading], left_s).done:
                    return reading.result()
            raise Error(f"cannot fetch {self._url}: the server is too slow, with {len(self._content)} bytes so far")
        except urllib3.exceptions.HTTPError as error:
            raise Error(f"cannot fetch {self._url}: {getattr(error, 'reason', error)}") from error
        finally:
            self.took_s, self._is_given_up = time.monotonic() - began, not reading.done()

    def _read(self) -> float:
        """Gives how long a rate limit lasts, or 0 once it has the content."""
        span = self._span
        with self._send() as reply:
            if reply.status == 429:
                return _wait_s(reply)
            if span and reply.status == 416:  # the file is cut short
                return 0
            _check_head(self._url, reply, span)
            while not self._is_given_up and (left := len(span) - len(self._content) if span else READ_BYTES):
                if not (more := reply.read(min(left, READ_BYTES))):
                    break
                self._content += more
        return 0


def _check_head(url: str, reply: urllib3.BaseHTTPResponse, span: range | None) -> None:
    """The body is read only if it is said to be what was asked for."""
    if span and reply.status == 200:
        raise Error(f"the server of {url} sends only whole files: use one that answers range requests")
    if reply.status != (206 if span else 200):
        raise Error(f"cannot fetch {url}: the server says {reply.status} {reply.reason}")
    sent = re.search(r"(\d+)-", reply.headers.get("Content-Range", ""))
    if span and sent and sent[1] != str(span.start):
        raise Error(f"cannot fetch {url}: the server sends another range than it was asked for")


def _wait_s(reply: urllib3.BaseHTTPResponse) -> float:
    """The hub says when its window ends in `RateLimit`, and other servers in `Retry-After`."""
    named = re.findall(r"\bt=(\d+)", reply.headers.get("RateLimit", ""))
    named = re.findall(r"^\d+$", reply.headers.get("Retry-After", "")) or named
    return min(1 + min(map(float, named), default=USUAL_WAIT_S), LONGEST_WAIT_S)


def _through(proxy: str) -> urllib3.PoolManager:
    """A volunteer with a monthly cap has one, with a password."""
    try:
        login = urllib3.util.parse_url(proxy := proxy if "://" in proxy else f"http://{proxy}").auth
        headers = urllib3.make_headers(proxy_basic_auth=login and unquote(login))
        return urllib3.ProxyManager(proxy, proxy_headers=headers, maxsize=READERS)
    except urllib3.exceptions.HTTPError:  # its text may have the password
        raise Error(
            f"cannot fetch shards through this machine's {proxy.partition(':')[0]} proxy: set HTTP_PROXY and "
            "HTTPS_PROXY to one like http://host:port, or name the shards' server in NO_PROXY"
        ) from None
