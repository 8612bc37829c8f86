# The README's `publish` was refused under `out/**`

**Fixed.** PROMISE

**How it showed.** `publish out/job` said that all files were left out, also with `*` in `out/.gitignore`.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** Only rules that name the folder itself were lifted.

**Fix.** If git keeps no file of the folder, it is asked again about a likeness whose higher `.gitignore` files lack the rules for any name in it. A `*` with exceptions that keep some file still holds.

**Test.** `TestOtherRulesHoldInAFolderThatIsIgnoredWhole`.

**Cost.** Such a rule in `info/exclude` or the user's own ignore file still leads to the refusal.
