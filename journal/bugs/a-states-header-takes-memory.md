# A state's header took gigabytes of a joiner's or the archive's memory

**Fixed.** SECURITY

**Found by** a reviewer of [the comparison of states](lying-member-feeds-joiners.md), by reading.

**How it showed.** A key gave a file that was nearly all header. Parsing that, to compare the file or to check first weights, takes some twenty times its size.

**Cause.** The reader allowed a volunteer's file as large a header as the organiser's.

**Fix.** It may be 2 MB, a thousandth of the file, and 1 kB for each tensor that is expected. A file with more counts as one without tensors.

**Test.** `TestAHugeHeaderTakesLittleMemory`.

**Cost.** A small state with over 15,000 tensors or so is not compared.
