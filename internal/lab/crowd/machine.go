package crowd

import "github.com/prometheus/procfs"

// A Machine is how loaded a process's machine was. On a starved one, the crowd times itself and not the coordinators.
type Machine struct {
	BusyPercent float64
	// StolenPercent is the time that a virtual machine wanted and did not get.
	StolenPercent float64
}

// meterMachine returns what reads the load since the call. That is zero where there is no /proc.
func meterMachine() func() Machine {
	read := func() (cpu procfs.CPUStat) {
		if proc, err := procfs.NewDefaultFS(); err == nil {
			stat, _ := proc.Stat()
			cpu = stat.CPUTotal
		}
		return cpu
	}
	before := read()
	return func() Machine {
		now := read()
		working := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }
		busy, stolen := working(now)-working(before), now.Steal-before.Steal
		total := max(1, busy+stolen+now.Idle-before.Idle+now.Iowait-before.Iowait)
		return Machine{100 * busy / total, 100 * stolen / total}
	}
}
