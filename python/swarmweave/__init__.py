"""Train one model on many volunteers' machines. docs/pytorch.md is the guide.

`Peer` averages numpy arrays and torch tensors. `swarmweave.torch` has the wrappers that train: `Optimizer` and `Stage`.
"""

from .errors import (
    Aborted,
    BadInput,
    Changed,
    Error,
    Gone,
    LostHistory,
    PeerGone,
    Stale,
    Stopped,
    Suspended,
    Timeout,
    Unavailable,
    WrongRecipe,
)
from .local_swarm import LocalSwarm
from .messages import Receipt, Status
from .peer import Average, Peer

__all__ = [
    "Aborted",
    "Average",
    "BadInput",
    "Changed",
    "Error",
    "Gone",
    "LocalSwarm",
    "LostHistory",
    "Peer",
    "PeerGone",
    "Receipt",
    "Stale",
    "Status",
    "Stopped",
    "Suspended",
    "Timeout",
    "Unavailable",
    "WrongRecipe",
]
