# The organiser's factor and local steps

## The problem

`--learning-rate-factor` scaled only DiLoCo's outer step, so local steps at too high a rate still diverged: a loss of 44,600, against 1e-6 in one process. Stored runs must replay as they ran.

## The options

| Option | |
| --- | --- |
| Local steps have the last step's factor, their change is divided by it, and the outer step keeps it | Built in 93b2f192, taken back in cafd21b2. A return from 0.1 to 1 made one outer step tenfold. |
| The same, with the open step's factor | Not built. `set` may take effect in the open step, after a trainer has handed in, as in a pause. So the tenfold step stays. |
| **Local steps have it, and the outer step none** | Built. Nothing is divided, so a factor that is learnt late is only late. |

Each local step takes the factor from the status, which it asked for anyway. Receipts say `factor_announced`. One without that is an older release's, and its outer step is scaled as before.

## What it leaves

The outer optimizer's momentum is not scaled, so a new factor takes full effect as that decays, just as a scheduler's change does.
Local steps that had another factor than their step's [are taken anew](bugs/local-steps-in-a-pause-keep-the-old-factor.md).
