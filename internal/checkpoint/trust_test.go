package checkpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func agreed(step uint64) *pb.Snapshot { return checkpoint.Vouched(snapshot(0, step, "agreed"), true) }

func trained(p checkpoint.Peer) checkpoint.Peer {
	p.CountedIn, p.Standing.Trainer = &pb.Position{Step: 10}, &pb.Position{Step: 10}
	return p
}

// tiedAt11 has had one replica alone from step 4 to step 9.
func tiedAt11() *pb.Receipt {
	return &pb.Receipt{
		Step: 11, Aborted: "tied", Sketched: true, AgreedStep: 3, DisputedStep: 11,
		Tie: []*pb.Volunteer{{Id: 1}, {Id: 2}}, Dispute: &pb.Dispute{AfterStep: 3, BeforeStep: 11},
	}
}

func startOf(last *pb.Receipt, standing *pb.Standing, peers ...checkpoint.Peer) checkpoint.Way {
	return checkpoint.Cheapest(standing, checkpoint.Take(peers, []*pb.Receipt{last}).Advise(standing, &pb.Position{Step: last.Step}, resultBytes))
}

func TestATieIsRecomputedFromTheLastStateThatBothSidesHad(t *testing.T) {
	lone := snapshot(0, 9, "lone")
	for name, c := range map[string]struct {
		other checkpoint.Peer
		from  uint64
	}{
		"has recomputed": {holder(2, agreed(3)), 3},
		"has copied":     {holder(2, agreed(3), lone), 9},
	} {
		alone := holder(1, lone)
		if way := startOf(tiedAt11(), alone.Standing, alone, c.other); way.Step != c.from {
			t.Errorf("the other side %s, and it starts from step %d", name, way.Step)
		}
	}
	if digests := offered(tiedAt11(), &pb.Standing{Stuck: true}, holder(1, lone), holder(2, agreed(3))); !slices.Equal(digests, []string{"agreed"}) {
		t.Errorf("a third replica is offered %v", digests)
	}
}

func TestOneReplicasWordIsRecomputedWhereThatCanBeDone(t *testing.T) {
	for name, c := range map[string]struct {
		standing *pb.Standing
		last     uint64
		from     uint64
	}{
		"a returner":        {&pb.Standing{Trainer: &pb.Position{Step: 2}}, 10, 2},
		"a newcomer":        {&pb.Standing{}, 10, 1},
		"one that is stuck": {&pb.Standing{Trainer: &pb.Position{Step: 2}, Stuck: true}, 10, 9},
		"a long way":        {&pb.Standing{Trainer: &pb.Position{Step: 2}}, 90, 2},
		"a late newcomer":   {&pb.Standing{}, 90, 1},
		"past the results":  {&pb.Standing{Trainer: &pb.Position{Step: 2}}, 100, 99},
	} {
		way := startOf(&pb.Receipt{Step: c.last, Sketched: true}, c.standing, holder(1, agreed(1), snapshot(0, c.last-1, "lone")))
		if way.Step != c.from {
			t.Errorf("%s starts from step %d", name, way.Step)
		}
	}
}

func TestTheSurvivorOfATieIsBelievedOnceTheOtherSideIsRevokedAndItCannotRecompute(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		survivor, other := holder(1, agreed(3), unvouched("true", 1)), checkpoint.Peer{ID: 2, Silent: true, Revoked: isRevoked, Standing: &pb.Standing{}}
		survivor.Standing.Trainer, survivor.Standing.Stuck = &pb.Position{Step: 3}, true
		if way := startOf(tiedAt11(), survivor.Standing, survivor, other); (way.Step == 10) != isRevoked {
			t.Errorf("revoked is %v, and it starts from step %d", isRevoked, way.Step)
		}
	}
}

func TestSnapshotsVouchForEachOtherAcrossAborts(t *testing.T) {
	later := unvouched("a", 1)
	later.Step = 12
	if digests := offered(&pb.Receipt{Step: 12, Aborted: "so", AbortsBefore: 1}, &pb.Standing{}, holder(1, unvouched("a", 1)), holder(2, later)); digests == nil {
		t.Error("nothing is offered")
	}
	if digests := offered(&pb.Receipt{Step: 12, Aborted: "so", AbortsBefore: 1, OnlySeatBefore: 1}, &pb.Standing{}, holder(1, unvouched("a", 1))); digests == nil {
		t.Error("an abort ends a lone peer's word")
	}
}

