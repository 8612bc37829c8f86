package crowd

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/coordinator/supervisor"
	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

// A Usage is what one coordinator used during one round.
type Usage struct {
	Step    uint64
	Leading bool
	Cores   float64
	// BusiestCores is for the round's busiest second.
	BusiestCores float64
	ResidentMB   float64
	// These are of all reads and writes, so they include the ledger's disk, and no TCP headers.
	InMbit, OutMbit float64
}

// Watch measures the coordinator that has this process ID and folder. If it leads in the fatal round, Watch kills it
// at the worst moment: just as every stage's digests set out.
func Watch(ctx context.Context, script Script, pid int, dir string, fatalRound uint64) (record Record, err error) {
	var process procfs.Proc
	worker, err := supervisor.WorkerOf(pid)
	if err == nil {
		process, err = procfs.NewProc(worker)
	}
	if err != nil {
		return record, fmt.Errorf("cannot watch process %d (%w): give a running coordinator's --pid, on Linux", pid, err)
	}
	machine := meterMachine()
	defer func() { record.Machine = machine() }()
	for step := uint64(1); step <= script.Rounds && ctx.Err() == nil; step++ {
		wait.For(ctx, time.Until(script.opening(step)))
		leading := make(chan bool, 1)
		go func() { leading <- leads(ctx, dir) }()
		if step == fatalRound {
			if <-leading {
				wait.For(ctx, time.Until(script.opening(step).Add(script.Transfer)))
				record.KilledAt = time.Now()
				return record, kill(pid)
			}
			continue
		}
		usage, err := measure(ctx, process, script.opening(step+1))
		if err != nil {
			return record, fmt.Errorf("the coordinator is gone (%w): see its log", err)
		}
		usage.Step, usage.Leading = step, <-leading
		record.Usage = append(record.Usage, usage)
	}
	return record, ctx.Err()
}

func kill(pid int) error {
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	return process.Kill()
}

type reading struct {
	procfs.ProcStat
	procfs.ProcIO
	at time.Time
}

func read(process procfs.Proc) (r reading, err error) {
	if r.ProcStat, err = process.Stat(); err == nil {
		r.ProcIO, err = process.IO()
	}
	r.at = time.Now()
	return r, err
}

func (r reading) coresSince(before reading) float64 {
	return (r.CPUTime() - before.CPUTime()) / r.at.Sub(before.at).Seconds()
}

func measure(ctx context.Context, process procfs.Proc, until time.Time) (u Usage, err error) {
	first, err := read(process)
	last := first
	for seconds := max(1, time.Until(until).Round(time.Second)/time.Second); seconds > 0 && err == nil; seconds-- {
		wait.For(ctx, time.Until(until)/seconds)
		before := last
		last, err = read(process)
		u.BusiestCores, u.ResidentMB = max(u.BusiestCores, last.coresSince(before)), max(u.ResidentMB, float64(last.ResidentMemory())/1e6)
	}
	mbit := func(bytes uint64) float64 { return float64(bytes) / bytesPerMbit / last.at.Sub(first.at).Seconds() }
	u.Cores, u.InMbit, u.OutMbit = last.coresSince(first), mbit(last.RChar-first.RChar), mbit(last.WChar-first.WChar)
	return u, err
}

func leads(ctx context.Context, dir string) bool {
	var status coordinator.Status
	return local.GetJSON(ctx, filepath.Join(dir, coordinator.SocketName), "/status", &status) == nil && status.Leading
}
