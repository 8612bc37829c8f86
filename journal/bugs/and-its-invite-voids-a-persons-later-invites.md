# `--and-its-invite` voided a person's later invites

**Fixed.** PROMISE

**Found by** a model testing revocations from outside. 

**Cause.** It withdrew the ticket's ID, which all her invites share.

**Fix.** The roster and the certificate keep the ticket's serial, and that is withdrawn. For a key from an older release, all of her invites that have been used are.

**Test.** `TestANameOrAnInviteMeansOneThing`.
