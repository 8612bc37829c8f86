# A key could take a second name, and have another volunteer revoked in its place

**Fixed.** SECURITY

**Found by** the review of `394f3b0`.

**How it showed.** A key enrolled as "quiet", asked again as "ada", and misbehaved under that name. `revoke ada` put the honest ada out.

**Cause.** The coordinator signed the request's name, and `revoke` went by the roster's.

**Fix.** It signs the roster's. Two other ways to the same end are closed too: no name may look like an ID, and `revoke` refuses a name that another connected key has in its certificate, as one can that the roster has forgotten.

**Test.** outside: `TestAKeyHasOneNameThatMeansNobodyElse`.

**Cost.** One more read of the ledger for each enrolment. A peer whose `--name` is 16 hex digits must choose another.

**Attacked** by somebody else: its proof was run again beside the other fixes, and passes.