func TestWhatOneKeyCanGiveTheArchive(t *testing.T) {
	honest, forged := snapshot(0, 10, "honest"), snapshot(0, 10, "forged")
	forged.Twice, forged.Close, forged.Agreed = true, true, true
	advise := func(archived []*pb.Snapshot, peers ...checkpoint.Peer) *pb.ArchiveAdvice {
		var archives checkpoint.Archives
		report := &pb.Report{Archive: &pb.ArchiveReport{Stages: []*pb.Standing{{Saved: archived}}}}
		return archives.Hear(time.Unix(1e9, 0), 9, report, checkpoint.Take(peers, []*pb.Receipt{{Step: 10}}), resultBytes)[0]
	}
	if common := advise(nil, trained(holder(1)), holder(3, forged)).Common; common != nil {
		t.Errorf("a key that has not trained gives it %v", common)
	}
	if common := advise(nil, trained(holder(1)), trained(holder(3, forged))).Common; common.GetSnapshot().GetTwice() {
		t.Error("a member's word passes for that of two keys")
	}
	twice := advise([]*pb.Snapshot{snapshot(0, 10, "forged")}, trained(holder(1, honest)), trained(holder(2, honest)), trained(holder(3, forged))).Twice
	if !slices.ContainsFunc(twice, func(s *pb.Source) bool { return checkpoint.Same(s.Snapshot, honest) && s.Snapshot.Twice }) {
		t.Errorf("to replace a member's bytes, it is offered %v", twice)
	}
}

func TestAMembersStateThatCannotBeRecomputedIsUsedOnceTheOtherMembersAreRevoked(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		survivor, other := holder(1, agreed(9), unvouched("true", 1)), checkpoint.Peer{ID: 2, Silent: true, Revoked: isRevoked, Standing: &pb.Standing{}}
		survivor.Standing.Trainer, survivor.Standing.Stuck = &pb.Position{Step: 9}, true
		last := &pb.Receipt{Step: 10, Sketched: true, Members: []*pb.Receipt_Member{{Id: 1}, {Id: 2}}}
		if way := startOf(last, survivor.Standing, survivor, other); (way.Step == 10) != isRevoked {
			t.Errorf("revoked is %v, and it starts from step %d", isRevoked, way.Step)
		}
	}
}

func TestARunThatEndsWithOneOfTwoReplicasKilledLeavesItsLastStepInTheArchive(t *testing.T) {
	var archives checkpoint.Archives
	survivor := trained(holder(1, agreed(9), unvouched("true", 1)))
	survivor.Standing.Parting = true
	census := checkpoint.Take([]checkpoint.Peer{survivor}, []*pb.Receipt{{Step: 10, Members: []*pb.Receipt_Member{{Id: 1}, {Id: 2}}}})
	advice := archives.Hear(time.Unix(1e9, 0), 9, &pb.Report{Archive: &pb.ArchiveReport{}}, census, resultBytes)[0]
	if len(advice.Last) == 0 || advice.Last[0].Snapshot.Step != 10 || !advice.Awaited {
		t.Fatal("the archive is offered no state of the last step")
	}
	if at := advice.Last[0].Snapshot; checkpoint.IsVouched(at) || at.GivenBy != 1 || advice.Parting.GetSnapshot().GetStep() == 10 {
		t.Errorf("the survivor's word passes for more than that: %v", advice)
	}
}

func TestAKeyThatHasNotTrainedIsNotBelievedThatTwoReplicasAgreed(t *testing.T) {
	forged := checkpoint.Vouched(snapshot(0, 9, "forged"), true)
	way := startOf(&pb.Receipt{Step: 10, Sketched: true}, &pb.Standing{}, trained(holder(1, snapshot(0, 9, "lone"))), holder(3, forged))
	if got := string(way.Source.Snapshot.Digest); got != "lone" {
		t.Errorf("a newcomer loads the state %q", got)
	}
}

func TestOneKeysClaimDeletesNothingThatAnotherHas(t *testing.T) {
	for stage := range 2 {
		moved, liar := holder(1, snapshot(0, 9, "last")), holder(3, snapshot(0, 10, "forged"))
		moved.Stage, moved.SeatedIn, liar.Stage = 1, []int{0}, stage
		if spare := advise(moved.Standing, 1, moved, liar).Spare; spare != nil {
			t.Errorf("for a key of stage %d, a peer that has moved is told to delete %v", stage, spare)
		}
	}
	lone, liar := holder(1, snapshot(0, 4, "last")), holder(3, snapshot(0, 10, "forged"))
	liar.Stage = -1
	if safe := checkpoint.Take([]checkpoint.Peer{lone, liar}, []*pb.Receipt{{Step: 10}}).Advise(lone.Standing, &pb.Position{Step: 10}, resultBytes).SafeStep; safe != 4 {
		t.Errorf("a stage's only peer may delete its results up to step %d", safe)
	}
}

