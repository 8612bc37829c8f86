# A bound on an activation's error

## The problem

[The audit](185-checking-overlap.md) saw one short tensor in 1,000 exceed the error that its sender had named, by up to 11%.
And a parcel that did not fit was coded again with four times the error, in silence, so that later tokens decided how earlier ones were rounded.

## What can be promised

The audit measures a row against its distance from the mean of *all* rows. No coder that rounds a row before it sees the next can bound that for all values:
the last row can put the mean on top of any other. So there are now two things.

- **A bound for any values**, against the mean of the rows so far, for every beginning of the tensor. The sender sums the error that each row really has, and a row's step is never so long
  that its worst dither (three times the usual error) could use more than the rows before have left. A step depends on earlier errors, but not on its own row's dither, so there is no bias.
- **The audit's measure, unchanged**, is missed so rarely that we have not seen it. The misses came from the second to fifth rows, which were up to nine times nearer to the final mean than to the running one.
  The running mean discounts vast rows, and the plain one does not. The sender now keeps both and takes the nearer, and the first rows aim far lower.

## The options

`go test ./internal/pipeline/activation -v -run 'Short|Labs' -short-tensors 200000`, on the audit's kind of values. Row n aims at the error divided by the first column.

| | Over the error, of 200,000 | The worst | Bits for 51 rows, forth / back |
| --- | --- | --- | --- |
| Before: 1.01 + 1/n + 0.3/sqrt(n), one mean | 100 to 200, by earlier counts | 1.11 | 4.81 / 3.08 |
| 1.02 + 4/n², both means | about 200 | 1.20 | 4.92 / 3.16 |
| 1.02 + 16/n² | 14 | 1.07 | 5.09 / 3.31 |
| 1.02 + 2/n + 40/n², where finer rows also weigh more in the running mean | 1 of 100,000 | 1.08 | 5.35 / 3.56 |
| **1.02 + 2/n + 40/n²** | **0** | 0.93 | 5.33 / 3.54 |

In a model without dither, the second mean alone took the worst of 24,000 tensors of 16 rows from 1.45 to 1.09.
Short tensors pay half a bit. One of 3,276 rows pays 0.04 (4.22 / 2.65 bits), so a real microbatch grows by 1%.

## A parcel that does not fit

It is refused, with its size. Letting it through was the other way, but a station's bound on the memory that neighbours can take counts on twice the usual size.
