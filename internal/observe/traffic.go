package observe

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
)

// traffic is a mean over seats and glances, in which older glances count for less.
type traffic struct {
	rates, seats float64
	at           time.Time
}

// seeTraffic leaves out the measuring before the first step, and pauses.
func (r *Record) seeTraffic(now time.Time) {
	const memory = 30 * time.Minute
	if r.lastStep(0) == 0 || controls.Halts(r.lastPlan) {
		return
	}
	kept := math.Exp(-now.Sub(r.traffic.at).Seconds() / memory.Seconds())
	r.traffic = traffic{kept * r.traffic.rates, kept * r.traffic.seats, now}
	for _, stage := range r.glance.Stages {
		for _, seat := range stage.Seats {
			if !seat.Guest && !seat.Silent {
				r.traffic.rates += float64(seat.Up.GetUsedRate() + seat.Down.GetUsedRate())
				r.traffic.seats++
			}
		}
	}
}

func (t traffic) mean() float64 { return t.rates / max(1, t.seats) }