func TestARevokedKeysStateInTheArchiveIsTheLastResort(t *testing.T) {
	forged, last := snapshot(0, 10, "forged"), []*pb.Receipt{{Step: 10}}
	forged.GivenBy, forged.Disowned = 3, true
	archive := func(saved ...*pb.Snapshot) checkpoint.Peer {
		return checkpoint.Peer{ID: 9, Address: "somewhere", Stage: -1, Archive: true, Standing: &pb.Standing{Saved: saved}}
	}
	for want, held := range map[string]checkpoint.Peer{"older": archive(snapshot(0, 4, "older"), forged), "forged": archive(forged)} {
		if digests := offered(last[0], &pb.Standing{}, held); !slices.Equal(digests, []string{want}) {
			t.Errorf("a newcomer is offered %v, want %s", digests, want)
		}
	}
	var archives checkpoint.Archives
	census := checkpoint.Take([]checkpoint.Peer{archive(forged), trained(holder(1, snapshot(0, 10, "honest")))}, last)
	report := &pb.Report{Archive: &pb.ArchiveReport{Stages: []*pb.Standing{archive(forged).Standing}}}
	if better := archives.Hear(time.Unix(1e9, 0), 9, report, census, resultBytes)[0].Twice; len(better) != 1 || better[0].Snapshot.GivenBy != 1 {
		t.Errorf("to replace it, the archive is offered %v", better)
	}
}

func TestOneMembersBytesAreNotCopiedWhileAnotherMemberHasOthers(t *testing.T) {
	testkit.KnownBug(t, "lying-member-feeds-joiners", "a newcomer is offered the forged state")
	liar := trained(holder(3, snapshot(0, 10, "forged")))
	liar.Up = 1
	digests := offered(&pb.Receipt{Step: 10}, &pb.Standing{}, trained(holder(1, snapshot(0, 10, "one"))), liar)
	if slices.Contains(digests, "forged") {
		t.Error("a newcomer is offered the forged state")
	}
}

func TestATieSparesNoWordIfBothSidesHaveTakenTheirOwn(t *testing.T) {
	copied := snapshot(0, 5, "earlier")
	copied.Copied, copied.Traced = true, true
	for root, spared := range map[*pb.Snapshot]uint64{snapshot(0, 5, "earlier"): 3, copied: 5} {
		census := checkpoint.Take([]checkpoint.Peer{holder(1, root), holder(2, snapshot(0, 9, "later"))}, []*pb.Receipt{tiedAt11()})
		if dispute, _ := census.Dispute(tiedAt11()); dispute.AfterStep != spared {
			t.Errorf("a copy is %v, and the dispute is %v", root.Copied, dispute)
		}
	}
}

func TestWeightsBroughtToAPeerThatHasAnAgreedStateWinNoTie(t *testing.T) {
	wantNoVoteForTheFaulty(t, holder(3, agreed(3), unvouched("faulty", 2)))
}

func TestWeightsBroughtToAPeerThatWasLatelyAMemberWinNoTie(t *testing.T) {
	third := holder(3, unvouched("faulty", 2))
	third.CountedIn = &pb.Position{Step: 3}
	wantNoVoteForTheFaulty(t, third)
}

func wantNoVoteForTheFaulty(t *testing.T, third checkpoint.Peer) {
	t.Helper()
	stuck := &pb.Standing{Trainer: &pb.Position{Step: 9}, Stuck: true}
	digests := offered(tiedAt11(), stuck, holder(1, unvouched("sound", 1)), holder(2, unvouched("faulty", 2)), third)
	if slices.Contains(digests, "faulty") {
		t.Error("the faulty state is offered")
	}
}

func TestTheMarkOfOneReplicasWordGoesWithItsState(t *testing.T) {
	last, echo := &pb.Receipt{Step: 10, Sketched: true, AgreedStep: 3}, unvouched("echo", 1)
	echo.WordStep = 9
	for name, c := range map[string]struct {
		peers    []checkpoint.Peer
		wordStep uint64
		agreed   bool
	}{
		"alone":                 {[]checkpoint.Peer{holder(1, snapshot(0, 9, "lone"))}, 9, false},
		"with its copy":         {[]checkpoint.Peer{holder(1, unvouched("own", 1)), holder(2, echo)}, 10, false},
		"once it is recomputed": {[]checkpoint.Peer{holder(1, unvouched("own", 1)), holder(2, echo), holder(3, unvouched("own", 1))}, 0, true},
	} {
		sources := checkpoint.Take(c.peers, []*pb.Receipt{last}).Advise(&pb.Standing{}, &pb.Position{Step: 10}, resultBytes).Sources
		if s := sources[0].Snapshot; s.WordStep != c.wordStep || s.Agreed != c.agreed {
			t.Errorf("%s, it is offered as %v", name, s)
		}
	}
}

