# A leader whose first tick took over 12 s restarted for ever

**Fixed.**

**Found by** a run of 640 on starved machines ([591](../591-where-the-time-goes.md#a-start-that-failed)), and left open by [692](../692-nobody-at-the-controls.md).

**How it showed.** The run never started.

**Cause.** The watchdog allows work the time that it has lately needed, but learns that only from work that ends. After four times its patience it ended the process, and the next knew nothing.

**Fix.** A worker that follows a crash is ended only after 64 times its patience, which for a tick is 192 s. It gives the lead up as soon as ever.

**Test.** `TestSlowWorkCostsOneRestartAtMost`. It was not shown with 640 starved processes.

**Cost.** A coordinator that gets really stuck a second time restarts after three minutes, and not 12 s. That holds a run up only if it is the only one.
