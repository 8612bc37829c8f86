package rig

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/commonweal/swarmweave/internal/lab/history"
)

// A shorter pause says little of an idle peer, which holds on to its memory for a few seconds.
const leastIdle = 10 * time.Second

// A reading is the processor time that a process had used at some moment.
type reading struct {
	at   time.Time
	cpuS float64
}

// tellCosts records what each peer has taken of the machine since the last call. It needs /proc.
func (m *meter) tellCosts(step uint64, idle bool) {
	last := m.readings
	m.readings = map[*process]reading{}
	for _, p := range m.rig.processes() {
		if p.trainee == nil || p.ctx.Err() != nil {
			continue
		}
		proc, err := procfs.NewProc(p.cmd.Process.Pid)
		if err != nil {
			continue
		}
		stat, statErr := proc.Stat()
		status, statusErr := proc.NewStatus()
		if statErr != nil || statusErr != nil {
			continue
		}
		now := reading{time.Now(), stat.CPUTime()}
		m.readings[p] = now
		if was, known := last[p]; known && (!idle || now.at.Sub(was.at) >= leastIdle) {
			m.rig.tell(history.Event{Kind: history.Used, Name: m.rig.Cast[p.host].Name, Step: step, Usage: &history.Usage{
				Idle: idle, ElapsedS: now.at.Sub(was.at).Seconds(), CPUS: now.cpuS - was.cpuS,
				ResidentBytes: status.VmRSS, ProgramBytes: status.RssFile, PeakBytes: status.VmHWM,
			}})
		}
	}
}
