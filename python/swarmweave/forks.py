"""Keeps pipes and sockets from forked children, such as a loader's workers, which may outlive this program."""

import os
import weakref
from typing import Protocol


class Closable(Protocol):
    def close(self) -> None: ...


_ours: weakref.WeakSet[Closable] = weakref.WeakSet()


def close_in_children(end: Closable) -> None:
    """The other end learns of this program's death only once no process holds this one."""
    _ours.add(end)


def _close_all() -> None:
    for end in list(_ours):
        end.close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_all)
