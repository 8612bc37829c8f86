package estimator

import (
	"cmp"
	"slices"
	"time"
)

// A slow flow has two ends and a way between them. Throughput says that some link is full, and delay says which:
// a queue delays every flow through its link, so a link is blamed only for what nearly all its flows have in common.

const (
	// A queue that is too long to be noise, yet shorter than most routers' buffers.
	crowded = 15 * time.Millisecond
	// More than such a buffer: packets are being lost, and senders are falling behind.
	swamped = 150 * time.Millisecond
)

// A flow is what one peer last said of its bytes to another. Its figures are rates.
type flow struct {
	from, to           *peer
	links              []*gauge // the uplink, the downlink, and any shared links
	offered, delivered float64
	lag                time.Duration

	rest     time.Duration // of the lag, what no link explains yet
	culprit  *gauge        // the link that explains the most, or nil
	share    time.Duration // and how much
	excused  bool          // it is explained, and says nothing of its other links
	hasAlibi bool          // both its ends carry other flows promptly
}

func (f *flow) stands() bool { return f.delivered == 0 && f.lag > swamped }

// evidence is what one tick's flows say of a link.
type evidence struct {
	sample
	witnesses []*flow
	prompt    int     // how many of them have not queued
	brisk     float64 // the rate of those that are not swamped, less that of the others
	weight    float64
	// jammedAt is when it last moved bytes while it was too full to answer for any one flow.
	jammedAt time.Time
}

func (g *gauge) hear(f *flow) {
	if g.witnesses = append(g.witnesses, f); f.lag <= crowded {
		g.prompt++
	}
	if f.lag < swamped {
		g.brisk += f.delivered
	} else {
		g.brisk -= f.delivered
	}
}

// answersFor reports whether a flow may have been held up by the link. One that stands while the link's other
// bytes are brisk has been cut.
func (g *gauge) answersFor(f *flow) bool { return !f.excused && (!f.stands() || g.brisk <= 0) }

// commonLag returns what the link's flows have in common and what is typical of them, and how many they are.
func (e *Estimator) commonLag(g *gauge) (common, typical time.Duration, count int) {
	var last *flow
	e.lags = e.lags[:0]
	for _, f := range g.witnesses {
		if g.answersFor(f) {
			e.lags, last = append(e.lags, f.rest), f
		}
	}
	if count = len(e.lags); count == 0 || (count == 1 && !g.isBorneOut(last)) {
		return 0, 0, 0
	}
	slices.Sort(e.lags)
	return e.lags[min(count/5, 3+count/25)], e.lags[count/2], count
}

// isBorneOut reports whether the word of one flow is enough: the link is at its known limit, or the other end is clear.
func (g *gauge) isBorneOut(f *flow) bool {
	up, down := &f.from.up, &f.to.down
	return g.isAtLimit(g.delivered) || (g == up && down.prompt > 0) || (g == down && up.prompt > 0)
}

// blame finds each link's queue and each flow's culprit. Where several links could explain the same delays, it asks
// first those with the most witnesses and those at their known limits, and uplinks before the links that they feed.
func (e *Estimator) blame(links []*gauge) {
	const manyWitnesses = 8
	var suspects []*gauge
	for _, g := range links {
		if g.prompt*4 > len(g.witnesses) {
			continue
		}
		if common, _, count := e.commonLag(g); common > crowded {
			g.weight = float64(min(common, 2*swamped)) * float64(min(count, manyWitnesses))
			if g.isAtLimit(g.delivered) {
				g.weight *= 3
			}
			first := g.witnesses[0]
			if g == &first.from.up {
				g.weight *= 2
			}
			// If all that cross a shared link have one end in common, it is that end.
			if g == &first.from.up || g == &first.to.down || g.isCrossedByMany() {
				suspects = append(suspects, g)
			}
		}
	}
	slices.SortStableFunc(suspects, func(a, b *gauge) int { return cmp.Compare(b.weight, a.weight) })
	for _, g := range suspects {
		if common, typical, _ := e.commonLag(g); common > crowded {
			g.convict(common, typical)
		}
	}
	for _, g := range links {
		if g.queue == 0 && g.isAtItsBest() {
			g.convict(2*crowded, time.Hour)
		}
	}
}

func (g *gauge) isCrossedByMany() bool {
	first := g.witnesses[0]
	return slices.ContainsFunc(g.witnesses, func(f *flow) bool { return f.from != first.from && f.lag > crowded }) &&
		slices.ContainsFunc(g.witnesses, func(f *flow) bool { return f.to != first.to && f.lag > crowded })
}

// isAtItsBest reports whether a link carries as much as it ever has, and most of that for several flows that want more.
// It is full then, even if no queue shows, as when their connections find its rate and wait with the rest.
func (g *gauge) isAtItsBest() bool {
	held, rate := 0, 0.0
	for _, f := range g.witnesses {
		if !f.excused && f.rest > crowded && f.offered > 1.25*f.delivered {
			held, rate = held+1, rate+f.delivered
		}
	}
	return held >= several && rate > 0.7*max(g.delivered, g.best)
}

// convict takes a link's queue out of its flows' delays.
func (g *gauge) convict(common, typical time.Duration) {
	g.queue = common
	for _, f := range g.witnesses {
		if !g.answersFor(f) {
			continue
		}
		share := min(f.rest, typical)
		if typical > swamped {
			share = f.rest // a flow that waits for a lost packet can lag by any amount
		}
		if f.rest -= share; share > f.share {
			f.culprit, f.share = g, share
		}
		f.excused = f.rest <= crowded && f.lag > crowded
	}
}