func TestANewcomerThatCanMakeTheFirstWeightsCopiesNoWord(t *testing.T) {
	if way := startOf(&pb.Receipt{Step: 10, Sketched: true}, &pb.Standing{MakesFirst: true}, holder(1, snapshot(0, 9, "lone"))); way.Start != checkpoint.Scratch {
		t.Errorf("its way is %+v", way)
	}
}

func TestAKeyThatHasNotTrainedIsNotCopiedWhileAMemberMayComeToThatState(t *testing.T) {
	behind := func(change func(*checkpoint.Peer)) []checkpoint.Peer {
		member := trained(holder(1))
		member.Standing.Trainer.Step = 9
		change(&member)
		return []checkpoint.Peer{member}
	}
	for name, c := range map[string]struct {
		members []checkpoint.Peer
		copied  bool
	}{
		"has yet to apply the step": {behind(func(*checkpoint.Peer) {}), false},
		"is silent":                 {behind(func(p *checkpoint.Peer) { p.Silent, p.Standing.Stuck = true, true }), false},
		"is unknown to this leader": {nil, false},
		"is stuck":                  {behind(func(p *checkpoint.Peer) { p.Standing.Stuck = true }), true},
		"is revoked":                {behind(func(p *checkpoint.Peer) { p.Silent, p.Revoked = true, true }), true},
	} {
		for _, last := range []*pb.Receipt{{Step: 10, Members: []*pb.Receipt_Member{{Id: 1}}}, {Step: 11, Aborted: "so", KeepersBefore: []uint64{1}}} {
			peers := append(slices.Clone(c.members), holder(3, snapshot(0, 10, "stranger's")))
			var archives checkpoint.Archives
			common := archives.Hear(time.Unix(1e9, 0), 9, &pb.Report{Archive: &pb.ArchiveReport{}}, checkpoint.Take(peers, []*pb.Receipt{last}), resultBytes)[0].Common
			if digests := offered(last, &pb.Standing{}, peers...); (digests != nil) != c.copied || (common != nil) != c.copied {
				t.Errorf("the member %s: a newcomer is offered %v, and the archive %v", name, digests, common)
			}
		}
	}
	outvoted := &pb.Receipt{Step: 11, Aborted: "so", KeepersBefore: []uint64{1}, Dropped: []*pb.Drop{{Id: 1, Reason: pb.Drop_REASON_DIVERGED}}}
	if offered(outvoted, &pb.Standing{}, trained(holder(1)), holder(3, snapshot(0, 10, "newcomer's"))) == nil {
		t.Error("a member that newcomers have outvoted is offered nothing")
	}
	if digests := offered(&pb.Receipt{Step: 1, Aborted: "so"}, &pb.Standing{}, holder(3, snapshot(0, 1, "stranger's"))); digests != nil {
		t.Errorf("before the first commit, a newcomer is offered %v", digests)
	}
}

func TestOneKeysOtherBytesLetNoHolderOfTwoKeysBytesLeave(t *testing.T) {
	honest, now := snapshot(0, 10, "honest"), time.Unix(1e9, 0)
	parting := trained(holder(1, honest))
	parting.Standing.Parting = true
	census := checkpoint.Take([]checkpoint.Peer{parting, trained(holder(2, honest)), trained(holder(3, snapshot(0, 10, "forged")))}, []*pb.Receipt{{Step: 10}})
	var archives checkpoint.Archives
	archives.Hear(now, 9, &pb.Report{Life: 1, Archive: &pb.ArchiveReport{}}, census, resultBytes)
	if stay := archives.Stay(now, 1, census); stay == nil || !*stay {
		t.Error("it is let go, and then it is one key's word against another's")
	}
}

func TestALoneReplicaKeepsTheStateOnWhichItsCopierRests(t *testing.T) {
	copied := snapshot(0, 4, "given")
	copied.Copied = true
	giver := trained(holder(1, snapshot(0, 4, "given"), snapshot(0, 8, "later"), snapshot(0, 9, "last")))
	census := checkpoint.Take([]checkpoint.Peer{giver, holder(2, copied)}, []*pb.Receipt{{Step: 10, Sketched: true}})
	if spare := census.Advise(giver.Standing, &pb.Position{Step: 10}, resultBytes).Spare; len(spare) > 0 {
		t.Errorf("it may delete %v", spare)
	}
}

