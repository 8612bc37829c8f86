package conductor

import (
	"strings"
	"testing"
)

func TestOnlyARefusedInputCountsAsPresent(t *testing.T) {
	for name, c := range map[string]struct {
		spoil   func(*scriptedPeer)
		members int
	}{
		"refused": {func(p *scriptedPeer) { p.refused = "it has a NaN" }, 1},
		"absurd":  {func(p *scriptedPeer) { p.norm = 3e38 }, 0},
		"idle":    {func(p *scriptedPeer) { p.idle = true }, 0},
	} {
		s := newScript(t, fastLink, fastLink, fastLink)
		s.peers[0].norm = 1
		c.spoil(s.peers[1])
		c.spoil(s.peers[2])
		s.play(scriptedHardEnd, s.holding)
		if len(s.outcome.GetMembers()) != c.members || strings.Contains(s.outcome.GetAborted(), "only 1 of 3") != (c.members == 0) {
			t.Errorf("two of three are %s, and the outcome is %v", name, s.outcome)
		}
	}
}
