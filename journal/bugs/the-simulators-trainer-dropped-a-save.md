# Two of the simulator's ends lacked their checkpoint by its own fault

**Fixed.** MINOR

**Found by** the simulator (K12): `ties --heavy --ahead` 703003930, `states` 700002277.

**How it showed.** The last step had no checkpoint after an abort, or beside an archive that never got its first weights.

**Causes.** The simulated trainer dropped a save that may wait once an aborted step followed. The PyTorch client keeps it, but the API's words allowed either.
And it did not ask the ledger again after "no peer has the first weights", as a peer does.

**Fix.** It does both, and the API says that only a result cancels such a save.

**Tests.** Both seeds.

**Cost.** None.
