package observe_test

import (
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/observe"
)

func TestStatusSaysThatTheLevelWaitsForAMachineThatIsAway(t *testing.T) {
	upgraded, away := controls.Speaker{Name: "ada", Level: 11}, controls.Speaker{}
	for level, want := range map[int]string{10: "has yet to go on to protocol 11", 11: ""} {
		census := controls.Census{Level: level, Organisers: []controls.Speaker{upgraded, away}}
		said := strings.Join(observe.Health{}.WithLaggards(census.Laggards()).Concerns, "")
		if !strings.Contains(said, want) || (want == "") != (said == "") {
			t.Errorf("at level %d it says %q", level, said)
		}
	}
}
