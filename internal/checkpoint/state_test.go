package checkpoint_test

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

const (
	resultBytes = 100
	stateBytes  = 300
)

func snapshot(stage uint32, step uint64, digest string) *pb.Snapshot {
	return &pb.Snapshot{Stage: stage, Step: step, Digest: []byte(digest), SizeBytes: stateBytes}
}

func holder(id uint64, saved ...*pb.Snapshot) checkpoint.Peer {
	return checkpoint.Peer{ID: id, Address: "somewhere", Standing: &pb.Standing{Saved: saved}}
}

func advise(standing *pb.Standing, stage uint32, peers ...checkpoint.Peer) *pb.Advice {
	const decided = 10
	return checkpoint.Take(peers, []*pb.Receipt{{Step: decided, Members: []*pb.Receipt_Member{{Id: 1}}}, {Step: decided}}).Advise(standing, &pb.Position{Stage: stage, Step: decided}, resultBytes)
}

func TestOneDivergedTrainerIsNotBelieved(t *testing.T) {
	right := snapshot(0, 9, "right")
	advice := advise(&pb.Standing{}, 0,
		holder(1, right), holder(2, right), holder(3, snapshot(0, 9, "wrong"), snapshot(0, 10, "worse"), snapshot(0, 11, "undecided")))
	if len(advice.Sources) != 1 || !checkpoint.Same(advice.Sources[0].Snapshot, right) || len(advice.Sources[0].Holders) != 2 {
		t.Errorf("offered %v", advice.Sources)
	}
}

func TestResultsAreKeptUntilThreeDisksHaveASnapshotOfThem(t *testing.T) {
	peers := []checkpoint.Peer{holder(1, snapshot(0, 10, "c")), holder(2, snapshot(0, 9, "b")), holder(3, snapshot(0, 4, "a")), holder(4, snapshot(1, 10, "z"))}
	peers[3].SeatedIn = []int{1}
	if safe := advise(&pb.Standing{}, 0, peers...).SafeStep; safe != 4 {
		t.Errorf("step %d is called safe, want 4", safe)
	}
	peers[0].Silent = true
	if safe := advise(&pb.Standing{}, 0, peers...).SafeStep; safe != 0 {
		t.Errorf("step %d is called safe, with two holders left", safe)
	}
}

func TestThePeerForWhoseStateResultsPileUpIsNamed(t *testing.T) {
	state := snapshot(0, 10, "a")
	for name, c := range map[string]struct {
		saved  []*pb.Snapshot
		others []checkpoint.Peer
		want   string
	}{
		"it has saved nothing":   {want: "cai"},
		"it has long not saved":  {saved: []*pb.Snapshot{snapshot(0, 2, "b")}, want: "cai"},
		"it is only a bit later": {saved: []*pb.Snapshot{snapshot(0, 9, "b")}},
		"an archive stands in":   {others: []checkpoint.Peer{{ID: 9, Stage: -1, Archive: true, Standing: holder(9, state).Standing}}},
	} {
		peers := append([]checkpoint.Peer{holder(1, state), holder(2, state), holder(3, c.saved...)}, c.others...)
		peers[2].Name = "cai"
		if got := checkpoint.Take(peers, []*pb.Receipt{{Step: 10}}).NonSaver(0); got != c.want {
			t.Errorf("when %s, %q is named", name, got)
		}
	}
}

func TestAMemberThatNeverSavesFillsNobodysDisk(t *testing.T) {
	testkit.KnownBug(t, "a-member-that-never-saves-fills-the-disks", "keep every result")
	const step = 1000
	state := snapshot(0, step, "a")
	peers := []checkpoint.Peer{holder(1, state), holder(2, state), holder(3)}
	peers[2].Standing.Trainer = &pb.Position{Step: step}
	census := checkpoint.Take(peers, []*pb.Receipt{{Step: step, Members: []*pb.Receipt_Member{{Id: 1}, {Id: 2}, {Id: 3}}}})
	if census.Advise(peers[0].Standing, &pb.Position{Step: step}, resultBytes).SafeStep == 0 {
		t.Error("the others must keep every result of the run")
	}
}

