package gpus

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/volunteer"
)

const (
	// Another program uses a GPU heavily if it has so many percent of its time, in two samples running.
	// A game that shares it with a trainer has about half.
	heavyPercent = 25
	// A game's menus and loading screens are not its end.
	quietFor    = 2 * time.Minute
	sampleEvery = 500 * time.Millisecond
)

// These draw the desktop. On a GPU that has clocked down, as it does once the trainer has gone, one can have 42% of its time.
var desktops = []string{"Xorg", "X", "Xwayland", "gnome-shell", "kwin_wayland", "kwin_x11", "plasmashell", "cinnamon", "cosmic-comp", "Hyprland", "sway", "picom"}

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
		if name := r.nameOf(pid); name != "" && !slices.Contains(desktops, name) && slices.Contains(r.suspects, pid) {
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
