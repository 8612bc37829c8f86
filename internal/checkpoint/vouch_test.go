package checkpoint_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// unvouched is a snapshot of step 10 that has just been saved.
func unvouched(digest string, weights float32) *pb.Snapshot {
	part := &pb.Sketch_Part{Tolerance: 0.01, Values: []float32{weights}}
	return checkpoint.WithSketch(snapshot(0, 10, digest), &pb.Sketch{Parts: []*pb.Sketch_Part{part}})
}

func TestAJoinerGetsOnlyAStateThatIsVouchedFor(t *testing.T) {
	older, wrong := snapshot(0, 9, "older"), unvouched("wrong", 2)
	for want, peers := range map[string][]checkpoint.Peer{
		"older":   {holder(1, wrong, older), holder(2, unvouched("other", 1))},
		"rounded": {holder(1, wrong, older), trained(holder(2, unvouched("rounded", 1))), trained(holder(3, unvouched("rounded otherwise", 1.001)))},
		"wrong":   {holder(1, wrong, older)}, // a stage of one is its own majority
	} {
		sources := advise(&pb.Standing{}, 0, peers...).Sources
		if len(sources) != 1 || string(sources[0].Snapshot.Digest) != want || !checkpoint.IsVouched(sources[0].Snapshot) {
			t.Errorf("offered %v, want %q", sources, want)
		}
	}
}

func TestNothingRestsOnASnapshotThatNothingVouchesFor(t *testing.T) {
	older := snapshot(0, 9, "older")
	ada, ben := holder(1, older, unvouched("a", 1)), holder(2, older, unvouched("b", 2))
	census := checkpoint.Take([]checkpoint.Peer{ada, ben}, []*pb.Receipt{{Step: 10}})
	advice := census.Advise(ada.Standing, &pb.Position{Step: 10}, resultBytes)
	if way := checkpoint.Cheapest(ada.Standing, advice); way.Step != 9 || advice.SafeStep != 9 {
		t.Errorf("it would load step %d, and step %d is called safe", way.Step, advice.SafeStep)
	}
}

func TestAReplicaThatHasDriftedIsOfferedACloseAndRecentState(t *testing.T) {
	closeAt := func(step uint64) *pb.Snapshot {
		s := snapshot(0, step, "close")
		s.Close = true
		return s
	}
	for step, want := range map[uint64]uint64{9: 9, 5: 0} {
		fresh := advise(&pb.Standing{Drifted: true}, 0, holder(1, closeAt(step)), holder(2, snapshot(0, 10, "far"))).Fresh
		if got := fresh.GetSnapshot().GetStep(); got != want {
			t.Errorf("offered step %d, want %d", got, want)
		}
	}
}

func TestNotEvenAStuckPeerIsOfferedAStateThatNothingVouchesFor(t *testing.T) {
	ada, ben := holder(1, unvouched("a", 1)), holder(2, unvouched("b", 2))
	training := holder(1, unvouched("a", 1))
	training.Standing.Trainer = &pb.Position{Step: 10}
	afterATie := &pb.Receipt{Step: 12, DisputedStep: 11}
	for name, c := range map[string]struct {
		peers []checkpoint.Peer
		last  *pb.Receipt
	}{
		"its trainer is there":       {[]checkpoint.Peer{training, holder(2)}, &pb.Receipt{Step: 10}},
		"there is no other way":      {[]checkpoint.Peer{ada, holder(2)}, &pb.Receipt{Step: 10}},
		"both sides of a tie":        {[]checkpoint.Peer{ada, ben}, afterATie},
		"the side that outlasted it": {[]checkpoint.Peer{ada}, afterATie},
	} {
		stuck := &pb.Standing{Trainer: &pb.Position{}, Stuck: true, Saved: ada.Standing.Saved, Fetching: unvouched("a", 1)}
		advice := checkpoint.Take(c.peers, []*pb.Receipt{c.last}).Advise(stuck, &pb.Position{Step: c.last.Step}, resultBytes)
		if way := checkpoint.Cheapest(stuck, advice); len(advice.Sources) > 0 || way.Start != checkpoint.Trainer {
			t.Errorf("%s: it is offered %v, and starts from %v", name, advice.Sources, way.Source)
		}
	}
}

