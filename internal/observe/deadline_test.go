package observe_test

import (
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestRequirement(t *testing.T) {
	for ending, settings := range map[string]*pb.Settings{
		"To move 50 MB within the deadline of 120 s, each volunteer needs 4.2 Mbit/s each way.":                    {Values: 12_500_000, DeadlineMs: 120_000},
		"cannot meet it; --deadline 50s would do, and so would a --target, with some loss.":                        {Values: 12_500_000, DeadlineMs: 30_000},
		"cannot meet it; --deadline 50s would do.":                                                                 {Values: 12_500_000, DeadlineMs: 1_000},
		"30 million parameters. A larger one needs faster links, a longer --deadline, or fewer bits: see --noise.": {DeadlineMs: 120_000},
	} {
		if got := observe.Requirement(settings); !strings.HasSuffix(got, ending) {
			t.Errorf("got %q, want it to end in %q", got, ending)
		}
	}
}
