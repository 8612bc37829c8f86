package conductor

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestALoneMembersStepWaitsForTheVoteOfAFollower(t *testing.T) {
	for name, c := range map[string]struct {
		vote              *pb.Sketch
		dissents, commits bool
	}{
		"like the member":     {vote: sketchOf(1), commits: true},
		"unlike it":           {vote: sketchOf(2)},
		"late":                {commits: true},
		"late with a dissent": {dissents: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, fastLink, fastLink)
			s.last = &pb.Receipt{Sketch: sketchOf(1)}
			s.refuse(s.now, s.seats[1], s.seats[1].dropped(pb.Drop_REASON_NO_HAND_IN, ""))
			s.seats[1].absent = true
			follower := s.peers[1]
			s.peers[0].sketch, follower.idle, follower.standing = sketchOf(1), true, &pb.Standing{Trainer: &pb.Position{}, Follows: true, Dissents: c.dissents}
			if s.play(scriptedDeadline/2, s.holding); s.outcome != nil {
				t.Fatalf("before the vote, the outcome is %v", s.outcome)
			}
			follower.standing.Sketch = c.vote
			if s.play(scriptedHardEnd, s.holding); s.outcome == nil || s.hasMember(0) != c.commits {
				t.Errorf("the outcome is %v", s.outcome)
			}
		})
	}
}

func TestALoneMembersStepWaitsInProductionForAScriptThatKeepsUp(t *testing.T) {
	for name, c := range map[string]struct {
		vote    *pb.Sketch
		commits bool
	}{
		"like the member": {sketchOf(1), true},
		"unlike it":       {sketchOf(2), false},
	} {
		t.Run(name, func(t *testing.T) {
			s := withArchive(inProduction(newScript(t, fastLink)))
			s.peers[0].sketch = sketchOf(1)
			script := &pb.Standing{Spans: []*pb.Span{{ToStep: s.last.Step}}, Computes: true, Trainer: &pb.Position{Step: s.last.Step - 1}}
			s.spoil = func(report *pb.Report) {
				report.Archive.Stages[0] = proto.CloneOf(script)
				if offer := s.offer(); offer != nil {
					report.Archive.Deposits = []*pb.Snapshot{offer.Snapshot}
				}
			}
			s.play(2*scriptedHardEnd, s.holding)
			s.expectWait("let the archive's script catch up")
			script.Trainer.Step, script.Sketch = s.last.Step, c.vote
			if s.play(scriptedHardEnd, s.holding); s.outcome == nil || s.hasMember(0) != c.commits {
				t.Errorf("the outcome is %v", s.outcome)
			}
		})
	}
}

func TestVolunteersDoNotWinATieByReplayingSoonerThanTheArchive(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	for _, p := range s.peers {
		p.sketch = sketchOf(1)
	}
	s.playBesideAuditor(2)
	for _, hasScript := range []bool{true, true, false} {
		s.nextStep()
		for _, p := range s.peers {
			p.handedInAt = time.Time{}
		}
		report := &pb.ArchiveReport{HasScript: hasScript, Stages: []*pb.Standing{{}}}
		s.Hear(s.now, Arrival{ID: theArchive, Report: &pb.Report{Number: uint64(s.now.UnixMilli()), Archive: report}})
		if s.play(scriptedHardEnd, s.holding); s.hasMember(0) == hasScript || isAmong(s.outcome.GetTie(), theArchive) != hasScript {
			t.Fatalf("beside an archive that has a script (%v), the outcome is %v", hasScript, s.outcome)
		}
	}
}

func TestNoGradientOfUnnamedWeightsCountsAfterARollback(t *testing.T) {
	for _, rollbacks := range [][]*pb.Rollback{nil, {{ToStep: 2, AtStep: 5}}} {
		s, one, other := newFaultyPair(t, &pb.Receipt{Step: 5, Plan: 1, Aborted: "rolled back", Rollbacks: rollbacks})
		one.sketch, other.sketch = nil, nil
		if s.play(scriptedHardEnd, s.holding); (len(s.outcome.GetMembers()) > 0) != (rollbacks == nil) {
			t.Errorf("after the rollbacks %v, the gradients of unnamed weights give %v", rollbacks, s.outcome)
		}
	}
}

func TestAnArchivePausesTheRunOnlyForAStateThatItHasComeToTwice(t *testing.T) {
	s := newScript(t, fastLink, fastLink)
	s.peers[0].sketch, s.peers[1].sketch = sketchOf(1), sketchOf(1)
	for i, state := range []float32{2, 3, 3} {
		s.playBesideAuditor(state)
		if s.nextStep(); (s.Objection() != nil) != (i == 2) {
			t.Fatalf("after %d computations, the objection is %v", i+1, s.Objection())
		}
		s.peers[0].handedInAt, s.peers[1].handedInAt = time.Time{}, time.Time{}
	}
}
