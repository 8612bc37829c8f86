package survey

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/placement"
)

func TestALargePipelineIsSearchedAgainOnlyOnceItsPlanHasBecomeWorse(t *testing.T) {
	s := Survey{searched: &lastSearch{}, takenAt: time.Unix(1e9, 0)}
	s.work = placement.Work{Stages: 2, GroupMin: 16, GroupMax: 64, VectorBytes: 1e6, Microbatches: 10_000, ActivationBytes: 1e3, ComputeS: 0.1}
	s.start.Stages = [][][]uint64{{nil}, {nil}}
	for id := range uint64(128) {
		s.swarm.Peers = append(s.swarm.Peers, placement.Peer{ID: id, Up: 1e7, Down: 1e7, Compute: 1, Reachable: true, Aggregates: true, Contributes: true})
		s.start = s.start.With(id, int(id/64))
	}
	for _, c := range []struct {
		leave           int
		searches, moves bool
	}{{0, true, false}, {1, false, false}, {24, true, true}, {1, false, false}} {
		s.takenAt, s.swarm.Peers = s.takenAt.Add(time.Second), slices.Delete(s.swarm.Peers, 0, c.leave)
		plan, err := s.replan()
		if moved := plan.Moved(s.start); err != nil || s.searched.at.Equal(s.takenAt) != c.searches || (len(moved) > 0) != c.moves {
			t.Fatalf("after %d more have left, the last search was at %v, and %v move: %v", c.leave, s.searched.at, moved, err)
		}
		if s.start = plan; s.searched.gap != routineEvery {
			t.Errorf("after %d more have left, the next search is due in %v", c.leave, s.searched.gap)
		}
	}
}
