package conductor

import (
	"testing"
	"time"
)

func TestSilentWorkersAreGivenUpEarlyWhereThatHasPaidAndTheyAreFew(t *testing.T) {
	for name, c := range map[string]struct {
		deaths, hiccups, silent int
		isEarly                 bool
	}{
		"a calm run":              {0, 0, 1, false},
		"some hiccups":            {6, 2, 1, true},
		"mostly hiccups":          {3, 6, 1, false},
		"a few at once":           {6, 0, 2, true},
		"a crowd behind one link": {6, 0, 6, false},
	} {
		s := newSwiftScript(t, 36)
		s.finishStep()
		for _, p := range s.peers[36-c.deaths-c.hiccups:] {
			p.dead = true
		}
		s.outcome = nil
		s.play(1500*time.Millisecond, waiting)
		for _, p := range s.peers[36-c.hiccups:] {
			p.dead = false
		}
		s.play(2*time.Second, waiting)
		s.finishStep()
		s.beginStep(0, 1, 2, 3, 4, 5)
		for _, p := range s.peers[:c.silent] {
			p.dead = true
		}
		if s.play(1750*time.Millisecond, waiting); s.seats[0].isFenced() != c.isEarly {
			t.Errorf("%s: the seats are %v", name, s.oldest().seats[:6])
		}
	}
}
