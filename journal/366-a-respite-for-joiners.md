# 366. A respite for joiners

**Problem.** [Fast peers never got back in](bugs/fast-joiners-never-get-in.md) beside a lone member on 1 Mbit/s. A result took that link 3.1 s for each joiner, microbatches shared it, and a step came every 3 s.
A round that waits one deadline adds a result too, so waits of 6 s gained nothing.

**Rule.** If a pipeline's stage has one or two members, and a joiner fetches under twice what the steps add, no further step begins until it is level. No round is open meanwhile, so none waits in vain.
A respite ends after a deadline without bytes, and lasts ten at most. Each in vain doubles the time to the next, and after three the joiner is told which deadline it needs. One whose own link is too slow gets none.
`Supply` and `IsStarved` are gone.

In the simulator, with a deadline of 6 s, joiners come after 20 s:

| A result takes the member | Before | In after |
| --- | --- | --- |
| 1 s | in after 70 s | 43 to 77 s |
| 2, 3, 4 or 5 s | not in after 280 s, and told 17 to 32 s | likewise |

| Tried | Result |
| --- | --- |
| Only a falling lag counts as a gain | The audit's `spares` failed. With three joiners a result takes 9 s, so every respite ended before the first was whole. |
| Any bytes count as a gain | In `hangs` 550, chatter kept a pause going for 40 s beside a hung trainer. Now it ends with the trainer's calls, and bytes count up to twice the lag. |
| No round waits for a joiner that lacks over one result, in any run | Without microbatches, none of five fast joiners got in within 200 steps, where three do. |
| Wait again at once for a joiner that has gained | No change in those five, nor in `ties` 8003167. |

**A wrong guess** was that the lone member's results were lossless. Most had 7 bits.

**Not built** for runs without microbatches. There a hand-in begins the step, so a respite would be a wait past the deadline, or a refusal that scripts need not expect.

**Cost.** The whole pipeline stands still, for 30 s in one run of `spares`. A key that only claims traffic pauses a small pipeline for up to a quarter of the first hour. `status` names it.
