package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// ownerless is a stage whose round has begun while the one peer that could aggregate still fetches the state.
func ownerless(start time.Time) (*stage, *seat) {
	s := boundedStage()
	s.slices, s.ownerlessAt = nil, start
	for _, seat := range s.seats[1:] {
		s.round.HandIn(seat.index, allreduce.Contribution{HandIn: 7, Weight: 1})
	}
	owner := s.seats[0]
	owner.hello, owner.last = &pb.Hello{}, &pb.Report{Address: "open:7400"}
	s.refuse(start, owner, owner.dropped(pb.Drop_REASON_CATCHING_UP, ""))
	s.announce(start)
	s.start(start, start)
	return s, owner
}

func TestAStepWaitsForItsOnlyOwnerToCatchUp(t *testing.T) {
	for _, c := range []struct {
		after, silentFor time.Duration
		aborted          bool
	}{
		{after: 9 * time.Second},
		{after: 11 * time.Second, aborted: true},
		{after: 9 * time.Second, silentFor: 4 * time.Second, aborted: true},
	} {
		start := time.Now()
		s, owner := ownerless(start)
		now := start.Add(c.after)
		owner.ReportedAt = now.Add(-c.silentFor)
		if s.decide(now); s.isDecided() != c.aborted {
			t.Errorf("after %v, with the owner silent for %v: want it aborted: %v", c.after, c.silentFor, c.aborted)
		}
	}
}

func TestAStepWithoutAnOwnerAdmitsOneUntilTheDeadline(t *testing.T) {
	for after, admitted := range map[time.Duration]bool{9 * time.Second: true, 11 * time.Second: false} {
		start := time.Now()
		s, owner := ownerless(start)
		s.round.HandIn(owner.index, allreduce.Contribution{HandIn: 7, Weight: 1})
		if s.readmit(start.Add(after), owner); owner.isMember() != admitted {
			t.Errorf("it hands in after %v: want it admitted: %v", after, admitted)
		}
	}
}

// The peer that has the state was given up, and a plan that brings it back cannot begin before this step has ended.
func TestAStepInWhichNobodyCanTrainMakesWayForTheNextPlan(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		s := newScript(t, fastLink, fastLink)
		placing := func(version, firstStep uint64, ids ...uint64) *pb.Plan {
			return &pb.Plan{Version: version, FirstStep: firstStep, Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{{Peers: ids}}}}}
		}
		s.config.Plans, s.config.LastReceipts = []*pb.Plan{placing(1, 1, 1), placing(2, 7, 1, 2)}, []*pb.Receipt{{Step: 5, Plan: 1}}
		s.takeOver()
		s.peers[0].idle, s.peers[0].standing = true, &pb.Standing{Trainer: &pb.Position{Step: 1}, Stuck: stuck}
		s.peers[1].idle, s.peers[1].standing = true, &pb.Standing{Trainer: &pb.Position{Step: 5}}
		if s.play(scriptedDeadline, waiting); (s.outcome.GetAborted() != "") != stuck {
			t.Errorf("stuck is %v, and the outcome is %v", stuck, s.outcome)
		}
	}
}

func TestAStepWaitsForItsOnlyOwnerToFinishItsStepsInAnotherStage(t *testing.T) {
	const mover = 1
	s := newScript(t, fastLink, fastLink, fastLink)
	stage := func(ids ...uint64) *pb.Plan_Stage { return &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: ids}}} }
	s.config.Settings.Stages, s.config.LastReceipts = 2, []*pb.Receipt{{Step: 9, Plan: 1}, {Stage: 1, Step: 6, Plan: 1}}
	s.config.Plans = []*pb.Plan{
		{Version: 1, FirstStep: 1, Stages: []*pb.Plan_Stage{stage(1), stage(2, 3)}},
		{Version: 2, FirstStep: 10, Stages: []*pb.Plan_Stage{stage(1, 2), stage(3)}},
	}
	s.takeOver()
	s.peers[0].address, s.peers[2].address, s.peers[mover].idle, s.peers[2].idle = "", "", true, true
	if s.play(scriptedDeadline/2, waiting); s.outcome != nil {
		t.Fatalf("the outcome is %v", s.outcome)
	}
	for step := uint64(7); step < 10; step++ {
		s.Stored(s.now, &pb.Receipt{Stage: 1, Step: step, Plan: 1})
	}
	s.play(time.Second, waiting)
	s.peers[mover].idle = false
	s.play(time.Second, waiting)
	if s.play(time.Second, s.holding); len(s.outcome.GetMembers()) != 2 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAJoinerThatHasMissedADeadlineIsExpectedAgainNowAndThenWhileItFetches(t *testing.T) {
	const joiner, steps = 3, 300
	for _, fetches := range []bool{false, true} {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.peers[joiner].idle, s.peers[joiner].standing = true, &pb.Standing{}
		s.play(scriptedDeadline+time.Second, waiting)
		seat, chances := s.seats[joiner], 0
		seat.droppedAt = time.Time{} // the later steps go on without it
		for range steps {
			if s.openedAt, seat.pursuit.Behind = s.openedAt.Add(time.Second), true; fetches {
				seat.last.Standing.FetchedBytes++
			}
			if s.noteGain(seat); !seat.absent {
				s.noteGain(seat)
				seat.absent, chances = true, chances+1
			}
		}
		if (chances >= 2) != fetches || chances > 4 {
			t.Errorf("it fetches: %v, and is expected %d times in %d steps", fetches, chances, steps)
		}
	}
}

func TestAJoinerThatLacksOnlyASmallStateIsExpectedAgain(t *testing.T) {
	const joiner = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.config.LastReceipts = []*pb.Receipt{{Step: 5, Plan: 1, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}}}}
	s.config.Checkpoints = []*pb.Checkpoint{{Step: 5, Settled: true, Files: []*pb.Checkpoint_File{{Digest: []byte("small"), SizeBytes: 100}}}}
	s.takeOver()
	s.peers[0].standing = &pb.Standing{Trainer: &pb.Position{Step: 5}, Saved: []*pb.Snapshot{{Step: 5, Digest: []byte("small"), SizeBytes: 100}}}
	s.peers[joiner].idle, s.peers[joiner].standing = true, &pb.Standing{}
	s.play(scriptedDeadline+time.Second, waiting)
	seat := s.seats[joiner]
	if seat.droppedAt = (time.Time{}); !seat.absent {
		t.Fatal("it has missed no deadline")
	}
	for range 300 {
		s.openedAt = s.openedAt.Add(time.Second)
		seat.last.Standing.FetchedBytes = 1 - seat.last.Standing.FetchedBytes // it begins each step's state anew
		if s.noteGain(seat); !seat.absent {
			return
		}
	}
	t.Error("no step waits for it again")
}