func TestALoneReplicaIsGivenItsOwnStateBackInATie(t *testing.T) {
	copied := snapshot(0, 4, "given")
	copied.Copied, copied.Traced = true, true
	copier, before, tied := holder(2, copied), &pb.Receipt{Step: 5, Sketched: true}, tiedAt11()
	for want, giver := range map[int]checkpoint.Peer{0: holder(1, snapshot(0, 4, "other")), 1: holder(1, snapshot(0, 4, "given"))} {
		tied.Given = checkpoint.Take([]checkpoint.Peer{trained(giver), copier}, []*pb.Receipt{before}).Given(before)
		if digests := offered(tied, &pb.Standing{}, trained(holder(1, snapshot(0, 9, "later"))), copier); len(digests) != want {
			t.Errorf("it had saved %v, and is offered %v", giver.Standing.Saved, digests)
		}
	}
}

// A new leader knows only the last commit's keeper to have trained, and the tie has taken that one's states back.
func TestAStuckMemberIsOfferedTheAgreedStateThatOnlyAnotherKeyHas(t *testing.T) {
	member, last := holder(1, snapshot(0, 9, "lone")), tiedAt11()
	member.Standing.Stuck, last.KeepersBefore = true, []uint64{1}
	if digests := offered(last, member.Standing, member, holder(2, agreed(3))); !slices.Contains(digests, "agreed") {
		t.Errorf("it is offered %v", digests)
	}
}

func TestATiedMemberIsNotGivenTheOtherPartysBytesOnThatOnesWord(t *testing.T) {
	testkit.KnownBug(t, "lying-member-feeds-joiners", "it is offered the forged state")
	member, last := holder(1, snapshot(0, 9, "lone")), tiedAt11()
	member.Standing.Stuck, last.KeepersBefore = true, []uint64{1}
	liar := holder(2, checkpoint.Vouched(snapshot(0, 3, "forged"), true))
	liar.CountedIn = &pb.Position{Step: 3}
	if slices.Contains(offered(last, member.Standing, member, liar), "forged") {
		t.Error("it is offered the forged state")
	}
}

// The members' disks were wiped, so their keys stay silent, and the archive's copy has rotted since a newcomer took it.
func TestAStrangersStateIsTheLastResortOnlyOnceTheSilentMembersAreRevoked(t *testing.T) {
	for name, member := range map[string]checkpoint.Peer{
		"seated":   {ID: 1, Silent: true, Standing: &pb.Standing{}},
		"unseated": {ID: 1, Stage: -1, Silent: true, Standing: &pb.Standing{}},
		"revoked":  revoked(1),
	} {
		stuck := holder(2)
		stuck.Standing.Trainer, stuck.Standing.Stuck = &pb.Position{}, true
		last := &pb.Receipt{Step: 11, Aborted: "so", KeepersBefore: []uint64{1}}
		if digests := offered(last, stuck.Standing, member, stuck, holder(3, agreed(10))); (digests != nil) != member.Revoked {
			t.Errorf("the member is %s, and a stuck peer is offered %v", name, digests)
		}
	}
}

func revoked(id uint64) checkpoint.Peer {
	return checkpoint.Peer{ID: id, Stage: -1, Silent: true, Revoked: true, Standing: &pb.Standing{}}
}

