"""The disk damages a result after the peer has checked it, and before the trainer has read it."""

from pathlib import Path

import numpy as np

import swarmweave
from swarmweave import vectors


def test_a_result_that_is_damaged_after_the_reply_is_asked_for_again(monkeypatch):
    read, damaged = vectors.read, []

    def read_from_a_bad_disk(path, *arguments):
        if not damaged:
            damaged.append(path)
            Path(path).chmod(0o600)
            with Path(path).open("r+b") as file:
                file.write(b"rot!")
        read(path, *arguments)

    with swarmweave.LocalSwarm() as swarm:
        ada, ben = (swarm.add_peer(name, up_limit_mbit=20, timeout_s=120) for name in ("ada", "ben"))
        for peer in (ada, ben):
            peer.wait_for(2)
        values = np.arange(5000, dtype=np.float32)
        monkeypatch.setattr(vectors, "read", read_from_a_bad_disk)
        for average in [peer.average_async(values) for peer in (ada, ben)]:
            np.testing.assert_array_equal(average.result().tensors, values)
    assert damaged
