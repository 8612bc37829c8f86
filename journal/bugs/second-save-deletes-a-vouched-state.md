# A second save of a step deleted the state that was vouched for

**Fixed.** LOSS

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A trainer saved a step again, after a mishap or a replay. Its peer deleted the state that was vouched for, which may be the last, and kept one for which nothing had spoken.
After a kill between the two, the order of the files' names decided which was kept.

**Cause.** The later of two states of a step was taken for the better.

**Fix.** The first stays if two replicas have spoken for it, or if the bytes are the same. One that rests on a single replica's word is replaced as before, but is set aside.

**Test.** `TestASecondSaveOfAStepDeletesNoStateThatIsVouchedFor`.

**Cost.** Such a save is answered as saved, though the peer keeps the stage's state of that step and not the trainer's bytes. A lone replica that contradicts itself leaves a file in `set-aside`.