// The other side may have been revoked only because it is gone, and the survivor's mishap may be of any step.
func TestTheSurvivorOfATieRecomputesFromTheOldestStateThatLeadsOn(t *testing.T) {
	for name, c := range map[string]struct {
		standing *pb.Standing
		from     uint64
	}{
		"at first":                     {&pb.Standing{}, 3},
		"stuck after the agreed one":   {&pb.Standing{Trainer: &pb.Position{Step: 3}, Stuck: true, LacksStep: 4}, 6},
		"on its way from the next":     {&pb.Standing{Trainer: &pb.Position{Step: 7}, LacksStep: 4}, 7},
		"stuck again":                  {&pb.Standing{Trainer: &pb.Position{Step: 7}, Stuck: true, LacksStep: 8}, 9},
		"stuck after its last but one": {&pb.Standing{Trainer: &pb.Position{Step: 9}, Stuck: true, LacksStep: 10}, 10},
	} {
		archived, own := snapshot(0, 6, "archived"), snapshot(0, 9, "own")
		archived.GivenBy, own.WordStep = 5, 6
		archive := checkpoint.Peer{ID: 9, Address: "somewhere", Stage: -1, Archive: true, Standing: &pb.Standing{Saved: []*pb.Snapshot{archived}}}
		survivor := holder(1)
		survivor.Standing, c.standing.Saved = c.standing, []*pb.Snapshot{agreed(3), own, unvouched("last", 1)}
		peers := []checkpoint.Peer{survivor, revoked(2), archive}
		way := startOf(tiedAt11(), c.standing, peers...)
		if dispute, _ := checkpoint.Take(peers, []*pb.Receipt{tiedAt11()}).Dispute(tiedAt11()); (name != "at first" && way.Step != c.from) || dispute.Voids(own) != (c.from < 9) || dispute.Voids(archived) != (c.from < 6) {
			t.Errorf("%s, it starts from step %d, and the dispute is %v", name, way.Step, dispute)
		}
	}
}

// All have copied one replica, at various steps, and the results since are gone. One key has tied them.
func TestATieOfAReplicaAndItsCopiesEndsOnceItsOpponentIsRevoked(t *testing.T) {
	last, peers := tiedAt11(), []checkpoint.Peer{revoked(4)}
	last.Tie, last.Dispute.Side = append(last.Tie, &pb.Volunteer{Id: 3}, &pb.Volunteer{Id: 4}), []uint64{1, 2, 3}
	for id, step := range []uint64{9, 8, 10} {
		own := snapshot(0, step, "own")
		own.WordStep = uint64(4 + id)
		p := holder(uint64(1+id), own)
		p.Standing.Stuck, p.CountedIn = true, &pb.Position{Step: 10}
		peers = append(peers, p)
	}
	if digests := offered(last, peers[1].Standing, peers...); digests == nil {
		t.Error("nothing is offered")
	}
}

func TestATieSparesWhatBothSidesHaveComeFromThoughNoDiskShowsIt(t *testing.T) {
	last, lone := tiedAt11(), snapshot(0, 6, "lone")
	last.Dispute.SharedStep = 6
	for name, other := range map[string][]checkpoint.Peer{"has lost its disk": {holder(2)}, "is away": nil} {
		if digests := offered(last, &pb.Standing{}, append(other, trained(holder(1, lone, snapshot(0, 9, "disputed"))))...); !slices.Equal(digests, []string{"lone"}) {
			t.Errorf("the copier %s, and the offer is %v", name, digests)
		}
	}
}

func TestAStrangerCannotMakeItsStateTheLastResortBySayingThatItIsStuck(t *testing.T) {
	stranger := holder(2, snapshot(0, 10, "forged"))
	stranger.Standing.Stuck = true
	last := &pb.Receipt{Step: 10, Members: []*pb.Receipt_Member{{Id: 1}}}
	if digests := offered(last, &pb.Standing{}, stranger, holder(3)); len(digests) > 0 {
		t.Errorf("it offers %v", digests)
	}
}

func TestAPeerThatLacksOnlyWhatWasGivenUpIsOfferedNoStrangersState(t *testing.T) {
	stuck := holder(2, agreed(8))
	stuck.Standing.Trainer, stuck.Standing.Stuck = &pb.Position{Step: 8}, true
	last := &pb.Receipt{Step: 10, Aborted: "rolled back", Rollbacks: []*pb.Rollback{{ToStep: 8, AtStep: 10}}, KeepersBefore: []uint64{1}}
	if digests := offered(last, stuck.Standing, stuck, holder(3, snapshot(0, 10, "forged"))); slices.Contains(digests, "forged") {
		t.Errorf("it is offered %v", digests)
	}
}

func TestACopyThatTheTrainerHasNotGoneByMakesNoAgreedStateSpare(t *testing.T) {
	for _, isLoaded := range []bool{false, true} {
		word := snapshot(0, 6, "lone")
		word.Copied, word.Traced = true, isLoaded
		p := holder(1, agreed(4), word)
		census := checkpoint.TakeSparing(1, false, []checkpoint.Peer{p, holder(2, snapshot(0, 6, "lone"))}, []*pb.Receipt{{Step: 8, Sketched: true, AgreedStep: 4}})
		if spare := census.Advise(p.Standing, &pb.Position{Step: 8}, resultBytes).Spare; (len(spare) > 0) != isLoaded {
			t.Errorf("that it has loaded the copy is %v, and it can spare %v", isLoaded, spare)
		}
	}
}

