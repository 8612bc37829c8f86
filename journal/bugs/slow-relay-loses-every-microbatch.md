# Behind a slow relay nearly every microbatch was lost

**Fixed.** PROMISE

**Found by** the review of `394f3b0`.

**How it showed.** With no fault, a relay of 10 Mbit/s and activations of 4 MB lost all the microbatches of step after step.

**Cause.** Nothing held a sender to its relay's speed. The relay dropped what had waited 4 s, notes too, so live neighbours counted as gone. The dealer's patience left relays out.

**Fix.** A sender keeps a window of bytes on their way through a relay, which the echoes of its notes open. The dealer shares 4 s of the relay's link, and 32 MB at most, among its senders.
The relay has a queue for each pair and serves them in turn, so all go on hearing each other. It drops only a queue that has stood still for 4 s. Patience counts the relays' time.

**Test.** `TestASlowRelayCostsTimeButNoMicrobatches`.

**Cost.** One pair gets a window in each round trip and no more, and sends more notes. A course has one more field.

**Attacked** by somebody else: 2,500 random swarms with slow relays and no faults. [A few still lose microbatches](slow-step-is-cut-short.md).
