# `publish` missed secrets of the kinds that it names

**Fixed.** LEAK

**Found by** a model testing `publish` from outside. It sent a URL's password with a comma or a bracket, a temporary AWS key, `ghr_`, a PuTTY key, and a token in a wheel.

**Cause.** The forms were too narrow, and nothing was unpacked.

**Fix.** Wider forms, a search inside zip and gzip, and private names in any case.

**Test.** `TestSecretsAreFoundInAllTheirForms`.
