# A hung script is never restarted

**Open.** HANG

**Found by** a model reading [the project's records](../../docs/volunteering.md) (K85).

**How it shows.** `volunteer` restarts only a script that exits. A peer without a trainer can have steps wait until their deadline.

**Not tried yet.** Restart a script that has missed many steps without a call.

**Test.** None.
