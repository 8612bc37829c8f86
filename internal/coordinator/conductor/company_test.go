package conductor

import (
	"testing"
	"time"
)

// A trainer that waits for company goes by this count, and would otherwise begin alone.
func TestAPeerThatIsGoneIsNoCompanyUntilItReturns(t *testing.T) {
	for name, away := range map[string]func(*scriptedPeer, bool){
		"left": func(p *scriptedPeer, is bool) { p.leaving = is },
		"dead": func(p *scriptedPeer, is bool) { p.dead = is },
	} {
		s := newScript(t, fastLink, fastLink)
		for _, p := range s.peers {
			p.idle = true
		}
		s.play(time.Second, waiting)
		for _, want := range []uint32{1, 0} {
			away(s.peers[1], want == 1)
			s.play(4*time.Second, waiting)
			if got := s.stages[0].schedule; len(got.Seats) != 2 || got.NotTraining != want {
				t.Errorf("%s: %d of %d seats do not train, want %d of 2", name, got.NotTraining, len(got.Seats), want)
			}
		}
	}
}
