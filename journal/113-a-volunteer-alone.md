# A volunteer alone

A lone member sends nothing, so its link stays at the first guess of 8 Mbit/s. That did harm twice.
The figures are of 100M values between processes on loopback, with limits of 1 Gbit/s, in single runs on a machine under heavy load.

## Its vector was cut to one bit

With a target of 10 s it sent 1 bit a value and got a result of 4, which is an error of 76%. The choice of bits asked what each
member's links could carry, and not whether anything would cross them.

A member is now *alone* if no other peer sends or may own. Its own links then limit neither its parts nor its download. The time to
serve the result still counts if an archive or another seat will fetch it. With nobody to do so the error is 0, and the step takes 1.5 s in place of 3.2, as nothing is coded.

To give a lone member boundless links in the conductor would have been shorter. But an archive's copy does cross the uplink, and a step of one waits for it.

## Its first step in company crawled

The first guess was that senders speed up too slowly. They do not: two fresh peers took 8.0 s for their first step, and 4.1 s for the next.
But where one had taken steps alone, the first step of the two took 24.6 and 29.1 s. Its sender sat at 21 Mbit/s with a budget of 28, for 24 s.

Every finished round or rehearsal marked its seats as measured, even with no flow. The pacer fills the link of a peer that is not measured, and gives any other
only what it is believed to carry. So the sender never used up its budget, and never raised it.

A seat is now marked only if it had a flow, or is in a pipeline. That step takes 6.5 s, and with a target 4.8 s in place of 22.3.
Its bits are still chosen on a guess, as in any first step that does not wait for a rehearsal: 2 a value there, and 8 in the next.
