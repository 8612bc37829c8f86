# Changing precision in mid-round

**The problem.** With a target, each member sends at a precision of its own, and one whose link falls must finish more coarsely.
By then owners have averaged some of its parts, mirrors hold copies, and results are on their way to everybody. The committed bytes must
still follow from the receipt. The danger is a new kind: all digests can agree, and the result still not be the receipt's,
because one chunk was averaged from a part that the receipt says was coarser.

## Who decides a coding

| Option | For | Against |
| --- | --- | --- |
| The sender, as each chunk leaves | It reacts at once, and wastes no byte. | Only the sender knows what it sent. If it dies or restarts, the receipt must be pieced together from its owners' reports, and two lives may code one chunk in two ways. |
| The conductor, with a new attempt | It needs no new mechanism. | Everybody downloads the result again: up to 55 s of 180, for one peer's trouble. |
| **The conductor, within the attempt** | The codings are in the schedule, so the record, the takeover and the receipt get them for nothing. | The sender hears half a second late, and some parts are sent twice. |

We took the third, on reasoning alone. It rests on one rule: all that a member holds is coded as its schedule says. Frames name their coding,
a member takes no other, and a new schedule makes it forget the chunks that changed. Reports count only under the current schedule, as
they always did. So the commit core needed only two proposals, and the codings in its tag.

A result that was already whole is put aside and not patched. It may have been reported, and a deposed leader may yet commit it.

`TestNothingOutlivesItsCoding` gives four members in linked groups new codings at different times, with frames of every kind under way, and
holds their digests to those of a calm round. The simulator's judge recomputes every average with a coder of its own.

## Ranges of turns

The plan was that a coding belongs to a range of the vector. But chunks leave in an order that hops over the vector, so that all slices advance
together. What is left of an upload is then the tail of every slice: 35 ranges for 35 owners, and 35 more after the next fall.
In the order of sending it is one range. So ranges are of turns, and a member has at most eight.

They also give fractions of a bit: 3 bits for the first fifth of the turns, and 2 for the rest. And every slice has the same mix,
so the forecast needs only a mean size for each member's parts. The ranges that it had been given in advance were removed.

## One precision for the result

A result in ranges could be made coarser from any point on. With one precision it must be made anew, which pays only early: from 8 bits to 4,
in the first half of the download. We accepted that. A result's file then has chunks of one size, so fetching, keeping, replaying
and restoring did not change, but for the bits in the file's name. A fall from no loss, the case that matters most, gains until seven eighths are done.

Means between linked groups travel in at least 8 bits. At the result's 4, they would double its noise, and they are few.

## The size of a chunk

A chunk must have the same values at every precision. With the usual 4,096, a part of signs has 576 bytes, and its frame adds 15%:
21 s for the slowest uplink of `five-gigabytes-64`, which has about 20 to spare. With 16,384 it is 4%. The price is frames of 64 KB when nothing is lost.

## Nothing before the first byte, and little after the last

A hand-in was named by its hash, so no byte could leave until all 5 GB had been read. With a target the name is random, and parts leave
if the inspection has not ended within 20 ms. The inspection and the sending share each chunk's checksum, whichever reads it first, so a trainer that changes its
file is still caught. The conductor hears of the hand-in only when it has passed. The price: a restarted peer cannot take up its own hand-in again.

The result is decoded as it arrives. That file may lie on the disk for minutes, so it is read back against checksums before a trainer gets it.
Without that, a bad disk could give a wrong average. But on a machine of one core the pass took 7.3 s after the commit, of a round of 179.6.
So a large file is now read back while its last sixteenth arrives, and again whenever that reading grows stale. Our first version made it worse, 10 to 15 s:
a check that had not ended by the commit was joined by a second whole pass. The reply now waits for the first.

## Wrong guesses

- **That the squares of a coded block would do for a pipeline's norm.** They are those of the decoded values only to nine digits, and count
  the padding. The simulator demands the norm of just what trainers get, so the result is decoded for it.
- **That the planner would relieve a fallen owner by itself.** It looked for no layout that ends sooner than a whole vector's upload. For
  a member that had sent nine tenths at 7 bits and then fallen, that was 45 s, so it kept its slices, and 5 of 176 seeds aborted a round. The bound is now the upload that is left.
