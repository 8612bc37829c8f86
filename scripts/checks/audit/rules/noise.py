"""What `init --noise` promises."""

from collections.abc import Iterator

from record import Record


def within_the_bound(record: Record) -> Iterator[str]:
    for outcome, noise in record.noise.items():
        if not noise <= record.in_force("noise", outcome[1]):
            yield f"{outcome} has a noise of {noise:.4f}"
