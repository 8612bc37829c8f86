# An older coordinator struck no credit

**Fixed.** PROMISE

**Found by** a model testing upgrades from outside.

**How it showed.** Amid an upgrade, `revoke --and-its-credit` said that the credit was struck, and it stayed.

**Cause.** The first coordinator of the token ignored a field that it did not know.

**Fix.** The answer confirms the strike. Without that the command asks the next coordinator, and fails if none does.

**Test.** `TestOnlyACoordinatorThatHasStruckCreditConfirmsThat`.

**Cost.** One more field.
