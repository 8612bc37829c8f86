# An old limit of a site's link made a sound peer late

**Fixed.** PROMISE

**Found by** the simulator's sweep: `archive` 910121.

**How it showed.** Long after its site's uplink had recovered, a member was paced at a third of what the deadline needs, and was dropped for its upload.

**Cause.** A shared link is divided among the stages by their peers behind it, and its limit is tried again only while it is filled. The other stage did not use its part.
A peer's own links were offered what the deadline needs, whatever was believed of them, but shared ones were not.

**Fix.** So are shared links, unless they were found full in the last 4 s.

**Tests.** `TestAnOldLimitOfASharedLinkMakesNobodyLate`, and the seed.

**Cost.** A shared link that is indeed too slow for the deadline is overfilled for a moment every few seconds.
