"""Volunteers who start the organiser's newest script whenever the old one ends, as docs/publishing.md says."""

from typing import Any, ClassVar

from learner import FollowsRecipe
from settings import FIRST_RATE

PRINTED_DIGITS = 12  # of a digest, by `publish`


class FollowsEditions(FollowsRecipe):
    rates: ClassVar[list[str]] = [FIRST_RATE]  # of the scripts that the organiser has handed out, in order
    is_author = False  # of the newest edition, whose recipe an older script of its would become
    edition = 0
    rate: str
    checked: tuple[int, str] | None

    def prepare(self) -> bool:
        if self.refusal and self.rate == self.rates[-1] and not self.is_author:
            self.rate, self.checked = self.rates[-2:][0], None  # the newest edition may not have begun
        elif self.refusal or not self.checked or self.checked[0] != self.peer.life:
            self.exit()
            self.rate, self.checked = self.rates[-1], None
        return super().prepare()

    def call(self, request: dict[str, Any], sent: dict[str, Any], *rest: Any) -> dict[str, Any]:
        call = super().call(request, sent | {"edition": self.edition}, *rest)
        reply = call.get("reply", {})
        if "run" in reply:
            self.edition = reply["run"].get("edition", 0)
        elif request["op"] == "catch_up" and reply.get("error", {}).get("code") == "changed":
            self.checked = None
        elif request["op"] == "catch_up" and not reply.keys() & {"current", "state", "receipt"}:
            self.save_if_asked(reply)
        return call


class Launched(FollowsEditions):
    """Runs the published code that its peer names, which may be an older one for a replay."""

    rate_of: ClassVar[dict[str, str]] = {"": FIRST_RATE}
    code = ""
    own_rate = ""  # it gives this one in place of the next code's
    holds_back = False  # it does not start the next code yet

    def prepare(self) -> bool:
        wanted = self.status().get("edition", {"code": self.code}).get("code", "")
        if wanted[:PRINTED_DIGITS] not in self.rate_of or (self.holds_back and wanted != self.code):
            return False
        if wanted != self.code or self.checked != (self.peer.life, self.rate):
            self.exit()
            self.code, self.rate, self.checked = wanted, self.own_rate or self.rate_of[wanted[:PRINTED_DIGITS]], None
        return FollowsRecipe.prepare(self)

    def call(self, request: dict[str, Any], sent: dict[str, Any], *rest: Any) -> dict[str, Any]:
        return super().call(request | {"code": self.code} if request["op"] == "recipe" else request, sent, *rest)
