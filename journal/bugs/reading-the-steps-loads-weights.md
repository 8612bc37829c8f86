# Reading `steps` from another thread loaded weights amid an update

**Fixed.** CRASH

**Found by** a tester of the clients, on real processes.

**How it showed.** A thread showed `optimizer.steps` five times a second. The trainer died within a few steps.

**Cause.** A replica has no state during an update, as after an interrupted one, and the property then caught up.

**Fix.** It catches up only in the thread that last stepped, and only between its calls. Any other reader, and a hook, gets the last step that was reached.

**Tests.** Python: `test_reading_the_steps_amid_an_update_loads_nothing`.

**Cost.** None.
