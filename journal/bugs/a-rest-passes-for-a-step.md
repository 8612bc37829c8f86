# After a pause, the archive waited twice as long before it took the last state

**Fixed.** HANG

**Found by** the proof of [another bug](padded-messages.md), which failed now and then.

**How it showed.** A run stood for 16 s, took one more step, and rested. The archive took that state 33 s later, and until then `export` gave an older one. After a night's pause it would have been a day.

**Cause.** A stage was at rest once it had stood for twice its last step, and the pause counted as that step's length.
That went unseen whenever the state was offered before the archive had the step's result, as it was then the cheaper way.

**Fix.** The shorter of the last two steps counts.

**Test.** `TestARestIsNotTakenForTheLengthOfAStep`.

**Cost.** When an archive starts, or steps become much longer, it may take one more state than it needs.
