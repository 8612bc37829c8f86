# Recipes of 50,000 tensors

**The problem.** A call to a coordinator may have 1 MiB, which was 5,000 to 10,000 tensors. A mixture of experts with adapters has more, and 50,000 take up to 10 MB. The ledger's records end at 8 MB.

| Option | Against |
| --- | --- |
| Raise both limits, or have gRPC compress | Any key could make a coordinator hold 32 such calls, and Raft would carry 10 MB for each new backer. Not built. |
| Keep only a digest | A refusal could not say which tensor differs, and the organiser's file could not be cut for a stage. Not built. |
| **Pack each stage's list with zstd** | A few bytes may stand for many, so a caller pays by the size that the frame declares, and what comes out goes through the door |

50,000 experts' names pack into less than 200 kB. A list that is packed like the run's is neither decoded nor compared, so only the first trainer costs much. That was not timed with a crowd.

**What went wrong.** With the recipe accepted, a run with first weights still waited for ever. The file's header left as one message of over 4 MB, and the peer took gRPC's refusal for
"another peer is reading". The list of digests would have been too long as well, and is now packed too. Then a test with names of 800 bytes had honest first weights called false, as a header
may have only so much for each tensor. So a recipe's bytes are now bounded by its count too.

**Results.** With 50,000 tensors and the organiser's weights, the wrapping took 90 and 105 s in two runs, at a load of over 100 on 32 cores. The first step took 41 and 48 s, and the second 98 s and over 140.
A newcomer came level in 60 s, and had the same weights after a step together. With 10,000 tensors the first three were 18, 5 and 7 s. So a step grows faster than the count, which was not explained. A profile at 20,000 has over half of the wrapping in 48 walks of the modules, in Python.

**Not done.** The description of the organiser's file is still one plain record of at most 8 MB, which an export of this size with an optimizer's state would exceed.
