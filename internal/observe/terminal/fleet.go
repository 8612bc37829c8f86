package terminal

import (
	"fmt"
	"io"
	"strings"

	"github.com/commonweal/swarmweave/internal/observe"
)

// fleet quotes an error, so that no volunteer's words pass for the coordinator's.
func fleet(to io.Writer, f observe.Fleet, nowMs int64) {
	if len(f.Releases) > 0 {
		fmt.Fprintf(to, "Volunteers' GPUs: %s. Their releases: %s.\n", listed(f.GPUs), listed(f.Releases))
	}
	for _, failure := range f.Failures {
		var names []string
		for _, who := range failure.Some {
			names = append(names, who.Name)
		}
		fmt.Fprintf(to, "! The last error of %d, of whom %d still fail: %q\n  %d failures, the last %s ago; such as %s; on %s; with %s.\n",
			failure.Machines, failure.Failing, failure.Text, failure.Times, observe.Duration(float64(max(0, nowMs-failure.LastAtMs))/1000),
			strings.Join(names, ", "), listed(failure.GPUs), listed(failure.Releases))
	}
}

func listed(tallies []observe.Tally) string {
	var texts []string
	for _, tally := range tallies {
		texts = append(texts, fmt.Sprintf("%s (%d)", tally.Text, tally.Machines))
	}
	return strings.Join(texts, ", ")
}
