# A used folder ignored a personal invite

**Fixed.** LEAK

**Found by** a model testing revocations from outside. The machine stayed in after `revoke --person`.

**Cause.** A saved certificate was used without a look at the invite.

**Fix.** The start is refused, with the way to join anew. A second certificate would leave the first one good.

**Test.** `TestANameOrAnInviteMeansOneThing`.
