package observe

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// WithCouncil adds that a run still waits for the coordinators that it was resized to. The council may be nil.
func (h Health) WithCouncil(council *pb.Council, voters int) Health {
	if wanted := council.GetWanted(); wanted > council.GetFormed() && int(wanted) > voters {
		h.Concerns = append(slices.Clip(h.Concerns), fmt.Sprintf("The run is to have %d coordinators, and has %d: start the others with the token from "+
			"`swarmweave invite --coordinator`.", wanted, voters))
	}
	return h
}

// WithDisk adds that a coordinator's disk will be full, unless that is in 0.
func (h Health) WithDisk(address string, in time.Duration) Health {
	if in == 0 {
		return h
	}
	if h.Verdict == Healthy {
		h.Verdict = Strained
	}
	h.Concerns = append(slices.Clip(h.Concerns), fmt.Sprintf("The disk of the coordinator %s %s.", address, fillsIn(in.Seconds())))
	return h
}

func fillsIn(seconds float64) string {
	return "will be full in " + Duration(seconds) + " at its present pace: free some space"
}

// WithLaggards names the machines that do not speak the protocol's next level. That is 0 if no machine does.
func (h Health) WithLaggards(next int, names []string) Health {
	const mostShown = 5
	if next == 0 {
		return h
	}
	if len(names) == 0 {
		h.Concerns = append(slices.Clip(h.Concerns), fmt.Sprintf("The run has yet to go on to protocol %d, so install no later release. It does once "+
			"all coordinators and archives are connected, and nine in ten of each stage: `swarmweave revoke` an archive that is gone.", next))
		return h
	}
	shown := Printable(strings.Join(names[:min(len(names), mostShown)], ", "))
	if more := len(names) - mostShown; more > 0 {
		shown += fmt.Sprintf(" and %d more", more)
	}
	h.Concerns = append(slices.Clip(h.Concerns), fmt.Sprintf("Not yet upgraded to protocol %d: %s. The run goes on to it once all coordinators "+
		"and archives are, and nine in ten of each stage.", next, shown))
	return h
}
