"""Reads parts of the files in a folder, or under a URL."""

import logging
import re
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Protocol
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies, proxy_bypass

import urllib3

from ..errors import Error

log = logging.getLogger("swarmweave.train")


class _Retry(urllib3.Retry):
    RETRY_AFTER_STATUS_CODES = frozenset([503])  # a rate limit uses up no tries


READERS = 8
# A server may be away for half a minute.
RETRIES = _Retry(total=6, backoff_factor=0.5, status_forcelist=(500, 502, 503, 504))
TIMEOUT_S = 20.0
# A rate limit is waited out. It is asked again after so long if it names no end, and at the latest.
USUAL_WAIT_S, LONGEST_WAIT_S = 30, 600


class Source(Protocol):
    def read(self, name: str, span: range | None = None) -> bytes:
        """Gives a file, or a span of its bytes, or fewer if it is cut short."""


def at(place: str) -> Source:
    return Server(place) if "://" in place else Folder(Path(place))


class Folder:
    def __init__(self, path: Path) -> None:
        self._path = path

    def read(self, name: str, span: range | None = None) -> bytes:
        try:
            with (self._path / name).open("rb") as file:
                file.seek(span.start if span else 0)
                return file.read(len(span) if span else -1)
        except OSError as error:
            raise Error(f"cannot read {self._path / name} ({error.strerror}): is that a folder of shards?") from error


class Server:
    def __init__(self, url: str) -> None:
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https"):
            raise Error(f"cannot read {url}: give a folder, or a URL that begins with https:// or http://")
        proxy = None if proxy_bypass(self._url.netloc) else getproxies().get(self._url.scheme)
        self._pool = _through(proxy) if proxy else urllib3.PoolManager(maxsize=READERS)

    def read(self, name: str, span: range | None = None) -> bytes:
        url = self._url._replace(path=f"{self._url.path.rstrip('/')}/{name}").geturl()
        headers = {"Range": f"bytes={span.start}-{span.stop - 1}"} if span else {}
        while (reply := self._get(url, headers)).status == 429:
            log.warning("%s limits requests: waiting %d s", self._url.hostname, wait_s := _wait_s(reply))
            time.sleep(wait_s)
        if span and reply.status == 200:
            raise Error(f"the server of {url} sends only whole files: use one that answers range requests")
        if reply.status not in (200, 206, 416):
            raise Error(f"cannot fetch {url}: the server says {reply.status} {reply.reason}")
        return b"" if reply.status == 416 else reply.data

    def _get(self, url: str, headers: Mapping[str, str]) -> urllib3.BaseHTTPResponse:
        try:
            return self._pool.request("GET", url, headers=headers, retries=RETRIES, timeout=TIMEOUT_S)
        except urllib3.exceptions.HTTPError as error:
            raise Error(f"cannot fetch {url}: {getattr(error, 'reason', error)}") from error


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
