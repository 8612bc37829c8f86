# A fast newcomer is taken for a slow one

**Fixed.** Lost time

**Found by** a model reading the plans of a run of 640 volunteers.

**How it showed.** Newcomers on lines of 400 and 1,000 Mbit/s were believed to have 13 to 44, minutes after they had begun to work.

**Cause.** A newcomer's probe ended once it had outdone a quarter of its stage's workers. Where slow lines work, that is at once, and a line that is dealt little shows no more.

**Fix.** The probe takes two seconds at least, and goes on while the line shows more.

**Test.** `TestAProbeGoesOnWhileItMayShowMore`.

**Cost.** A few more seconds of filler for each fast newcomer, which is fetching its state meanwhile.