func TestASnapshotStaysWhileAnyoneNeedsIt(t *testing.T) {
	saved := []*pb.Snapshot{snapshot(0, 6, "a"), snapshot(0, 7, "b"), snapshot(0, 8, "c"), snapshot(0, 9, "d")}
	restarting := checkpoint.Peer{ID: 9, Silent: true, Standing: &pb.Standing{Fetching: saved[0]}}
	keeper := holder(1, saved...)
	if spare := advise(keeper.Standing, 0, keeper, restarting).Spare; !slices.Equal(spare, saved[1:2]) {
		t.Errorf("spare: %v, want step 7 alone", spare)
	}

	moved := holder(1, saved[3])
	moved.Stage = 1
	if spare := advise(moved.Standing, 1, moved, holder(2), holder(3), holder(4)).Spare; spare != nil {
		t.Errorf("a moved peer may drop %v, its old stage's last copy", spare)
	}
	newer := snapshot(0, 10, "e")
	if spare := advise(moved.Standing, 1, moved, holder(2, newer), holder(3, newer), holder(4, newer)).Spare; len(spare) != 1 {
		t.Errorf("a moved peer keeps a snapshot that three others have outdone")
	}
}

func TestThePlannerHearsOnlyOfUsefulCopies(t *testing.T) {
	fresh := snapshot(0, 10, "b")
	census := checkpoint.Take([]checkpoint.Peer{holder(1, fresh), holder(2, fresh), holder(3, fresh), holder(4, snapshot(0, 2, "a")), holder(5)}, []*pb.Receipt{{Step: 10}})
	if got := census.Holders(); !maps.Equal(got, map[uint64]int{1: 0, 2: 0, 3: 0}) || census.LargestBytes() != stateBytes {
		t.Errorf("holders %v of %d bytes", got, census.LargestBytes())
	}
	if (checkpoint.Census{}).Holders() != nil {
		t.Error("a run without state has holders")
	}
}

func TestTheCheapestWayIsTaken(t *testing.T) {
	offer, begun := snapshot(0, 10, "b"), snapshot(0, 8, "a")
	at := func(stage uint32, step uint64) *pb.Position { return &pb.Position{Stage: stage, Step: step} }
	for name, c := range map[string]struct {
		standing *pb.Standing
		start    checkpoint.Start
		step     uint64
	}{
		"a joiner":                  {&pb.Standing{}, checkpoint.Holders, 10},
		"moved":                     {&pb.Standing{Trainer: at(1, 10)}, checkpoint.Holders, 10},
		"dropped twice":             {&pb.Standing{Trainer: at(0, 8)}, checkpoint.Trainer, 8},
		"away for long":             {&pb.Standing{Trainer: at(0, 5)}, checkpoint.Holders, 10},
		"nobody has the result":     {&pb.Standing{Trainer: at(0, 8), Stuck: true}, checkpoint.Holders, 10},
		"restarted":                 {&pb.Standing{Saved: []*pb.Snapshot{begun}}, checkpoint.Disk, 8},
		"on an old disk":            {&pb.Standing{Saved: []*pb.Snapshot{snapshot(0, 1, "z")}}, checkpoint.Holders, 10},
		"faster than the steps":     {&pb.Standing{Fetching: begun, FetchedBytes: 2 * resultBytes}, checkpoint.Holders, 8},
		"slower than the steps are": {&pb.Standing{Fetching: begun, FetchedBytes: resultBytes / 4}, checkpoint.Holders, 10},
	} {
		way := checkpoint.Cheapest(c.standing, advise(c.standing, 0, holder(1, begun, offer), holder(2, begun, offer)))
		if way.Start != c.start || way.Step != c.step {
			t.Errorf("%s: %+v", name, way)
		}
	}
	if way := checkpoint.Cheapest(&pb.Standing{}, advise(&pb.Standing{}, 0)); way.Start != checkpoint.Scratch || way.Bytes != 10*resultBytes {
		t.Errorf("with nothing saved: %+v", way)
	}
}

func TestResultsAreKeptForAStageThatAPeerMayHaveLeft(t *testing.T) {
	if safe := advise(&pb.Standing{}, 0, holder(1, snapshot(0, 10, "saved"))).SafeStep; safe != 0 {
		t.Errorf("step %d is called safe, though stage 1 has never saved", safe)
	}
}

