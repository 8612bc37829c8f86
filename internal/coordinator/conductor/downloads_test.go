package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// newMixedScript is a pipeline whose first stage has ten owners, and ten more members that nobody can dial.
func newMixedScript(t *testing.T) *script {
	s := newSwiftScript(t, 20)
	for _, p := range s.peers[10:] {
		p.address = ""
	}
	return s
}

func (s *script) heldButBy(lacking ...int) func(int) *pb.Progress {
	return func(seat int) *pb.Progress {
		if slices.Contains(lacking, seat) {
			return waitingFor(s.owners()[1])
		}
		return s.holding(seat)
	}
}

func TestAPipelineDoesNotWaitForItsLastFewDownloads(t *testing.T) {
	for name, c := range map[string]struct {
		lacking           []int
		ownerLacks, waits bool
	}{
		"a few members":  {lacking: []int{17, 18, 19}},
		"a fifth of all": {lacking: []int{16, 17, 18, 19}, waits: true},
		"an owner":       {ownerLacks: true, waits: true},
	} {
		s := newMixedScript(t)
		s.play(3*time.Second, waiting)
		if c.ownerLacks {
			c.lacking = s.owners()[:1]
		}
		s.play(time.Second, s.heldButBy(c.lacking...))
		if commits := len(s.outcome.GetMembers()) == len(s.peers); commits == c.waits {
			t.Errorf("with the result lacked by %s, the receipt is %v", name, s.outcome)
		}
		for _, member := range s.outcome.GetMembers() {
			if member.Unconfirmed != slices.Contains(c.lacking, int(member.Id-1)) {
				t.Errorf("with the result lacked by %s, the receipt has %v", name, member)
			}
		}
	}
}

func TestAStageWaitsForAllItsDownloadsWhileAnotherIsAtWork(t *testing.T) {
	s := newMixedScript(t)
	s.partner.hand = &Hand{Stalls: true, ComputeS: 1000}
	s.play(3*time.Second, waiting)
	s.play(time.Second, s.heldButBy(19))
	if !s.round.IsSettled() || s.outcome != nil {
		t.Errorf("the verdict is %v", s.outcome)
	}
}
