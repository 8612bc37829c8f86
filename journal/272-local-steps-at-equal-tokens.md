# Local steps against overlap, at equal tokens

**The problem.** [The race](179-racing-real-training.md#local-steps) left local steps untuned, and overload spoilt its narrow half. What a method learns from the same tokens needs no clock,
so `scripts/benchmarks/pipeline-race/learning.py` measures that in one process. It has a Llama of 0.5M parameters, four stages of four replicas, random routes, and 400 batches of 4,096 tokens.

| Held-out loss | Wide, seed 1 | A boundary of 16 values, seeds 1 to 3 |
| --- | --- | --- |
| Plain steps | 1.485 | 1.595, 1.619, 1.609 |
| The same after 300 batches | | 1.703 |
| Overlap | 1.539 | 1.571, 1.750, 1.646 |
| 2 local steps, outer momentum 0.3 | 1.510 | 1.637, 1.697, 1.614 |
| 5, momentum 0.3 | 1.511 | 1.689, 1.755, 1.650 |
| 5, momentum 0.5 | 1.726 | 1.868; at half the inner rate 1.761 |
| 5, momentum 0.7, a third of the inner rate | | 1.965 |
| 5, momentum 0.9 | 2.560 | 2.483 |
| 20, momentum 0.5 | 1.930 | 2.083 |
| 20, momentum 0.9 | 2.301 | 2.402 |

The outer rate is 0.7 throughout. Only local steps were tuned, on seed 1.

**The wrong guess** was that local steps learn far less. That came from DiLoCo's outer momentum of 0.9, which does not suit so short a run. With an outer step that is little more than
the replicas' mean, two local steps learn as much as overlap. Five learn a little less on the narrow boundary, and no less on the wide one.

**The choice.** Overlap hides most of a round, two local steps save half of one, and five save four fifths. So on this evidence neither wins on either boundary, though that is reasoned and was not timed.
Overlap stays in the product, as it keeps the user's one optimizer and its rate. Local steps bring an inner state that joiners lack, and an outer momentum whose usual value did great harm here.
They stay in `scripts/benchmarks/pipeline-race/variants.py`, and need no change to the protocol. They are the thing to try where a round takes several times as long as a step's microbatches.
