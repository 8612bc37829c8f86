"""A wait that ends, and says what it was for."""

import inspect
import time

PATIENCE_S = 240  # within a test's own limit


def until(holds, every_s=0.05):
    """Returns the first true value of a function. If none comes, it fails with the function's source."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := holds()):
        assert time.monotonic() < deadline, f"waited {PATIENCE_S} s in vain for: {inspect.getsource(holds).strip()}"
        time.sleep(every_s)
    return value
