package survey

import (
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/estimator"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// Rounds and microbatches follow a slowdown at once. A move costs more and lasts, so placement believes one only after it has lasted.

// figures are what placement needs of a volunteer: its link in bytes a second, and its microbatches a second, if it has been timed.
type figures struct {
	up, down, speed float64
	measured        bool // or else the link's are guesses
}

// A figure must change by this factor before placement hears of it. A stage is as slow as its slowest peer, so every
// reading that is low by chance would be a reason to move somebody.
const noticeable = 1.08

// A machine that stalls in a rehearsal may leave it with a downlink of a hundredth of the true one. Few lines are slower
// down than up, so one that reads so many times slower is taken for a slowdown.
const lopsided = 4

// A form is a volunteer's figures at two earlier surveys, and those that placement was last shown.
type form struct {
	older, old, shown figures
	notedAt           time.Time
}

func (p Peer) figures(links *estimator.Estimator) figures {
	f := figures{up: links.Up(p.ID).Likely, down: links.Down(p.ID).Likely, measured: p.Measured}
	if computeS := p.Report.GetWork().GetComputeS(); pipeline.IsPositive(computeS) {
		f.speed = 1 / float64(computeS)
	}
	return f
}

// steadied takes the figures of now, and returns the better of those and of ones that are at least a routine survey old.
func (f *form) steadied(now time.Time, latest figures) figures {
	if !f.older.measured && latest.down < latest.up/lopsided {
		latest.down = latest.up
	}
	if now.Sub(f.notedAt) >= routineEvery {
		f.older, f.old, f.notedAt = f.old, latest, now
	}
	latest.speed = max(latest.speed, f.older.speed)
	if f.older.measured {
		latest.up, latest.down = max(latest.up, f.older.up), max(latest.down, f.older.down)
	}
	settle := func(shown, latest float64) float64 {
		if shown < noticeable*latest && latest < noticeable*shown {
			return shown
		}
		return latest
	}
	f.shown = figures{settle(f.shown.up, latest.up), settle(f.shown.down, latest.down), settle(f.shown.speed, latest.speed), latest.measured}
	return f.shown
}
