# A URL's password with an unusual character was published

**Fixed.** LEAK

**How it showed.** Passwords with `'`, `#`, `[`, a slash, a space or a leading `$`, and URLs in JSON with escaped slashes, reached a volunteer.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** The pattern listed a password's characters.

**What failed.** A list of placeholders' forms took the place of that list. But `$word` and `12/b` are passwords too, and no form tells them from a variable or a port.

**Fix.** A line with `://NAME:` and a later `@` is refused, whatever lies between. The organiser sends one that has no secret with `--include FILE:LINE`, which the refusal prints. No wildcard does that.

At first the command was searched as one line, which refused `http://host:5000 recall@10`. Each word now is by itself.

**Tests.** `TestEachWordOfACommandIsSearchedByItself`, `TestSecretsAreFoundInAllTheirForms`, `TestALineInDoubtGoesOnlyIfItIsNamed`.

**Cost.** A template, or a port with an `@` later on its line, needs that flag. In the command itself it must move into a script.