// Its newcomers get their seats only after the open step, which cannot end without its state.
func TestAStagesOnlySeatVouchesForItselfThoughAPlanBringsOthers(t *testing.T) {
	only := holder(1, unvouched("a", 1))
	only.HasOnlySeat = true
	if sources := advise(only.Standing, 0, only, holder(2)).Sources; len(sources) != 1 {
		t.Errorf("it is offered %v", sources)
	}
}

func TestNobodySetsOutOnALongWayWhileASilentPeerMayHaveAShortOne(t *testing.T) {
	silent, last := checkpoint.Peer{ID: 2, Silent: true, Standing: &pb.Standing{}}, []*pb.Receipt{{Step: 84}}
	for _, c := range []struct {
		peers []checkpoint.Peer
		waits bool
	}{
		{[]checkpoint.Peer{holder(1), silent}, true},
		{[]checkpoint.Peer{holder(1, snapshot(0, 80, "near")), silent}, false},
		{[]checkpoint.Peer{holder(1)}, false},
	} {
		if waits := checkpoint.Take(c.peers, last).AwaitsReplicas(0); waits != c.waits {
			t.Errorf("with %v, waiting is %v", c.peers, waits)
		}
	}
}

func TestOneSideOfATieCannotVouchForItself(t *testing.T) {
	tied := &pb.Receipt{Step: 10, Aborted: "tied", Tie: []*pb.Volunteer{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4}}}
	census := checkpoint.Take([]checkpoint.Peer{holder(1, unvouched("a", 1)), holder(2, unvouched("a", 1)), holder(3), holder(4)}, []*pb.Receipt{tied})
	if sources := census.Advise(&pb.Standing{}, &pb.Position{Step: 10}, resultBytes).Sources; len(sources) > 0 {
		t.Errorf("it offers %v", sources)
	}
}

func offered(last *pb.Receipt, standing *pb.Standing, peers ...checkpoint.Peer) (digests []string) {
	for _, source := range checkpoint.Take(peers, []*pb.Receipt{last}).Advise(standing, &pb.Position{Step: last.Step}, resultBytes).Sources {
		digests = append(digests, string(source.Snapshot.Digest))
	}
	return digests
}

func TestALonePeerVouchesOnlyForTheStepThatItHadToItself(t *testing.T) {
	for name, c := range map[string]struct {
		last    *pb.Receipt
		offered bool
	}{
		"its own step":     {&pb.Receipt{Step: 10, Members: []*pb.Receipt_Member{{Id: 1}}}, true},
		"another's step":   {&pb.Receipt{Step: 10, Members: []*pb.Receipt_Member{{Id: 2}}}, false},
		"an earlier state": {&pb.Receipt{Step: 13, Members: []*pb.Receipt_Member{{Id: 1}}}, false},
	} {
		if digests := offered(c.last, &pb.Standing{}, holder(1, unvouched("a", 1))); (digests != nil) != c.offered {
			t.Errorf("%s: it offers %v", name, digests)
		}
	}
}

func TestAKeyIsCountedOnceHoweverOftenItListsAState(t *testing.T) {
	honest, forged, doubted := snapshot(0, 9, "honest"), snapshot(0, 10, "forged"), unvouched("forged", 1)
	for _, listed := range []*pb.Snapshot{forged, doubted} {
		digests := offered(&pb.Receipt{Step: 10}, &pb.Standing{}, holder(1, honest), holder(2, honest), holder(3, listed, listed, listed))
		if !slices.Equal(digests, []string{"honest"}) {
			t.Errorf("it offers %v", digests)
		}
	}
}

func TestAKeyWithoutASeatInTheStageHasNoVote(t *testing.T) {
	stranger := holder(3, unvouched("a", 1))
	stranger.Stage = -1
	if digests := offered(&pb.Receipt{Step: 10}, &pb.Standing{}, holder(1, unvouched("a", 1)), holder(2), stranger); digests != nil {
		t.Errorf("it offers %v", digests)
	}
}

