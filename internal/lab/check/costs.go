package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A Cost is what one peer took of its machine. docs/footprint.md says what is counted.
type Cost struct {
	Name         string  `json:"name"`
	PeakMemoryMB float64 `json:"peak_memory_mb"`
	// BusyCores is the mean over its dearest round, in which it sent BusyMbit a second.
	BusyCores float64 `json:"busy_cores"`
	BusyMbit  float64 `json:"busy_mbit"`
	// IdleCores is the mean over its dearest long pause, and IdleMemoryMB the most that it held at the end of one.
	IdleCores    float64 `json:"idle_cores,omitempty"`
	IdleMemoryMB float64 `json:"idle_memory_mb,omitempty"`
	// IdleOwnMB leaves out the pages of the binary, which the system can drop at any time.
	IdleOwnMB float64 `json:"idle_own_mb,omitempty"`
}

func (r *run) costs() []Cost {
	byName := map[string]Cost{}
	for _, e := range r.usages {
		c, u := byName[e.Name], e.Usage
		c.Name, c.PeakMemoryMB = e.Name, max(c.PeakMemoryMB, float64(u.PeakBytes)/1e6)
		if cores := u.CPUS / u.ElapsedS; u.Idle {
			c.IdleCores, c.IdleMemoryMB = max(c.IdleCores, cores), max(c.IdleMemoryMB, float64(u.ResidentBytes)/1e6)
			c.IdleOwnMB = max(c.IdleOwnMB, float64(u.ResidentBytes-u.ProgramBytes)/1e6)
		} else if cores > c.BusyCores {
			c.BusyCores, c.BusyMbit = cores, 8*float64(r.sentBytes[e.Step][e.Name])/1e6/u.ElapsedS
		}
		byName[e.Name] = c
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b Cost) int { return cmp.Compare(a.Name, b.Name) })
}

// costLines shows the worst of each figure.
func costLines(costs []Cost) string {
	if len(costs) == 0 {
		return ""
	}
	var worst Cost
	for _, c := range costs {
		if c.BusyCores > worst.BusyCores {
			worst.BusyCores, worst.BusyMbit = c.BusyCores, c.BusyMbit
		}
		worst.PeakMemoryMB = max(worst.PeakMemoryMB, c.PeakMemoryMB)
		worst.IdleOwnMB = max(worst.IdleOwnMB, c.IdleOwnMB)
		worst.IdleCores, worst.IdleMemoryMB = max(worst.IdleCores, c.IdleCores), max(worst.IdleMemoryMB, c.IdleMemoryMB)
	}
	text := fmt.Sprintf("a busy peer took at most %.0f MB, and %.2f cores", worst.PeakMemoryMB, worst.BusyCores)
	if worst.BusyMbit > 0 { // on loopback nothing counts the bytes
		text += fmt.Sprintf(" to send %.0f Mbit/s", worst.BusyMbit)
	}
	text += "\n"
	if worst.IdleMemoryMB > 0 {
		text += fmt.Sprintf("an idle peer took at most %.1f MB (%.1f without its program), and %.2f%% of a core\n",
			worst.IdleMemoryMB, worst.IdleOwnMB, 100*worst.IdleCores)
	}
	return text
}
