# With several trainers, `finished` counted lost microbatches

**Fixed.** WRONG

**Found by** a model testing the local API from outside.

**How it showed.** The guide's loop left two of eight microbatches out, on machines with two trainers. An average of 0.6 with a weight of 10 was committed, in place of 1 and 6. PyTorch's `Stage` keeps its own weight, and was right.

**Cause.** A trainer's backward passes were counted as they were given out.

**Fix.** They are counted by their answers, as in a peer.

**Test.** `TestALostMicrobatchIsNoneThatItsTrainerHasFinished`.

**Cost.** None.
