package observe

import (
	"fmt"
	"slices"
)

// divergences names the replicas that were lately refused, the latest first.
func (r *Record) divergences() (concerns []string) {
	const mostNamed = 3
	var names []string
	steps := map[string][]uint64{}
	for _, round := range slices.Backward(r.recent()) {
		for _, name := range round.Diverged {
			if steps[name] = append(steps[name], round.Step); len(steps[name]) == 1 {
				names = append(names, name)
			}
		}
	}
	for _, name := range names[:min(len(names), mostNamed)] {
		concerns = append(concerns, fmt.Sprintf("%s had other weights than its stage in %s, last in step %d, and was refused and told to reload. "+
			"If that recurs, its training loop or its hardware is at fault.", name, counted(len(steps[name]), "recent round"), steps[name][0]))
	}
	return concerns
}
