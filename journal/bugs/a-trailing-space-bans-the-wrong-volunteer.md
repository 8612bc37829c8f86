# A name with a trailing space had the wrong volunteer banned

**Fixed.** LEAK

**Found by** a model testing revocations from outside. With a stranger's machine called `"ada "`, `revoke ada` banned the person Ada for good.

**Cause.** A bare name meant the person unless some machine had its very bytes.

**Fix.** Only `--person` bans a person. Machines' names are tidied, and two that differ only in case, spaces, width or unseen marks are ambiguous.

**Test.** `TestANameOrAnInviteMeansOneThing`.

**Left.** A machine with a look-alike letter of another alphabet can still pass for another machine. An ID cannot be mistaken.
