package pipeline_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// The relays send a false frame ahead of each true one, and the true one twice. The swarm's trainers check every input.
func TestARelayCannotChangeOrReadMicrobatches(t *testing.T) {
	for name, change := range map[string]func(*wire.Frame){
		"a value":        func(f *wire.Frame) { f.Payload[len(f.Payload)/2] ^= 1 },
		"the microbatch": func(f *wire.Frame) { f.Microbatch ^= 1 },
		"the place":      func(f *wire.Frame) { f.Chunk ^= 1 },
		"the ticket":     func(f *wire.Frame) { f.Attempt++ },
		"no seal":        func(f *wire.Frame) { f.Payload = make([]byte, min(len(f.Payload), 16<<10)) },
	} {
		t.Run(name, func(t *testing.T) {
			meddled := 0
			meddle := func(f wire.Frame) []wire.Frame {
				if meddled++; bytes.Contains(f.Payload, []byte("false;")) {
					t.Fatal("a relay can read an activation")
				}
				forged := f
				forged.Payload = slices.Clone(f.Payload)
				change(&forged)
				return []wire.Frame{forged, f, f}
			}
			s := uneven(t, func(p *peer) { p.natted, p.meddle = p.stage < 2, meddle })
			if s.run(); slices.Min(s.finished()) < microbatches || meddled == 0 {
				t.Errorf("the stages finished %v, with %d frames relayed", s.finished(), meddled)
			}
		})
	}
}

func TestARelayedNeighbourWorksAgainAfterARestart(t *testing.T) {
	s := uneven(t, func(p *peer) { p.natted = p.stage < 2 })
	restarted := s.stages[1][1]
	s.after(2*time.Second, func() { s.start(restarted) })
	if s.run(); restarted.finished == 0 {
		t.Error("its new life finished nothing")
	}
}
