package conductor

import (
	"strings"
	"testing"
	"time"
)

func TestAMinorityCommitsNothingWhateverTheOthersWereDroppedFor(t *testing.T) {
	for name, spoil := range map[string]func(*scriptedPeer){
		"refused": func(p *scriptedPeer) { p.refused = "it has a NaN" },
		"absurd":  func(p *scriptedPeer) { p.norm = 3e38 },
		"idle":    func(p *scriptedPeer) { p.idle = true },
	} {
		s := newScript(t, fastLink, fastLink, fastLink)
		s.peers[0].norm = 1
		spoil(s.peers[1])
		spoil(s.peers[2])
		s.play(scriptedHardEnd, s.holding)
		if !strings.Contains(s.outcome.GetAborted(), "only 1 of 3") {
			t.Errorf("two of three are %s, and the outcome is %v", name, s.outcome)
		}
	}
}

func TestASecondInputCountsBesideFoundersWithoutWeight(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.peers[0].refused, s.peers[1].weightless, s.peers[2].weightless = "value 7 is NaN", true, true
	s.play(time.Second, waiting)
	s.peers[0].refused = ""
	s.play(time.Second, waiting)
	if s.play(scriptedDeadline, s.holding); s.outcome.GetDigest() == nil || len(s.outcome.Members) != 3 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}
