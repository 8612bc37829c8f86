package conductor

import (
	"slices"
	"testing"
	"time"
)

// A link that passes for measured is offered no more than it has carried, and so never shows that it has more.
func TestNeitherARehearsalNorARoundMeasuresThePeerThatIsAloneInIt(t *testing.T) {
	for _, peers := range []int{1, 2} {
		s := newScript(t, slices.Repeat([]float32{fastLink}, peers)...)
		for _, p := range s.peers {
			p.hello.Estimate, p.idle = nil, true
		}
		s.play(2*longestRehearsal, waiting)
		if first := s.seats[0]; first.measured != (peers > 1) || !s.isRehearsed() {
			t.Errorf("among %d peers, measured: %v, rehearsed: %v", peers, first.measured, s.isRehearsed())
		}
		for _, p := range s.peers {
			p.idle = false
		}
		first := s.seats[0].volunteer
		s.play(time.Minute, s.holding)
		s.Stored(s.now, s.outcome)
		if s.last.GetAborted() != "" || first.measured != (peers > 1) {
			t.Errorf("among %d peers, measured: %v after %v", peers, first.measured, s.last)
		}
	}
}
