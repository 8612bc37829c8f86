# After an old disk that lost no step, running peers ignored the conductor for ever

**Fixed.** HANG

**Found by** the review of `394f3b0`.

The disk lacked only some restarts, so it claimed an epoch that the peers had left behind, or the very one that they followed.

**Cause.** Epochs were taken to rise, because the ledger gives them out. Nothing noticed when they had not.

**Fix.** A peer shows the newest term that it has followed, [under seal](lone-old-disk-carries-on.md) and with a random name. A conductor that is shown a later one, or another of its own epoch,
moves the ledger's epoch well beyond it and claims again. The write is fenced by its own epoch, so a deposed leader changes nothing.

**Test.** `TestAnOldDiskThatHasLostOnlyTermsIsFollowed`. **Cost.** One more takeover, and the epoch leaps by a million.

**Attacked** by somebody else: the test slept through each term, and so could pass without testing anything. It now waits until the peer has filed the term, and demands a later epoch. Both cases fail without the fix.
