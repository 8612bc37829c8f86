# A step with leading zeros was read as octal

**Fixed.** LOSS

**Found by** a model trying ordinary slips from outside.

**How it showed.** `rewind --to 0000160`, as exports are named, went back to step 112. `export --step` did the same.

**Cause.** kong reads whole numbers in base 0.

**Fix.** One decimal reader serves every whole number of every command, variable and file.

**Tests.** `TestWholeNumbersAreDecimalThoughTheyBeginWithZeros`.

**Cost.** `0x10` is refused.
