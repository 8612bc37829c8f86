package observe

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
)

// traffic is a mean over glances for each peer, in which older glances count for less.
type traffic struct {
	rates   map[uint64]float64
	glances float64
	at      time.Time
}

// seeTraffic leaves out the measuring before the first step, pauses, and the times in which a peer is alone.
func (r *Record) seeTraffic(now time.Time) {
	const memory = 30 * time.Minute
	rates := r.usedRates()
	if r.lastStep(0) == 0 || controls.Halts(r.lastPlan) || len(rates) < 2 {
		return
	}
	kept := math.Exp(-now.Sub(r.traffic.at).Seconds() / memory.Seconds())
	for id, rate := range r.traffic.rates {
		if rate > r.traffic.glances { // a byte a second, so that the departed are forgotten
			rates[id] += kept * rate
		}
	}
	r.traffic = traffic{rates, 1 + kept*r.traffic.glances, now}
}

// usedRates is what each seated peer moves now, up and down together.
func (r *Record) usedRates() map[uint64]float64 {
	rates := map[uint64]float64{}
	for _, stage := range r.glance.Stages {
		for _, seat := range stage.Seats {
			if !seat.Silent {
				rates[seat.Id] = float64(seat.Up.GetUsedRate() + seat.Down.GetUsedRate())
			}
		}
	}
	return rates
}

// busiest is what a newcomer must be ready for. A mean would be far less, as most peers may rest.
func (t traffic) busiest() (most float64) {
	for _, rate := range t.rates {
		most = max(most, rate/t.glances)
	}
	return most
}