func TestACopyOfOneSidesSnapshotWinsNoTie(t *testing.T) {
	tied := &pb.Receipt{Step: 12, Aborted: "tied", DisputedStep: 12, Tie: []*pb.Volunteer{{Id: 1}, {Id: 2}}}
	if digests := offered(tied, &pb.Standing{}, holder(1, unvouched("sound", 1)), holder(2, unvouched("faulty", 2)), holder(3, unvouched("faulty", 2))); digests != nil {
		t.Errorf("it offers %v", digests)
	}
}

// Its disk says whether it was computed from a state that the peer gave, and on whose word that rests.
func TestAStateRecomputedFromAnAgreedOneVotesInATieAfterARestart(t *testing.T) {
	for wordStep, votes := range map[uint64]bool{0: true, 9: false} {
		recomputed := unvouched("sound", 1)
		recomputed.Traced, recomputed.WordStep = true, wordStep
		stuck := &pb.Standing{Trainer: &pb.Position{Step: 9}, Stuck: true}
		digests := offered(tiedAt11(), stuck, holder(1, unvouched("sound", 1)), holder(2, unvouched("faulty", 2)), holder(3, agreed(3), recomputed))
		if slices.Contains(digests, "sound") != votes {
			t.Errorf("it rests on the word for step %d, and %v is offered", wordStep, digests)
		}
	}
}

// After a restart a disk lists its states one by one, and the copy from which its trainer came may be the last.
func TestADiskThatIsStillBeingReadWinsNoTie(t *testing.T) {
	tied := &pb.Receipt{Step: 12, Aborted: "tied", DisputedStep: 12, Tie: []*pb.Volunteer{{Id: 1}, {Id: 2}}}
	third := holder(3, agreed(3), unvouched("faulty", 2))
	third.Standing.Unread = true
	digests := offered(tied, &pb.Standing{Trainer: &pb.Position{Step: 9}, Stuck: true}, holder(1, unvouched("sound", 1)), holder(2, unvouched("faulty", 2)), third)
	if slices.Contains(digests, "faulty") {
		t.Errorf("it offers %v", digests)
	}
}

func TestTwoReplicasThatWereExactVouchForNeitherOfTwoStates(t *testing.T) {
	for weights, vouched := range map[float32]bool{1: true, 1.00001: false} {
		first, second := unvouched("first", weights), unvouched("second", 1)
		first.Exact, second.Exact = true, true
		if digests := offered(&pb.Receipt{Step: 10}, &pb.Standing{}, holder(1, first), holder(2, second)); (digests != nil) != vouched {
			t.Errorf("beside the weight %v, it offers %v", weights, digests)
		}
	}
}

func TestAReplicaThatHasDriftedIsOfferedTwoKeysBytesBeforeOneKeys(t *testing.T) {
	for _, step := range []uint64{9, 10} {
		honest, forged := snapshot(0, 9, "honest"), snapshot(0, step, "forged")
		honest.Close, forged.Close = true, true
		fresh := advise(&pb.Standing{Drifted: true}, 0, holder(1, forged), holder(2, honest), holder(3, honest)).Fresh
		if !checkpoint.Same(fresh.GetSnapshot(), honest) {
			t.Errorf("it is offered %v", fresh)
		}
	}
}

func TestLastStatesMayDifferByAsMuchAsTheLastStepHasAllowed(t *testing.T) {
	for name, c := range map[string]struct {
		last    *pb.Receipt
		other   float32
		offered bool
	}{
		"as far apart as before": {&pb.Receipt{Step: 10, AgreedStep: 9, Spread: 2.4}, 1.025, true},
		"further":                {&pb.Receipt{Step: 10, AgreedStep: 9, Spread: 2.4}, 1.03, false},
		"close before":           {&pb.Receipt{Step: 10, AgreedStep: 9, Spread: 0.5}, 1.011, false},
		"apart only long ago":    {&pb.Receipt{Step: 10, AgreedStep: 5, Spread: 2.4}, 1.025, false},
	} {
		digests := offered(c.last, &pb.Standing{}, trained(holder(1, unvouched("a", 1))), trained(holder(2, unvouched("b", c.other))))
		if (digests != nil) != c.offered {
			t.Errorf("%s: %v are offered", name, digests)
		}
	}
}
