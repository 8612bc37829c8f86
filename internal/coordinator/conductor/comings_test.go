package conductor_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
)

func TestAKeyThatComesAndGoesMakesFewPlans(t *testing.T) {
	s := newPuppetShow(t, &garble.Dice{})
	mallory := s.puppets[0]
	for beat := range 240 { // a minute
		mallory.life, mallory.introduce, mallory.leaving = mallory.life+1, true, beat%2 == 1
		s.beat()
	}
	if plans := len(s.config.Plans); plans < 20 || plans > 45 {
		t.Errorf("%d plans, want two for each of about 20 comings", plans)
	}
}
