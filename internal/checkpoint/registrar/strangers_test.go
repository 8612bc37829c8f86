package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Bits change how a file is cut into chunks, and so its digest. The checker would find it sound, and nobody else could fetch it.
func TestASaveThatIsCutLikeAResultIsNeitherCheckedNorNamed(t *testing.T) {
	s := newSwarm(t, 3)
	s.peers[0].lie = func(save *pb.Save) { save.Snapshot.ResultBits = 1 }
	s.train(330)
	for _, record := range s.written {
		if record.Files[0].ComputedBy[0].Id == 1 {
			t.Fatalf("the ledger has %v", record)
		}
	}
	if len(s.written) < 18 {
		t.Errorf("there are only %d checkpoints", len(s.written))
	}
}

// A rollback has no members, so its receipt does not show that the stage has others.
func TestTheFirstKeyToClaimARollbacksStateDoesNotComputeAloneWhileOthersReload(t *testing.T) {
	s := newSwarm(t, 3)
	s.train(5)
	s.decide(func(r *pb.Receipt) {
		r.Aborted, r.Members, r.Rollbacks = "so", nil, []*pb.Rollback{{ToStep: 3, AtStep: 6}}
	})
	for _, p := range s.peers[1:] {
		p.Trainer.Step, p.Saves = 5, nil
	}
	s.pass(10 * time.Second)
	s.expect()
	for _, p := range s.peers[1:] {
		p.Trainer.Step = 6
	}
	s.pass(5 * time.Second)
	s.expect("6 TWO_KEYS")
}

func TestNoRollbackIsOfferedWhileAReturnerIsBringingItsState(t *testing.T) {
	s := newSwarm(t, 1)
	returner := s.peers[0]
	returner.lazy = true
	s.train(10)
	returner.dead = true
	stuck := s.join(0)
	stuck.Trainer.Step, stuck.Stuck, stuck.Spans = 4, true, []*pb.Span{{ToStep: 4}}
	isOfferedAfter := func(span time.Duration) bool {
		s.pass(span)
		return len(s.Losses()) == 1 && s.Losses()[0].Waiver != nil
	}
	if !isOfferedAfter(3 * time.Second) {
		t.Fatalf("the losses are %v", s.Losses())
	}
	if returner.dead = false; isOfferedAfter(5*time.Second) || !isOfferedAfter(time.Minute) {
		t.Error("a returner's claim does not put the offer off for just a while")
	}
	for range 10 {
		returner.dead = !returner.dead
		if !isOfferedAfter(time.Second) {
			t.Fatal("a key can put it off again and again")
		}
	}
}

func TestAStuckPeerIsToldOfOneThatHasMovedWithItsResultsThoughManyOthersHaveNot(t *testing.T) {
	s := newSwarm(t, 1, 20)
	s.train(10)
	moved := s.peers[20]
	moved.MovedAfter, moved.Holder.Address = 5, ""
	for _, isStuck := range []bool{false, true} {
		s.peers[0].Stuck = isStuck
		if s.pass(beat); slices.Contains(s.advice(s.peers[0]).Custodians, moved.Holder) != isStuck {
			t.Errorf("that it is stuck is %v, and it is told of %v", isStuck, s.advice(s.peers[0]).Custodians)
		}
	}
}
