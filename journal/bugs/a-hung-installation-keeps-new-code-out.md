# An installation that hung kept all later code out

**Fixed.** HANG

**Found by** a model [listing every wait](../367-every-wait.md).

**How it showed.** A volunteer waited for its installer without end, also after the organiser had published code without the package that hung. `status` said only that no peer ran.

**Cause.** Nothing asked the run during an installation, and the present code went before the coming.

**Fix.** Every 20 s the launcher asks which code is the newest, and ends an installation that other code has since replaced. Coming code is set up first. Before the peer has started, `status` says since when it has been setting up.
A time limit was not built: a slow line may take any time.

**Tests.** `TestNewCodeEndsASetUpThatHangs`, `TestStatusTellsOfAnInstallation`.

**Cost.** A volunteer that starts during a change of code may hold a seat while it sets the old code up.
