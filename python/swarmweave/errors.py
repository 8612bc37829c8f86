"""What can go wrong. Every message says what to do."""


class Error(Exception):
    """The base of all errors that this package raises."""

    history: str | None = None  # that of the step's receipt, if the peer has sent one


class PeerGone(Error):
    """The local peer did not start, has stopped, or is frozen."""


class Timeout(Error):
    """The swarm made no progress for the peer's `timeout_s`."""


class WrongRecipe(Error):
    """The run has other tensors, freezes others, has other settings for its training, or another dataset."""


class BadInput(Error):
    """The peer refused the values or the weight: a NaN, for instance. The step goes on without them."""


class Aborted(Error):
    """The step has no average. The next may have one."""


class Unavailable(Error):
    """The step's outcome is not known here yet. Asking again is safe."""


class Gone(Error):
    """The step is too long ago for its result to be had. Asking again is of no use."""


class Dropped(Error):
    """The step was averaged without this peer."""


class Stale(Error):
    """The peer has been moved to another stage, or its stage starts from other weights."""


class Outdated(Stale):
    """A newer state has come before a third open step's first task. Ask for that step again on it."""


class NotSaved(Error):
    """The disk did not take a state."""


class LostHistory(Error):
    """A restore or a forced start has lost steps that the trainer or its peer has seen."""


class Suspended(Error):
    """The peer is out of the run, as its work kept being far from the others'. The organiser can let it back in."""


class Stopped(Error, SystemExit):
    """The organiser has ended the run. Unless this is caught, the program exits as one that has done its work.

    The model is the last step's, unless the trainer is `behind`: nobody was left to give it the steps that it missed.
    """

    code = 0
    behind = False


class Changed(Error, SystemExit):
    """The run goes on with other code. The state is saved, so let the program exit: that code is then started."""

    def __init__(self, message: str) -> None:
        SystemExit.__init__(self, message)


BY_CODE: dict[str, type[Error]] = {
    "aborted": Aborted,
    "bad_input": BadInput,
    "changed": Changed,
    "dropped": Dropped,
    "gone": Gone,
    "lost_history": LostHistory,
    "not_saved": NotSaved,
    "outdated": Outdated,
    "stale": Stale,
    "stopped": Stopped,
    "suspended": Suspended,
    "unavailable": Unavailable,
    "wrong_recipe": WrongRecipe,
}
