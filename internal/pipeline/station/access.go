package station

import (
	"cmp"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

const (
	// What a link is taken to carry until it is measured: 8 Mbit/s.
	firstGuess = 1e6
	// Parcels fill this part of an uplink. Acknowledgements and notes need the rest, and a queue that once forms
	// on a full link never drains.
	uplinkShare = 0.93
	// A probe is a parcel that is sent this many times faster than the uplink is believed to be.
	probeSpeed = 2
	// After a probe that shows nothing new, the next waits for this many times more parcels.
	probeBackoff = 5
	// Fewer chunks than this say nothing of a rate.
	leastTimedChunks = 5
)

// access is what a station believes of its own link, in bytes a second. The conductor has measured it only as far
// as the averaging uses it, and a paced sender never sees that there is more. So a station that its link holds
// back sends a probe now and then, and the receiver says how fast that came.
type access struct {
	measuredUp, measuredDown float64 // by the conductor
	shownUp, shownDown       float64 // by parcels
	limitUp, limitDown       float64 // the volunteer's

	probe         uint32 // the parcel's serial
	probing       bool
	wait, backoff int // in parcels
}

// Measure gives the station the conductor's belief about its link, if there is one.
func (t *transport) Measure(e *pb.Estimate) {
	// Unless the link has been full, a low figure may only mean that the stage averages little.
	believe := func(rate float32, filled bool) float64 {
		if filled {
			return float64(rate)
		}
		return max(firstGuess, float64(rate))
	}
	if pipeline.IsPositive(e.GetUp()) && pipeline.IsPositive(e.Down) {
		// Parcels that meet on a neighbour's downlink make the estimate dip, and a station that followed it would never raise it again.
		const dip, usual = 1.3, 0.95
		up := max(e.Up, min(dip*e.Up, usual*e.BestUp))
		t.access.measuredUp, t.access.measuredDown = believe(up, e.UpFilled), believe(e.Down, e.DownFilled)
	}
}

// Limit keeps the station within the volunteer's own limits. A limit of 0 is none.
func (t *transport) Limit(up, down float32) {
	t.access.limitUp, t.access.limitDown = cmp.Or(float64(up), math.Inf(1)), cmp.Or(float64(down), math.Inf(1))
}

func (a *access) up() float64 { return min(a.limitUp, max(a.measuredUp, a.shownUp)) }

// pace is the rate at which parcels leave.
func (a *access) pace() float64 { return min(a.limitUp, uplinkShare*max(a.measuredUp, a.shownUp)) }

// down is taken to match an uplink that was found underrated, since the station cannot probe it.
func (a *access) down() float64 { return min(a.limitDown, max(a.measuredDown, a.shownDown, a.shownUp)) }

// link is the slower of the two ways.
func (a *access) link() float64 { return min(a.pace(), a.down()) }

// wantsProbe is asked as each parcel begins to leave.
func (a *access) wantsProbe(p *sending, heldBack bool) bool {
	a.wait--
	if a.wait > 0 || !heldBack || probeSpeed*a.up() > a.limitUp || chunks(len(p.Data)) < leastTimedChunks {
		return false
	}
	a.probe, a.probing = p.serial, true
	a.backoff = min(1<<20, max(1, a.backoff)*probeBackoff)
	a.wait = a.backoff
	return true
}

// sent takes the rate at which a parcel reached a neighbour.
func (a *access) sent(serial uint32, rate float64) {
	const clearly, margin = 1.4, 0.9
	if !a.probing || serial != a.probe {
		if rate > 0 && clearly*rate < a.shownUp {
			a.shownUp *= margin // chunks that TCP has held back arrive in a bunch, so a probe may have lied
		}
		return
	}
	a.probing = false
	if rate > clearly*a.up() {
		a.shownUp, a.wait, a.backoff = margin*min(rate, probeSpeed*a.up()), 0, 0
	} else {
		a.shownUp = min(a.shownUp, max(rate, a.shownUp/probeSpeed))
	}
}

// received returns the rate at which a parcel came, or 0 if that cannot be told.
func (a *access) received(sizeBytes int, took time.Duration) float64 {
	if chunks(sizeBytes) < leastTimedChunks {
		return 0
	}
	rate := float64(sizeBytes-chunkBytes) / max(took, time.Millisecond).Seconds()
	a.shownDown = max(a.shownDown, min(rate/downlinkShare, probeSpeed*a.down()))
	return rate
}