func TestAStuckPeerIsOfferedWhatOnlyOneVouchesFor(t *testing.T) {
	old, lone := snapshot(0, 4, "old"), snapshot(0, 9, "lone")
	for stuck, want := range map[bool]uint64{false: 4, true: 9} {
		standing := &pb.Standing{Trainer: &pb.Position{Step: 4}, Stuck: stuck}
		if way := checkpoint.Cheapest(standing, advise(standing, 0, holder(1, old, lone), holder(2, old), holder(3, old))); way.Step != want {
			t.Errorf("stuck is %v, and the way starts from step %d", stuck, way.Step)
		}
	}
}

func TestAStepWaitsOnlyForAPeerThatHasHadItsTimeAndCanMakeIt(t *testing.T) {
	starved := checkpoint.Lag{Bytes: stateBytes, ResultBytes: resultBytes, Up: 1000, Down: 1000, Got: 10, HeadStart: time.Hour}
	if starved.Expected(10 * time.Second) {
		t.Error("a step waits for a peer whose holders cannot serve it in time")
	}
	for name, c := range map[string]struct {
		bytes     uint64
		down      float64
		headStart time.Duration
		expected  bool
	}{
		"one result short":      {resultBytes, 1, -time.Second, true},
		"just joined":           {stateBytes, math.Inf(1), -time.Second, false},
		"still fetching":        {stateBytes, 100, time.Second, false},
		"half fetched":          {stateBytes / 2, 100, 0, false},
		"has had its time":      {stateBytes, 100, 3 * time.Second, true},
		"held up by holders":    {stateBytes, math.Inf(1), time.Second, true},
		"cannot make it at all": {stateBytes, 10, time.Hour, false},
	} {
		lag := checkpoint.Lag{Bytes: c.bytes, StateBytes: stateBytes, ResultBytes: resultBytes, Up: c.down, Down: c.down, HeadStart: c.headStart}
		if lag.Expected(10*time.Second) != c.expected {
			t.Errorf("%s: expected is %v", name, !c.expected)
		}
	}
}

func TestStepsWaitForAStateThatTakesLongerThanTheDeadline(t *testing.T) {
	// A result takes 5 s, as a round does, so the joiner never gains by itself. The state takes 15 s.
	for headStart, expected := range map[time.Duration]bool{20 * time.Second: false, 31 * time.Second: true} {
		lag := checkpoint.Lag{
			Bytes: stateBytes, StateBytes: stateBytes, WholeBytes: stateBytes, ResultBytes: resultBytes, Up: 20, Down: 20, Got: 20, HeadStart: headStart,
		}
		if lag.Expected(15*time.Second) != expected {
			t.Errorf("after %v, expected is %v", headStart, !expected)
		}
	}
}

func TestAPeerThatHasMissedIsExpectedAgainWithAFasterLinkOrALongerDeadline(t *testing.T) {
	const deadline = 8 * time.Second
	lag := checkpoint.Lag{ResultBytes: resultBytes, Up: math.Inf(1), Down: math.Inf(1)}
	for range 2 {
		lag.Observe(resultBytes, deadline/2-time.Millisecond)
		lag.EndStep(lag, true, deadline)
	}
	if lag.Expected(deadline) || !lag.Expected(lag.DeadlineNeeded(deadline)) {
		t.Errorf("it is expected with %v, or not with %v", deadline, lag.DeadlineNeeded(deadline))
	}
	lag.Observe(resultBytes, time.Second)
	if lag.Observe(0, time.Second); !lag.Expected(deadline) {
		t.Error("it is not expected, though it now fetches in a second")
	}
}

func TestOneWaitInVainRulesNoPeerOut(t *testing.T) {
	const deadline = 4 * time.Second
	lag := checkpoint.Lag{ResultBytes: resultBytes, Up: math.Inf(1), Down: math.Inf(1)}
	for _, isExpected := range []bool{true, false} {
		lag.Observe(resultBytes, deadline+time.Second/2)
		if lag.EndStep(lag, true, deadline); lag.Expected(deadline) != isExpected {
			t.Errorf("expected is %v", !isExpected)
		}
	}
}