func TestAStagesOnlySeatIsNotBelievedTwiceForOneStep(t *testing.T) {
	for copied, isOffered := range map[string]bool{"first": false, "again": true} {
		again, word := unvouched("again", 1), snapshot(0, 10, copied)
		giver, last := holder(1, again), &pb.Receipt{Step: 10, Sketched: true, Members: []*pb.Receipt_Member{{Id: 1}}}
		giver.HasOnlySeat, word.Step, word.Copied = true, again.Step, true
		if digests := offered(last, &pb.Standing{}, giver, holder(2, word)); slices.Contains(digests, "again") != isOffered {
			t.Errorf("beside a copy of %q, it offers %v", copied, digests)
		}
	}
}

// A peer whose trainer was away is no member, and its running statistics are as old as an idle member's.
func TestAWorkersStateIsOfferedBeforeThatOfAPeerThatSatTheStepOut(t *testing.T) {
	for _, c := range [][2]uint64{{1, 2}, {2, 1}} {
		worker, absent := trained(holder(c[0], snapshot(0, 10, "worker"))), holder(c[1], snapshot(0, 10, "absent"))
		absent.CountedIn = &pb.Position{Step: 9}
		last := &pb.Receipt{Step: 10, Members: []*pb.Receipt_Member{{Id: worker.ID, Weight: 1}}}
		if digests := offered(last, &pb.Standing{}, worker, absent); !slices.Equal(digests, []string{"worker"}) {
			t.Errorf("if the worker is peer %d, the offer is %v", worker.ID, digests)
		}
	}
}

func TestAPauseOrRestartOfATiesSurvivorSparesNoneOfItsWord(t *testing.T) {
	own := snapshot(0, 9, "own")
	for name, change := range map[string]func(*checkpoint.Peer){
		"is paused":           func(p *checkpoint.Peer) { p.Silent = true },
		"has lost its seat":   func(p *checkpoint.Peer) { p.Silent, p.Stage = true, -1 },
		"is reading its disk": func(p *checkpoint.Peer) { p.Standing.Unread, p.Standing.Saved = true, p.Standing.Saved[1:] },
	} {
		survivor, last := holder(1, agreed(3), own), tiedAt11()
		survivor.Standing.LacksStep = 2
		change(&survivor)
		if dispute, _ := checkpoint.Take([]checkpoint.Peer{survivor, revoked(2)}, []*pb.Receipt{last}).Dispute(last); !dispute.Voids(own) {
			t.Errorf("it %s, and the dispute is %v", name, dispute)
		}
	}
}

func TestTheFirstWeightsStayOnOfferWhileEveryStepAborts(t *testing.T) {
	first, last := snapshot(0, 0, "first"), &pb.Receipt{Step: 10, Aborted: "so", AbortsBefore: 9, Dropped: []*pb.Drop{{Id: 2}}}
	maker, newcomer := holder(1, first, snapshot(0, 9, "same"), snapshot(0, 10, "same")), holder(2)
	maker.Standing.First, newcomer.Standing.First = first, first
	if digests := offered(last, newcomer.Standing, maker, newcomer); len(digests) == 0 {
		t.Error("nothing is offered")
	}
	if spare := checkpoint.Take([]checkpoint.Peer{maker, newcomer}, []*pb.Receipt{last}).Advise(maker.Standing, &pb.Position{Step: 10}, resultBytes).Spare; len(spare) > 0 {
		t.Errorf("%v are spare", spare)
	}
}

func TestAPeerStaysForANewcomerThatReplaysFromItsOwnFirstWeights(t *testing.T) {
	leaver, newcomer := trained(holder(1, snapshot(0, 10, "member's"))), holder(2)
	leaver.Standing.Parting, newcomer.Standing.MakesFirst, newcomer.Standing.Trainer = true, true, &pb.Position{Step: 3}
	census := checkpoint.Take([]checkpoint.Peer{leaver, newcomer}, []*pb.Receipt{{Step: 10, Sketched: true}})
	if stay := new(checkpoint.Archives).Stay(time.Unix(1e9, 0), 1, census); stay == nil || !*stay {
		t.Error("it is not told to stay")
	}
}

