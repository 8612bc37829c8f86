# Peers that started at once shared a folder

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** In 11 of 150 folders more than one peer ran, each with a key of its own, pruning the same files.

**Cause.** The only lock was that the socket answered.

**Fix.** A peer or an archive locks `peer.lock` before it touches anything else.

**Test.** `TestASecondPeerStaysOutOfAFolderWhoseSocketDoesNotAnswer`.

**Cost.** A folder on a file system without locks is refused. The local API's status has one more field, `pid`.

**Attacked** by somebody else: of two `Peer.start` at once, the loser returned, attached to the winner's peer. It now waits for its own process to answer, and so fails with that one's error
(`test_a_start_that_loses_the_race_for_its_folder_does_not_take_the_winners_peer`).
