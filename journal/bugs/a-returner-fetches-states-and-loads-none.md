# A peer that lacked a lost result fetched a lone replica's states, and loaded none

**Fixed.** PROMISE

**Found by** the simulator's sweep: `ties` 8160026852.

**How it showed.** Both disks of a stage of two failed at the result of step 1, which only one replica had applied. That one trained on alone.
The other fetched each of its states, from step 2 to step 71, and loaded none. It was still left out 90 s after the last fault.

**Cause.** A peer [waits for the missing result](two-pauses-make-a-returner-copy.md) before it loads one replica's word, and each newer state renews that wait.
The lone replica said each time that it lacked the result. But the peer also waited for its own unreadable copy to be read again, and that hope had no end.

**Fix.** It ends after 34 s of seeking that result, however many states were fetched in between, as the wait for a peer that is never reached does. The wait for the lone replica itself is unchanged.

**Test.** `TestAPeerThatLacksALostResultGetsBackInWhileALoneReplicaTrainsOn`.

**Cost.** A peer whose disk cannot read the only copy of a result for over 34 s takes the lone replica's word, marked as that.

**What failed.** Without the whole wait the seed passes too, but a returner then loads a paused replica's wrong state.
