package pacing

import (
	"math"
	"time"
)

// No plan can say when a parcel will be ready, and a sender cannot see what others send to the same neighbour. So each receiver
// divides what rounds and fetches leave of its downlink among the senders of its parcels, several times a second.

const (
	// Parcels fill this part of a downlink. They have the least whatever else arrives, as on the uplinks.
	parcelsPart, leastParcelsPart = 0.95, 0.45
	// A sender keeps this part of what it has lately used. The rest goes first to those that have used most of their grants.
	kept = 0.7
	// That rest is promised this many times over, as few take all. A router's buffer holds the excess until the next division.
	// The excess shrinks to nothing as the last part of the room is used.
	overbooking, lastPart = 1.7, 0.15
	// The sender of an older step's parcels has this many times the claim.
	seniority = 3
	// Rounds and fetches are left this many times what they take, as they may be gathering speed.
	othersMargin = 1.1
	// What a sender has used is averaged over a few parcels. Other bytes are made room for at once.
	parcelsMemory, othersMemory = 400 * time.Millisecond, 100 * time.Millisecond
)

// A gauge turns bytes into a recent rate.
type gauge struct {
	bytes int
	rate  float64
}

func (g *gauge) read(passed, memory time.Duration) float64 {
	g.rate += (float64(g.bytes)/passed.Seconds() - g.rate) * (1 - math.Exp(-passed.Seconds()/memory.Seconds()))
	g.bytes = 0
	return g.rate
}

// A Claim is one sender's on a downlink.
type Claim struct {
	// Grant is the most that it may send, in bytes a second.
	Grant float64

	use  gauge
	step uint64 // of its last parcel
}

// Use takes some bytes of a step's parcel.
func (c *Claim) Use(step uint64, bytes int) { c.step, c.use.bytes = step, c.use.bytes+bytes }

// IsHeldBackIn reports whether the sender has lately used most of its grant, for a step's parcels.
func (c *Claim) IsHeldBackIn(step uint64) bool { return c.step == step && c.use.rate > c.Grant/2 }

// IsNear reports whether the sender uses enough of some rate for that to matter to it.
func (c *Claim) IsNear(rate float64) bool { return c.use.rate > rate/8 }

// A Downlink is one receiver's.
type Downlink struct{ others gauge }

// Take notes bytes that no grant covers.
func (d *Downlink) Take(bytes int) { d.others.bytes += bytes }

// Divide gives every claim its grant, some time after the last division. The rate is what may be put on the link.
func (d *Downlink) Divide(passed time.Duration, rate float64, claims []*Claim) {
	const leastHunger = 0.1
	if passed <= 0 {
		return
	}
	room := max(parcelsPart*rate-othersMargin*d.others.read(passed, othersMemory), leastParcelsPart*rate)
	used, newest := 0.0, uint64(0)
	for _, c := range claims {
		used, newest = used+c.use.read(passed, parcelsMemory), max(newest, c.step)
	}
	hunger, hungers := make([]float64, len(claims)), 0.0
	for i, c := range claims {
		taken := min(1, c.use.rate/max(c.Grant, 1))
		hunger[i] = taken * taken
		if c.step < newest {
			hunger[i] *= seniority
		}
		hunger[i] += leastHunger
		hungers += hunger[i]
	}
	keeps := kept * min(1, room/max(used, 1))
	rest := (room - keeps*used) * (1 + (overbooking-1)*min(1, max(0, 1-used/room)/lastPart))
	for i, c := range claims {
		c.Grant = min(room, keeps*c.use.rate+rest*hunger[i]/hungers)
	}
}
