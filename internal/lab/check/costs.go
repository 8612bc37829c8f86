package check

import (
	"cmp"
	"maps"
	"slices"
)

// A Cost is what one peer took of its machine. docs/lab.md says what is counted.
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

func (r *run) machines() []Machine {
	machines, samples := []Machine{}, map[string]float64{}
	for _, e := range r.loads {
		i := slices.IndexFunc(machines, func(m Machine) bool { return m.Name == e.Name })
		if i < 0 {
			i, machines = len(machines), append(machines, Machine{Name: e.Name})
		}
		m := &machines[i]
		samples[e.Name]++
		m.Cores, m.Packets, m.LatePackets = e.Cores, m.Packets+e.Packets, m.LatePackets+e.LatePackets
		m.MeanCPUPercent += (e.CPUPercent - m.MeanCPUPercent) / samples[e.Name]
		m.StolenPercent += (e.StolenPercent - m.StolenPercent) / samples[e.Name]
		m.PeakCPUPercent = max(m.PeakCPUPercent, e.CPUPercent)
	}
	return machines
}
