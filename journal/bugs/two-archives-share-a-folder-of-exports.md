# Two archives with one `--export-to` spoilt each other's exports

**Fixed.** WRONG

**Found by** a model reading the schedule. To move an archive, one starts a second beside it, likely with the same flags.

**How it could show.** Both wrote to `.unfinished`, and each emptied it first. So one could name, and publish, the other's weights, or a folder without its configuration. Each also removed folders that the other was publishing. No such mixture was seen on real processes.

**Fix.** The schedule locks the folder. A second archive says so in `status`, and takes over when the first has gone. A scratch folder for each would have left the removals.
A file system without locks is written to as before, since a mounted bucket is an ordinary place for exports.

**Test.** `TestTwoArchivesTakeTurnsAtOneFolderOfExports`.

**Cost.** The folder has a file `.lock`.
