package probation

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestASentenceDoublesWithEachSpoiltStepAndHalvesWithLongSoundWork(t *testing.T) {
	c := Conduct{}.After(Spoilt).After(Spoilt).After(Spoilt).After(Sound).After(Nothing)
	if c.Left != 7 || c.After(Astray) != (Conduct{Left: 8, Sentence: 8}) {
		t.Fatalf("the conduct is %+v", c)
	}
	for range c.Left + longest { // with a new leader for every step
		c = Inherit([]*pb.Receipt{{Conducts: []*pb.Conduct{c.After(Sound).Message(5)}}})[5]
	}
	if c != (Conduct{Sentence: 4}) {
		t.Errorf("in the end it is %+v", c)
	}
}
