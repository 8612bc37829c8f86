package rig

import (
	"cmp"
	"fmt"
	"runtime"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/wan"
)

// A meter counts what the links carry and how busy the machine is, from the opening of a round to its end.
type meter struct {
	rig *Rig

	mu       sync.Mutex
	usages   map[int]wan.Usage
	lateness wan.Lateness
	used     processorTime
	readings map[*process]reading
}

func (m *meter) reset(step uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tellCosts(step, true)
	m.usages = map[int]wan.Usage{}
	for _, p := range m.rig.processes() {
		m.usages[p.host] = m.rig.network.Usage(p.host)
	}
	m.lateness = m.rig.network.Lateness()
	m.used = readProcessorTime()
}

func (m *meter) tally(step uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tellCosts(step, false)
	r := m.rig
	for _, p := range r.processes() {
		if now, was := r.network.Usage(p.host), m.usages[p.host]; now.SentBytes > was.SentBytes {
			r.tell(history.Event{
				Kind: history.Sent, Name: r.Cast[p.host].Name, Step: step,
				Bytes: now.SentBytes - was.SentBytes, ReceivedBytes: now.ReceivedBytes - was.ReceivedBytes,
			})
		}
	}
	lateness := r.network.Lateness()
	used := readProcessorTime()
	totalS := cmp.Or(used.totalS-m.used.totalS, 1)
	r.tell(history.Event{
		Kind: history.Load, Name: fmt.Sprint("machine-", r.Machine), Step: step,
		Packets: lateness.Packets - m.lateness.Packets, LatePackets: lateness.Late - m.lateness.Late,
		Cores: used.cores, CPUPercent: 100 * (used.busyS - m.used.busyS) / totalS, StolenPercent: 100 * (used.stolenS - m.used.stolenS) / totalS,
	})
}

// processorTime sums over all cores since boot. It is 0 where there is no /proc.
type processorTime struct {
	busyS, stolenS, totalS float64
	cores                  int
}

func readProcessorTime() processorTime {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return processorTime{cores: runtime.NumCPU()}
	}
	stat, err := proc.Stat()
	if err != nil {
		return processorTime{cores: runtime.NumCPU()}
	}
	cpu := stat.CPUTotal
	busyS := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	return processorTime{busyS, cpu.Steal, busyS + cpu.Idle + cpu.Iowait, len(stat.CPU)}
}
