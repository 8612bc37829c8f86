package gpus

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/volunteer"
)

const (
	// Another program uses a GPU heavily if it has so many percent of its time, in two samples running. A desktop has less, and a
	// game that shares it with a trainer has about half.
	heavyPercent = 25
	// A game's menus and loading screens are not its end.
	quietFor    = 2 * time.Minute
	sampleEvery = 500 * time.Millisecond
)

// A use is one row of `nvidia-smi pmon`.
type use struct {
	slot         string
	pid, percent int
}

// parseUses leaves out the rows of a GPU that is idle or tells no figures, which have dashes.
func parseUses(table string) (uses []use) {
	for row := range strings.Lines(table) {
		var u use
		var kind string
		if _, err := fmt.Sscan(row, &u.slot, &u.pid, &kind, &u.percent); err == nil {
			uses = append(uses, u)
		}
	}
	return uses
}

// A rivalry follows the heavy use of some GPUs by other programs.
type rivalry struct {
	gpus []GPU
	// nameOf is empty for a trainer, and for a process that cannot be seen, as in a container that may be one.
	nameOf   func(pid int) string
	suspects []int // in the last sample
	rival    string
	seenAt   time.Time
}

// note takes a sample, and returns the program to yield to, if any.
func (r *rivalry) note(now time.Time, uses []use) (rival string) {
	var heavy []int
	for _, u := range uses {
		if u.percent >= heavyPercent && slices.ContainsFunc(r.gpus, func(gpu GPU) bool { return gpu.slot == u.slot }) {
			heavy = append(heavy, u.pid)
		}
	}
	for _, pid := range heavy {
		if name := r.nameOf(pid); name != "" && slices.Contains(r.suspects, pid) {
			r.rival, r.seenAt = name, now
		}
	}
	if r.suspects = heavy; now.Sub(r.seenAt) > quietFor {
		r.rival = ""
	}
	return r.rival
}

// Watch recalls the machine while another program uses one of these GPUs heavily, until ctx ends.
func Watch(ctx context.Context, some []GPU) volunteer.Recall {
	var rival atomic.Value
	rival.Store("")
	go func() {
		r := rivalry{gpus: some, nameOf: volunteer.NameOfStranger}
		for ; len(some) > 0 && ctx.Err() == nil; volunteer.Sleep(ctx, sampleEvery) {
			rival.Store(r.note(time.Now(), parseUses(ask(ctx, "pmon", "-c", "1", "-s", "u"))))
		}
	}()
	return func() string {
		if name := rival.Load(); name != "" {
			return fmt.Sprintf("leaving the GPU to %q, until two minutes after that is done", name)
		}
		return ""
	}
}

// ask gives nothing if there is no driver, or no GPU.
func ask(ctx context.Context, arguments ...string) string {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	query := exec.CommandContext(ctx, "nvidia-smi", arguments...)
	query.WaitDelay = time.Second
	table, err := query.Output()
	if err != nil {
		return ""
	}
	return string(table)
}
