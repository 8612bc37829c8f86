# Revoking a machine banned its person

**Fixed.** PROMISE

**Found by** a model testing revocations from outside. It took `invite --person Ada` and `--name ada`.

**Cause.** Her own machine did not make the name ambiguous.

**Fix.** Only `--person` bans a person, and a person's bare name is refused.

**Test.** `TestANameOrAnInviteMeansOneThing`.
