package conductor

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// readsFor counts how often a saver of 1 GB is asked to read it, while a key shows the probes that it likes.
func readsFor(t *testing.T, span time.Duration, id uint64, seed func(beat uint64) uint64) (reads int) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.config.LastReceipts = []*pb.Receipt{afterBoth()}
	s.takeOver()
	saved := &pb.Snapshot{Step: 1, Digest: make([]byte, 32), SizeBytes: 1e9}
	s.peers[0].standing, s.peers[2].dead = &pb.Standing{Trainer: &pb.Position{Step: 1}, Saved: []*pb.Snapshot{saved}}, true
	s.peers[0].idle, s.peers[1].idle = true, true
	var last uint64
	for beat := range uint64(span / paceEvery) {
		small := &pb.Snapshot{Step: 1, Digest: saved.Digest, SizeBytes: 1}
		standing := &pb.Standing{Saved: []*pb.Snapshot{small}}
		if seed(beat) != 0 {
			standing.Probe = &pb.Probe{Snapshot: small, Seed: seed(beat)}
		}
		s.Hear(s.now, Arrival{ID: id, Report: &pb.Report{Life: 1 + seed(beat), Number: 1 + beat, Hello: &pb.Hello{}, Standing: standing}})
		s.play(paceEvery, waiting)
		if asked, _ := s.census.Probes(1); len(asked) == 0 {
			last = 0
		} else if asked[0].Seed != last {
			last, reads = asked[0].Seed, reads+1
		}
	}
	return reads
}

func TestOneKeyCannotKeepSaversReadingTheirStates(t *testing.T) {
	const seated, stranger = 3, 99
	for name, c := range map[string]struct {
		id    uint64
		seed  func(beat uint64) uint64
		reads int
	}{
		"one probe":            {seated, func(uint64) uint64 { return 1 }, 1},
		"a second after it":    {seated, func(beat uint64) uint64 { return 1 + min(beat/8, 1) }, 2},
		"ever new seeds":       {seated, func(beat uint64) uint64 { return 1 + beat }, 2},
		"one that comes again": {seated, func(beat uint64) uint64 { return beat % 2 }, 2},
		"a key with no seat":   {stranger, func(uint64) uint64 { return 1 }, 0},
	} {
		if reads := readsFor(t, time.Minute, c.id, c.seed); reads != c.reads {
			t.Errorf("for %s, it reads %d times in a minute, want %d", name, reads, c.reads)
		}
	}
}
