package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// trainWith commits steps whose members give a loss, unless that is 0, and whose gradients have had some norm at most.
func (s *swarm) trainWith(steps int, loss float32, norm float64) {
	for range steps {
		s.pass(stepTakes)
		s.decide(func(r *pb.Receipt) {
			if r.Scale = (&pb.Scale{Norm: norm}); loss != 0 && int(r.Stage) == len(s.config.Last)-1 {
				r.Members[0].Loss = &loss
			}
		})
	}
}

func (s *swarm) keptBy(p *peer) (steps []uint64) {
	for step := range s.step() {
		if step > 0 && s.isToKeep(p, step) {
			steps = append(steps, step)
		}
	}
	return steps
}

func TestNoNumberOfWreckedStepsCostsTheLastSoundCheckpoints(t *testing.T) {
	for _, loss := range []float32{0, 1} { // without one, the gradients tell
		s := newSwarm(t, 3, 3)
		s.trainWith(20, 3*loss, 1)
		s.trainWith(40, 2*loss, 1)
		if kept := s.keptBy(s.peers[0]); !slices.Equal(kept, []uint64{32, 48}) {
			t.Errorf("with the loss %v, a sound run keeps %v", loss, kept)
		}
		s.trainWith(100, 9*loss, 100)
		s.takeOver()
		s.trainWith(70, 8*loss, 100)
		for _, p := range []*peer{s.peers[0], s.peers[3]} {
			if kept := s.keptBy(p); !slices.Contains(kept, 32) || !slices.Contains(kept, 48) || len(kept) > 6 {
				t.Errorf("with the loss %v, stage %d keeps %v", loss, p.Stage, kept)
			}
		}
	}
}

func TestAnEditionWithHarderDataHasBestCheckpointsOfItsOwn(t *testing.T) {
	s := newSwarm(t, 3)
	s.trainWith(40, 1, 1)
	s.controls = &pb.Controls{Edition: &pb.Edition{Number: 1, FirstStep: 41}}
	s.trainWith(30, 2, 1)
	s.trainWith(60, 9, 1)
	if kept := s.keptBy(s.peers[0]); !slices.Equal(kept[:4], []uint64{16, 32, 48, 64}) {
		t.Errorf("it keeps %v", kept)
	}
}

func TestTheBestCheckpointsFillNoDisk(t *testing.T) {
	s := newSwarm(t, 3)
	s.trainWith(40, 1, 1)
	s.trainWith(40, 9, 1)
	s.peers[0].Full, s.peers[1].DiskLimitBytes = true, 48*s.resultBytes+8*s.stateBytes
	s.pass(time.Second)
	if s.isToKeep(s.peers[0], 16) || s.isToKeep(s.peers[1], 16) || !s.isToKeep(s.peers[2], 16) {
		t.Errorf("they keep %v, %v and %v", s.keptBy(s.peers[0]), s.keptBy(s.peers[1]), s.keptBy(s.peers[2]))
	}
}
