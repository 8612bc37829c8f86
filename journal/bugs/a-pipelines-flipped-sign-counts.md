# A flipped sign in a pipeline counts until it is revoked

**Open.** WRONG

**Found by** [reading](../603-attacking-the-arguments.md#shared-data). The argument for [attacks that look like honest work](attacks-that-look-like-honest-work.md) does not cover members that share their data.

**How it shows.** A member negates its gradients. With three microbatches a peer, [it was not named in 100 steps](../560-the-guard-gets-its-evidence.md#on-real-processes).

**To try.** Have a second member repeat one microbatch in a hundred.

**Test.** None.
