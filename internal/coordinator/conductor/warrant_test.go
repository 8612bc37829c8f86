package conductor

import (
	"testing"
	"time"
)

func TestAKeeperThatHasFallenQuietIsNoneOfTheThreeDisks(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.peers[0].address = "" // so no repair presumes it gone
	s.play(time.Second, waiting)
	s.play(time.Second, s.keptBy(0, 1))
	s.peers[0].dead = true
	s.play(time.Second, s.keptBy(1))
	if s.play(500*time.Millisecond, s.keptBy(1, 2)); s.outcome != nil {
		t.Fatalf("on the old word of a dead keeper, the outcome is %v", s.outcome)
	}
	if s.play(time.Second, s.keptBy(1, 2, 3)); len(s.outcome.GetMembers()) != 4 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}
