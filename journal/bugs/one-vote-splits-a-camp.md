# One key's vote could split the sound replicas into two camps

**Fixed.** SECURITY, HANG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** The first seat sent a sketch at the edge of the tolerance. Of five sound replicas that only rounded differently, two were within its reach and three were not. That made a tie. With other numbers the smaller part is refused.

**Cause.** A camp was measured from its first vote, whoever cast that.

**Fix.** The first votes of the four largest camps each get a turn to found one, and the largest camp stands.

**Tests.** drift: `TestElections`.

**Cost.** Up to five passes over the votes in place of one, and only when they differ.
