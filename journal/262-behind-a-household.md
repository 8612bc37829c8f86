# Behind a household's upload

**Problem.** On a starved machine, the short soak on rough lines [omitted a sound peer](208-cruising-on-a-slow-line.md). Its log showed why. The household's upload keeps half a second in the router's queue, so acknowledgements
come two samples late, and in heaps. A sample such as "delivered 1.06 of 6.78" passed for a fall, and took the rate from 25 Mbit/s to 0.5. What is delivered cannot exceed the budget, so each further lull took it lower.

Two rules now apply where the queue is over 0.1 s:

- A line that carries half of what it is offered adds half a second of delay each second. So it is believed to fall behind only by as much as its delay grows.
- A spurt's first sample is set aside if the next delivers three times as much. Its bytes were still in the queue.

Six soaks ran on each four cores of a busy machine. The figures are that sender's budget behind the queue, in Mbit/s. Its line has 50, and the deadline needs 1.6.

| | Soaks | Its lowest, in the median soak | Its median there | Soaks in which it fell below 1.6 | Omitted |
| --- | --- | --- | --- | --- | --- |
| Before | 12 | 1.0 | 8.2 | 8 | 0 |
| The first rule, and a cruder second | 12 | 4.2 | 12.6 | 1 | 0 |
| **Both** | 24 | 4.5 | 18.8 | 1 | 1 |

The first two rows ran side by side. Omissions are too rare to tell the builds apart: the old one had had 1 in 12 before.

## What is left

**That one omission has another cause.** The peer had uploaded after 3 s. Slices moved after 7 s, when its budget was 27 Mbit/s, and it was dropped after 10.6 s, before its last parts for their new owners had arrived.
Why those stood still for 2 s was not traced. A leader was paused meanwhile. With a load of over 150 and no priority, soaks of either build omit peers and abort rounds.

The one fall came from a single flow's delay of 0.74 s. To go by overdue bytes alone would mend that, but the fluid model has none, so it was not kept.

A newcomer also takes the conductor's guess again at each pace, until it has had a second without losses. We saw a line of 1 Mbit/s go back to 30 three times. To forbid that for 3 s after the line was full
gave rounds of 45 and 48 s against 45 and 42, on a starved machine. It is not in.
