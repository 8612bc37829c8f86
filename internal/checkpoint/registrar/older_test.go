package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func (s *swarm) isToKeep(p *peer, step uint64) bool {
	advice := s.advice(p)
	return slices.ContainsFunc(slices.Concat(advice.Boundaries, advice.Checkpoints), func(n *pb.Named) bool { return n.Source.Snapshot.Step == step })
}

func TestAPauseSoonAfterAnEditionDoesNotCostTheStepBeforeIt(t *testing.T) {
	s := newSwarm(t, 3)
	for _, steps := range []int{20, 17, 40} {
		s.train(steps)
		s.controls = &pb.Controls{Boundaries: []uint64{20}}
		if s.pass(time.Minute); !s.isToKeep(s.peers[0], 20) {
			t.Errorf("at step %d, the volunteers may delete it", s.step())
		}
	}
}

func TestVolunteersKeepTheStepBeforeAnEditionUntilAnArchiveCanKeepItsWholeModel(t *testing.T) {
	s := newSwarm(t, 3, 3)
	s.controls = &pb.Controls{Boundaries: []uint64{16}}
	s.train(100)
	archive := s.archive(false) // of the first stage alone, so far
	archive.hold(s.fileAt(16, 0))
	if s.pass(time.Second); !s.isToKeep(s.peers[0], 16) {
		t.Error("they may delete a file that the archive keeps only beside the other stage's")
	}
	if records := s.AdviseArchive(archive.Holder.Id, archive.Standing, 0).Records; !slices.ContainsFunc(records, func(r *pb.Checkpoint) bool { return r.Step == 16 }) {
		t.Error("the archive is not given its record, and so would delete it")
	}
}

func TestAnArchiveThatHasMissedOnlyTheRecordOfTheStepBeforeAnEditionIsGivenIt(t *testing.T) {
	s := newSwarm(t, 3)
	s.controls = &pb.Controls{Boundaries: []uint64{16}}
	archive := s.archive(false)
	s.train(20)
	archive.dead = true
	s.train(80)
	if records := s.AdviseArchive(archive.Holder.Id, archive.Standing, 0).Records; !slices.ContainsFunc(records, func(r *pb.Checkpoint) bool { return r.Step == 16 }) {
		t.Error("it would delete that file")
	}
}
