# A peer that woke up deleted the result that it had just named

**Fixed.** PROMISE

**Found by** `lab soak --rough --peers 32 --seed 9`, in round 206.

**How it showed.** A member was paused for 19.5 s at a commit. Its trainer was then given the result's path, and found no file. It asked again, and got the right bytes.

**Cause.** A result stays for the peer's last three steps. One that wakes up reads the schedules of several in a moment.

**Fix.** The last result that a trainer was given also stays for 10 s.

**Test.** `TestAResultThatATrainerIsGivenOutlivesABurstOfSchedules`.

**Cost.** One more result may be on the disk for that long.
