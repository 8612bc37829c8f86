package planning

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

var linksPattern = regexp.MustCompile(`^(\d+)x(\d+\.?\d*)(?:/(\d+\.?\d*))?(?:@(\d+\.?\d*))?(?::(\d+\.?\d*)GB)?(:nat)?$`)

// ErrTooFew says that some stage would have no GPU that can hold it.
var ErrTooFew = errors.New("too few GPUs can hold a stage")

// Sketch is the scenario of an organiser who knows only the peers' links, each kind as COUNTxUP or COUNTxUP/DOWN
// in Mbit/s, perhaps with @TFLOPS, :12GB and :nat. It assumes that all are a continent apart. The vector is left to the
// caller. A peer whose GPU has less than neededGB computes nothing.
func Sketch(links []string, stages int, neededGB float64) (*scenario.Scenario, error) {
	const site, rttMs, deadlineS = "anywhere", 150, 120
	s := &scenario.Scenario{
		Name: "sketch", CoordinatorSites: []string{site}, Work: scenario.NewWork(0, 1, deadlineS),
		Network: scenario.Network{Sites: []string{site}, RTTMs: [][]float64{{rttMs}}, MTU: scenario.DefaultMTU},
	}
	fitting := 0
	for i, kind := range links {
		match := linksPattern.FindStringSubmatch(strings.TrimSpace(kind))
		if match == nil {
			return nil, fmt.Errorf("cannot read the links %q: write 4x10/100 for four peers with 10 Mbit/s up and 100 down, or 4x100 for both ways, and then any of @TFLOPS, :12GB and :nat, in that order", kind)
		}
		// The pattern lets only numbers through, and Validate refuses one that is out of range.
		count, _ := strconv.Atoi(match[1])
		upMbit, _ := strconv.ParseFloat(match[2], 64)
		downMbit, _ := strconv.ParseFloat(cmp.Or(match[3], match[2]), 64)
		tflops, _ := strconv.ParseFloat(cmp.Or(match[4], strconv.Itoa(UsualTFLOPS)), 64)
		entry := scenario.NewEntry(fmt.Sprint("kind", i+1), count, site, upMbit, downMbit)
		entry.Compute, entry.Reachable = tflops/UsualTFLOPS, match[6] == ""
		if memoryGB, err := strconv.ParseFloat(match[5], 64); err == nil && memoryGB < neededGB {
			entry.Weight = 0
		} else {
			fitting += count
		}
		s.Entries = append(s.Entries, entry)
	}
	if neededGB > 0 && fitting < stages {
		return nil, fmt.Errorf("%w: it needs about %.0f GB, which %d have, and there are %d stages. Try --compare", ErrTooFew, neededGB, fitting, stages)
	}
	return s, nil
}
