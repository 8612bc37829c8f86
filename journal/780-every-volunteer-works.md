# Every volunteer works

**The problem.** In [`everyone-640`](626-the-new-step-at-640.md) all 288 lines of 20 Mbit/s or less rested. The aim was to seat them, give them a fifth of the work, and have a step of 6 to 7 s.

**The answer.** They can all be seated at no cost that was measured, and then do 11 to 13% of the work. **They make the step only a little quicker, and with more of the work it got slower.** So the fifth is missed.

## What each line could do

Reckoned for a stage in the middle, with 91% of a line as goodput. A microbatch puts 235 kB on an uplink, and the vector 2.5 MB for each bit a value.

| Up/down, Mbit/s | In a stage of 20 | Bits | Upload, s | Result, s | Microbatches a second: link | GPU, in the mean | In a step of 6 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10/100 | 3 | 1.5 | 3.3 | 0.8 | 4.8 | 19 | 13 |
| 20/200 | 6 | 2 | 2.2 | 0.4 | 9.7 | 14 | 37 |
| 50/300 | 4 | 2.7 | 1.2 | 0.3 | 24 | 22 | 85 |
| 100 | 3 | 3.2 | 0.7 | 0.8 | 48 | 20 | 120 |
| 400; 1,000 | 2.5; 1.5 | 3.6 | 0.2; 0.1 | 0.2; 0.1 | 194; 484 | 22; 44 | 130; 265 |

So the microbatches need **D** = 5.6 s on the fast lines' GPUs alone, and 4.8 s with everybody. But two steps are open, so a step takes at least (D + L) / 2, where **L** is the last trip, the round and the commit.
A slow line lengthens L by more than it shortens D:

- Its upload begins when its last gradient is back, and shares the link with the next step's parcels. 2.3 s of bytes took 5.5 s.
- **Noise ties its bits to its work.** At 0.75 bits a part's noise is 1.38 times its weight, so lines with 2% of a stage's microbatches use 60% of the bound. More work means more bits, and so a longer L.

A third open step would make D the limit, and slow lines worth a seventh of it. That is a question of learning, and was not tried.

## Why they rested

The planner chose bits once, for all peers as one stage, and gave each slow line the weight of a link without a round. It predicted 9.3 s for an even mix that a simulator ran in 7.2.

## Measured

Half of `everyone-160`: 80 peers, eight stages and 750 microbatches, with no faults. A figure is the mean of 6 to 8 steps of **one run**, each with its own plan, so **differences under 0.4 s mean nothing**. The runs were cut off before their ledgers were read, so none was judged in full.

| | At work | On slow lines | Step, s |
| --- | --- | --- | --- |
| Before, at `1decff51`: the lines of 10 Mbit/s rest | 85% | 16% | 7.7 |
| Rates by each way's bytes, and each stage's own bits; all slow lines rest | 55% | 0 | 7.5, 7.7 |
| The same; those of 20 Mbit/s work | 85% | 16% | 8.0 |
| The same; all work | 100% | 15%, 18% | 8.3, 8.7 |
| All, and rounds have 74% of a full uplink in place of half | 100% | 17% | 8.5 |
| All, and those behind NAT stand with their sites | 100% | 16% | 8.4 |
| **All, and slow lines keep a reserve** | 100% | 11% | 7.8 |
| The last three together | 100% | 15% | 8.6 |
| **The reserve, the sites, and a leeway of 12% in the bits** | 100% | 11% | 7.5 |
| That, with [parcels by age](770-the-order-of-parcels.md) | 100% | 12% | 7.3 |
| **With all that follows below**, over 9 steps | 100% | 13% | **7.0** |
| That without the slow lines, beside a busy disk | 55% | 0 | 7.6 |

In that run of 7.0 s, the last gradient is back 9.2 s after a step may open, and the commit comes at 14.0. The GPUs need 5.0 to 6.1 s. The judge found no wrong average in it, and an error of 0.038 at most.

Two larger runs had only the table's tenth row, and the lines of 10 Mbit/s rested in both. Each had churn and the death of 5%, and no abort.
`everyone-160` on 32 cores took 7.2 s a step over 15 steps, with 12% on slow lines. `everyone-640` took **9.7 s, where it had taken 8.8**: see [the leader's cores](781-placing-by-the-slowest-stage.md#the-leaders-cores).

## What changed

- **A rate goes by the bytes that cross each way.** It took activations and gradients for equally long. The last stage's links were underrated by 30%, and its GPUs got 7.7 s of work in a step of 7.75.
- **The slowest lines keep a reserve**, which grows with the square of the time that they need for one bit a value. A line of 10 Mbit/s gets 3 microbatches, and one of 20 gets 25.
  The share is fixed at a step's opening. When it followed the link's estimate, lines of 20 Mbit/s yielded cells 387 times in 22 steps of `everyone-640`.
- **The first stage's links are dealt less.** All its activations are ready at once, and it hands in last: its round took 5.4 s where the others' took 3 to 4.5.
- **Bits go by what parcels leave of each link**, and so does the receipt's forecast. With overlap a round may take 12% longer than it must: in the simulator, the last 2% had fast lines send 32 bits.
- **Slow lines behind NAT stand with their sites**, and use a relay where two meet. At the ends of the lines, the same microbatches met one in every second stage.

The second half of the second item, the third and the fourth came with the table's eleventh row, as did [the planner's changes](781-placing-by-the-slowest-stage.md). None was measured by itself.

## What gained nothing

These are from a simulator of fluid links around the real choice of bits, which is not kept. It ran `everyone-160` in 6.6 to 7.2 s whoever worked, and was up to 1.2 s too quick where slow lines were full.

| | Step with all at work, s |
| --- | --- |
| As dealt today, with an even mix | 7.1 |
| **Slow lines get only the first 60% of the order**, so that they hand in early | 7.0 to 7.2 |
| Only the middle half | 7.2 to 7.5 |
| The round before the next step's parcels | 8.0 |
| Slow lines only in the last four stages; only in the first and the last three | 7.9; 7.4 |
| Bytes priced by the time that they take a link | 7.1 |

I expected most of the first. But no hand-in may leave before the step before has committed, which is about when such a line is done anyway. And its upload then lies across the very part of the next step in which it should work.
With the round first, a worker's last gradients wait behind its own upload, in stage after stage: a step took 12 s until they were exempt.

## What is left

- In stages of ten, slow lines are among the 12 holders that serve a checkpoint, and spend up to 14% of their uplinks on it.
- Lines of 10 Mbit/s together do 1% of the work, and each is one more worker whose death a step must notice. A stage with four of them had the last result in half of the steps. The planner idles them only if that gains 5%.
- A worker's first deal is the leader's guess, which has no reserve. So slow lines shed cells in their first two steps, and a run's first step is long.
- A joiner on such a line needs three minutes for its state. Nothing was done about that.
