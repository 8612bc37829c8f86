# A key that never trained still gave joiners and the archive its own weights

**Fixed.** WRONG, SECURITY

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** The simulator's new story `lies` has a key that saves false weights as soon as a step is decided, and calls them vouched for.
Where it had a seat and never handed in, the archive or a trainer took them in one seed of five.
Where it was a member, a run could end with its bytes in the archive, though two honest keys had saved the same true ones.

**Cause.** Its bytes were passed over only while a member *had* that step. None has just after a commit, or while the members are silent, and what joiners were offered ignored even that.
And a parting peer was let go once any two others stayed, of which the forger was one.

**Fix.** The bytes of one key that has not trained are offered to nobody until every recent member is revoked or outvoted, or says itself that it is stuck. Before the first commit they never are.
An abort's receipt names the keepers of the last commit, so a new leader knows of members too. A parting peer counts only on others for whose bytes as many keys stand as for its own.

**Tests.** `TestAKeyThatHasNotTrainedIsNotCopiedWhileAMemberMayComeToThatState`, `TestOneKeysOtherBytesLetNoHolderOfTwoKeysBytesLeave`, `TestLieSeeds`.

**Cost.** A receipt has one more field. If the members vanish, an honest peer that was none must hand in once, or they must be revoked, before others may copy its state.
A forger that does hand in is [a member](lying-member-feeds-joiners.md).

**Also.** A replica that reloads for rounding was given the newest close state, whoever's it was (`lies` 91110118). It now gets two keys' bytes first: `TestAReplicaThatHasDriftedIsOfferedTwoKeysBytesBeforeOneKeys`.

**What failed.** The first version stalled a tie for good (`ties` 91220186 with a target and large states): after a change of leader, the party with the only agreed state passed for a stranger,
and the stuck member's later state still counted against it. A stuck member now bars no offer: `TestAStuckMemberIsOfferedTheAgreedStateThatOnlyAnotherKeyHas`.
It also had the organiser offered a rollback past a true state (`archive` 6200063 with large states): the members were wiped, and only a newcomer had the archive's copy, which had rotted since.
Waiting for silent members only while they had their seats mended that, but [let a forger in](a-stranger-outwaits-a-sleeping-member.md), and is undone. The organiser now revokes them.
