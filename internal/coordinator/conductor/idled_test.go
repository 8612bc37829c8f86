package conductor

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pipeline/dealer"
)

func TestAnIdledPeerWorksWhileTheOthersAreBehind(t *testing.T) {
	for _, behind := range []bool{false, true} {
		s := newScript(t, fastLink, fastLink)
		s.plan.Idled, s.seats[1].pursuit.behind = []uint64{s.seats[0].id}, behind
		peers := []dealer.Peer{{Present: true}, {Present: true}}
		if s.idle(peers); peers[0].Idled == behind {
			t.Errorf("that the other is behind is %v, and that it is idled %v", behind, peers[0].Idled)
		}
	}
}
