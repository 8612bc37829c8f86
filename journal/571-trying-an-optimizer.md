# Trying an optimizer before it is the run's

## The problem

A run's optimizer is fixed by its first recipe, and no edition can change its class. Two kinds were accepted and then spoilt the run:
one whose [moments were in no state](bugs/unsaved-moments-split-the-replicas.md), so that a restart split the replicas unseen, and one that [amplifies rounding](bugs/soap-stalls-on-unlike-processors.md), so that unlike processors aborted every step.

## The rule

`vetting.check` judges by behaviour, and knows no names. It takes 32 steps on seeded gradients, three times over:

1. Without a break, with a save after step 7.
2. From that save, in an optimizer and a scheduler as they were built. Every step's weights and settings must be the same to the bit. If an attribute or a closure's variable differs after the load, it goes on for 1,024 steps, as that may be a count.
3. With the last bit of half the gradients changed, and other random draws. Each kind of state must be within its sketch's tolerance. A thousandth of the values is left out, since Lion's signs flip and it is sound.

It runs on a copy with the smallest tensors. A copy shares closures and globals with the original, so state that hides there is further on in the second run, and shows.
If no copy can be made, or the copy moves no weight because a closure holds the real ones, it runs on the optimizer itself, and undoes that. torch's own classes are not rehearsed, but their schedulers are.

## Held against real processors

Of pytorch-optimizer 4.1.2, 119 classes could be built from a list of weights, and 112 were accepted before. Each took the same 60 real gradients of a small network twice: on this processor, and with `ATEN_CPU_CAPABILITY=default MKL_CBWR=COMPATIBLE`.

| | Classes | Accepted now |
| --- | --- | --- |
| Within a third of the tolerance | 98 | 98 |
| 5.7 to 54,000 times the tolerance: SOAP, Shampoo, KLSOAP, KLShampoo, SPlus, Alice, LoRARite, Gravity, ASGD | 9 | **1** |
| Cannot step on these gradients alone | 5 | 0 |

The miss is that package's `ASGD`, whose rate follows from a difference of norms. Its rates ended 950 tolerances apart, so its run would stall, and give no wrong model.
A rehearsal took under a second for all but one class, on tensors of 5,120 values.

## What failed

- **Gaussian gradients** passed Shampoo, which real ones put at 20 tolerances. With one lasting direction of four times the noise, the rehearsal finds 22.
- **Settings compared in their dict's order** declined Prodigy and DAdaptAdaGrad, as a load adds their keys in another order.
- **The optimizer's own rate** moves no weight in a warm-up, or in bfloat16. The rehearsal sets 1/64.

## What lost, by argument

- To decline any attribute that a load does not restore. Harmless counts and scratch space would be declined.
- To rehearse hooks. They know the real model, and would log, and feed a moving average, with false gradients. [602](602-a-users-round.md) checks them in the real updates instead, and declines `ASGD` too.
