# Code that was published after 64 aborts waited for half an hour

**Fixed.** HANG

**Found by** two models testing from outside, one the core and one the organiser's commands.

**How it showed.** Published code gave NaNs for four minutes. All three volunteers then ran the correction, with equal settings, and no step began.

**Cause.** The poll looked for the last commit's members only 63 steps back. With none, nobody had a majority. So it was if all of them had been revoked.

**Fix.** It jumps over aborts by the receipts' count of them. With no member left, the newest plan's seats vote.

**Test.** `TestThePollsMembersAreFoundBehindAnyNumberOfAborts`, `TestMostOfTheSeatsDecideIfNoMemberIsLeft`.

**Cost.** None.
