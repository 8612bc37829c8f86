# A buffer that changes its shape crashes the trainer

**Open.** CRASH

**Found by** a model reading [the project's records](odd-buffers-crash-a-trainer.md) (K86).

**How it shows.** The recipe has fixed its shape by then.

**Not tried yet.** Let a state carry such a buffer's shape. Until then, give it `persistent=False`.

**Test.** None.
