# A URL's password with an unusual character was published

**Fixed.** LEAK

**How it showed.** Passwords with `'`, `#`, `[` or a leading `$`, and URLs in JSON with escaped slashes, reached a volunteer.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** The pattern listed a password's characters.

**Fix.** All between the colon and the `@` is a password, unless the whole has the form of a placeholder.

**Test.** `TestSecretsAreFoundInAllTheirForms`.

**Cost.** One that reads as a variable, such as `$word`, or that has a bare slash, space or double quote, is not recognised.