func TestTheStepAfterARollbackWaitsForThoseWhoReload(t *testing.T) {
	last := &pb.Receipt{Step: 9, Aborted: "rolled back", Rollbacks: []*pb.Rollback{{ToStep: 6, AtStep: 9}}}
	standing := &pb.Standing{Trainer: &pb.Position{Step: 8}}
	for step, expected := range map[uint64]bool{9: true, 10: false} {
		last.Step = step
		lag := checkpoint.Take([]checkpoint.Peer{holder(1, snapshot(0, 5, "old"))}, []*pb.Receipt{last}).Lag(standing, &pb.Position{Step: step}, resultBytes)
		if lag.Up, lag.Down, lag.HeadStart = math.Inf(1), math.Inf(1), -5*time.Second; lag.Expected(10*time.Second) != expected {
			t.Errorf("after step %d, expected is %v", step, !expected)
		}
	}
}

func TestMoreHoldersDoNotMakeUpForALongReplay(t *testing.T) {
	for step, want := range map[uint64]uint64{22: 57, 50: 50} {
		older, borneOut := snapshot(0, step, "older"), snapshot(0, 57, "borne out")
		borneOut.Close = true
		census := checkpoint.Take([]checkpoint.Peer{holder(1, older, borneOut), holder(2, older)}, []*pb.Receipt{{Step: 60}})
		if got := census.Advise(&pb.Standing{}, &pb.Position{Step: 60}, resultBytes).Sources[0].Snapshot.Step; got != want {
			t.Errorf("two hold step %d, and step %d is offered", step, got)
		}
	}
}

// Or the planner would move the one peer away that has a state from after the lost result.
func TestASnapshotFromBeforeALostResultMakesNoHolder(t *testing.T) {
	early := snapshot(0, 1, "early")
	stuck := holder(2, early)
	stuck.Standing.Trainer, stuck.Standing.Stuck = &pb.Position{Step: 5}, true
	holders := checkpoint.Take([]checkpoint.Peer{holder(1, early, unvouched("late", 1)), stuck}, []*pb.Receipt{{Step: 10}}).Holders()
	if !maps.Equal(holders, map[uint64]int{1: 0}) {
		t.Errorf("the holders are %v", holders)
	}
}

// It has missed the deadline by catching up, which is no reason to think that it will miss the next.
func TestANewcomerCanGainInItsFirstStep(t *testing.T) {
	for behind, gains := range map[uint64]bool{1: false, 18: true} {
		attempts := checkpoint.SetOut(checkpoint.Lag{Bytes: behind * resultBytes, ResultBytes: resultBytes})
		if gained := attempts.EndStep(checkpoint.Lag{ResultBytes: resultBytes}, true, time.Second); gained != gains {
			t.Errorf("it has made up for %d steps, and gained is %v", behind, gained)
		}
	}
}

func TestNoResultIsKeptForAHungTrainerToSave(t *testing.T) {
	last := &pb.Receipt{Step: 10, Members: []*pb.Receipt_Member{{Id: 1}, {Id: 2}}, Dropped: []*pb.Drop{{Id: 3, Reason: pb.Drop_REASON_NO_HAND_IN}}}
	for hungAt, want := range map[uint64]uint64{3: 10, 8: 8} {
		peers := []checkpoint.Peer{holder(1, snapshot(0, 10, "a")), holder(2, snapshot(0, 10, "a")), holder(3, snapshot(0, hungAt, "b"))}
		if safe := checkpoint.Take(peers, []*pb.Receipt{last}).Advise(&pb.Standing{}, &pb.Position{Step: 10}, resultBytes).SafeStep; safe != want {
			t.Errorf("a trainer has hung since step %d, and step %d is called safe", hungAt, safe)
		}
	}
}

func TestAStateThatWasGivenUpIsNeverSpareAndReplacesNone(t *testing.T) {
	last := &pb.Receipt{Step: 12, Rollbacks: []*pb.Rollback{{ToStep: 5, AtStep: 9}}}
	for _, steps := range [][]uint64{{4, 7, 8}, {8, 11, 12}} {
		keeper := holder(1, snapshot(0, steps[0], "a"), snapshot(0, steps[1], "b"), snapshot(0, steps[2], "c"))
		census := checkpoint.Take([]checkpoint.Peer{keeper, holder(2, snapshot(0, 12, "c"))}, []*pb.Receipt{last})
		if spare := census.Advise(keeper.Standing, &pb.Position{Step: 12}, resultBytes).Spare; len(spare) > 0 {
			t.Errorf("of the steps %v, %v are spare", steps, spare)
		}
	}
}
