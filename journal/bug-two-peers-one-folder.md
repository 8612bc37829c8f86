# Peers that started at once shared a folder

**Fixed.** PROMISE

**How it showed.** In 11 of 150 folders more than one peer ran, each with a key of its own, pruning the same files.

**Cause.** The only lock was that the socket answered.

**Fix.** A peer or an archive locks `peer.lock` before it touches anything else.

**Test.** `TestASecondPeerStaysOutOfAFolderWhoseSocketDoesNotAnswer`.

**Cost.** A folder on a file system without locks is refused. Of two `Peer.start` at the same moment, the loser may still return, attached to the winner's peer.
