# With overlap, a frame is sent under an older plan

**Open.** WRONG

**Found by** a model reading [the project's records](../245-fifty-thousand-seeds.md) (K32).

**How it shows.** The simulator's seeds 520001550 and 520005823 showed it after aborted steps. It was not traced.

**Not tried yet.** By reading, `Station.Steer` closes old shifts and leaves their queued frames. Drop those too.

**Test.** None.
