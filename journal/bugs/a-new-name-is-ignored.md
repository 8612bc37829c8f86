# A used folder ignored `--name`

**Fixed.** PROMISE

**Found by** a model testing revocations from outside. The run went on seeing the host's name.

**Cause.** The name is in the saved certificate.

**Fix.** Another `--name` is refused, with the way to join anew. Renaming would let a key swap names between `peers` and `revoke`.

**Test.** `TestANameOrAnInviteMeansOneThing`.
