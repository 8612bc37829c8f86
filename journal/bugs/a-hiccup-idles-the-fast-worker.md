# After a hiccup, a fast worker idles beside slow ones

**Found by** a model testing unequal GPUs from outside.

**How it showed.** One worker was 50 times as fast as its three fellows. It fell silent for 5 s, or its peer restarted. It was back at once, and got nothing more of that step, or only a few cells. A step of 12 s was still open 70 s later.

**Cause.** A worker that had been fenced took cells only if its stage had nobody else. And a seat shed once: it had to slow down to shed again, though the worker that had come was faster than was first believed.
A second fence then benched the fast worker for two steps, whatever that cost.

**Fix.** [Cells go to whoever would finish them first](../1121-who-ends-first.md). One that is back from an absence is a worker, and a seat sheds as often as that pays. A reserve, benched or fenced for another fault, works if it halves the step and gains it 15 s.

**Tests.** `TestAWorkerThatIsBackGetsItsShareAndOneThatFlapsEverLess`, `TestASlowWorkerShedsAgainWhenAnotherProvesFaster` and `TestAReserveWorksIfItWouldGainMoreThanAFaultCosts`.

**Cost.** A worker that comes and goes costs a repair each time. So from its second absence in a step, each makes it count for a quarter as much.