func TestTwoKeysThatHaveNotTrainedMakeNoAbortedStepSafe(t *testing.T) {
	first, last := snapshot(0, 0, "first"), &pb.Receipt{Step: 10, Aborted: "so", AbortsBefore: 9}
	census := checkpoint.Take([]checkpoint.Peer{holder(1, first, snapshot(0, 10, "same")), holder(2, first, snapshot(0, 10, "same"))}, []*pb.Receipt{last})
	advice := census.Advise(&pb.Standing{First: first}, &pb.Position{Step: 10}, resultBytes)
	if !slices.ContainsFunc(advice.Sources, func(o *pb.Source) bool { return checkpoint.Same(o.Snapshot, first) }) {
		t.Errorf("the first weights are not among %v", advice.Sources)
	}
}

// A returner knows only its own first weights until it has asked the ledger, and the advice may be older than that answer.
func TestAllWeightsThatMayBeTheFirstAreOfferedAndKeptBesideOneReplicasWord(t *testing.T) {
	named, own := snapshot(0, 0, "named"), snapshot(0, 0, "own")
	last := &pb.Receipt{Step: 10, Sketched: true, Members: []*pb.Receipt_Member{{Id: 1}}}
	lone, returner := holder(1, named, snapshot(0, 9, "lone"), snapshot(0, 10, "lone")), trained(holder(2, own))
	returner.Up, returner.Stage, returner.Standing.Trainer, returner.Standing.First = 1, -1, nil, own
	census, goal := checkpoint.Take([]checkpoint.Peer{lone, returner}, []*pb.Receipt{last}), &pb.Position{Step: 10}
	advice := census.Advise(returner.Standing, goal, resultBytes)
	returner.Standing.First = named
	if way := checkpoint.Cheapest(returner.Standing, advice); !checkpoint.Same(way.Source.GetSnapshot(), named) {
		t.Errorf("it begins with %v", way.Source)
	}
	if spare := census.Advise(lone.Standing, goal, resultBytes).Spare; len(spare) > 0 {
		t.Errorf("the lone replica may delete %v", spare)
	}
}

// A restarted peer reads its disk between two censuses.
func TestNoSnapshotIsSpareBeforeACensusHasCountedIt(t *testing.T) {
	last := &pb.Receipt{Step: 10, Sketched: true, AgreedStep: 3, Members: []*pb.Receipt_Member{{Id: 1}}}
	read := holder(1, agreed(3), snapshot(0, 8, "lone"), snapshot(0, 9, "lone"), snapshot(0, 10, "lone"))
	for want, counted := range []checkpoint.Peer{holder(1), read} {
		spare := checkpoint.Take([]checkpoint.Peer{counted}, []*pb.Receipt{last}).Advise(read.Standing, &pb.Position{Step: 10}, resultBytes).Spare
		if len(spare) != want || slices.ContainsFunc(spare, checkpoint.IsAgreed) {
			t.Errorf("the census has counted %d, and %v are spare", len(counted.Standing.Saved), spare)
		}
	}
}

// It may still have the results that lead to the state of the stage that it has left.
func TestAMemberThatIsStuckInAnotherStageLetsNoStrangersStateOut(t *testing.T) {
	for stage, isOffered := range []bool{true, false} {
		moved := checkpoint.Peer{ID: 1, Stage: stage, Standing: &pb.Standing{Stuck: true, Trainer: &pb.Position{Stage: uint32(stage)}}}
		sources := advise(&pb.Standing{}, 0, moved, holder(2, snapshot(0, 10, "forged"))).Sources
		if (len(sources) > 0) != isOffered {
			t.Errorf("the member is stuck in stage %d, and %v is offered", stage, sources)
		}
	}
}

func TestOnlyAnArchiveShowsThatACopiedWordIsAnothers(t *testing.T) {
	const voter, lost = 1, 7
	for name, c := range map[string]struct {
		giver          uint64
		hasBytes, want bool
	}{
		"another key":                     {lost, false, true},
		"the voter":                       {voter, false, false},
		"a key that may have copied them": {lost, true, false},
		"nobody":                          {0, false, false},
	} {
		archived, copied, own := snapshot(0, 4, "word"), snapshot(0, 4, "word"), snapshot(0, 4, "recomputed")
		if archived.GivenBy, copied.GivenBy, copied.Copied = c.giver, lost, true; c.hasBytes {
			own = snapshot(0, 4, "word")
		}
		archive := checkpoint.Peer{ID: 9, Stage: -1, Archive: true, Standing: &pb.Standing{Saved: []*pb.Snapshot{archived}}}
		census := checkpoint.Take([]checkpoint.Peer{holder(voter, own), holder(2, copied), archive}, []*pb.Receipt{{Step: 5}})
		if census.IsAnothersWord(0, 4, voter) != c.want {
			t.Errorf("the archive has it from %s, and it is taken for another's: %v", name, !c.want)
		}
	}
}
