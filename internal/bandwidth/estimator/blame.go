package estimator

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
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
	from, to                 *peer
	links                    []*gauge // the uplink, the downlink, and any shared links
	offered, delivered, lost float64
	lossy                    bool
	lag                      time.Duration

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
	inside    []*flow // of a shared link: the flows that stay behind it
	prompt    int     // how many witnesses have not queued
	brisk     float64 // the rate of those that are not swamped, less that of the others
	losses    bandwidth.Losses
	weight    float64
	// jammedAt is when it last moved bytes while it was too full to answer for any one flow.
	jammedAt time.Time
}

func (g *gauge) hear(f *flow) {
	if g.witnesses = append(g.witnesses, f); f.lag <= crowded {
		g.prompt++
	}
	if g.losses.Add(f.lost, f.lossy); f.lag < swamped {
		g.brisk += f.delivered
	} else {
		g.brisk -= f.delivered
	}
}

func (g *gauge) isSuspect() bool { return g.prompt*4 <= len(g.witnesses) }

// answersFor reports whether a flow may have been held up by the link. One that stands while the link's other
// bytes are brisk has been cut.
func (g *gauge) answersFor(f *flow) bool { return !f.excused && (!f.stands() || g.brisk <= 0) }

// commonLag returns what the link's flows have in common and what is typical of them, and how many they are.
func (e *Estimator) commonLag(g *gauge) (common, typical time.Duration, count int) {
	var last *flow
	own := e.insideLag(g)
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
	return e.lags[min(count/5, 3+count/25)] - own, e.lags[count/2] - own, count
}

// insideLag is typical of the flows that stay behind a shared link. It is that of the peers' own links, which look
// like a shared one to all other flows if they are full at once. Without such flows, it allows for jitter,
// and for uplinks that are at their limits.
func (e *Estimator) insideLag(g *gauge) time.Duration {
	e.lags = e.lags[:0]
	for _, f := range g.inside {
		e.lags = append(e.lags, f.rest)
	}
	if g.isShared && g.limit == 0 && len(g.inside) == 0 {
		for _, f := range g.witnesses {
			if e.lags = append(e.lags, 2*crowded); f.from.port != nil && g == &f.from.port.up && f.from.up.isAtLimit(f.from.up.delivered) {
				e.lags[len(e.lags)-1] = f.rest
			}
		}
	}
	slices.Sort(e.lags)
	return append(e.lags, 0)[len(e.lags)/2]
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
		if !g.isSuspect() {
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
			if !g.isShared || g.isCrossedByMany() {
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
		if g.undelivered = g.dropped(); g.queue == 0 && (g.undelivered > 0 || g.isAtItsBest()) && e.insideLag(g) <= crowded {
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

// dropped is the rate at which a downlink near its best loses the packets of many senders, as a policer does. What a
// sender loses of all its flows alike is its own.
func (g *gauge) dropped() (rate float64) {
	if len(g.witnesses) < several || g != &g.witnesses[0].to.down || !g.losses.AreCommon() || g.delivered < 0.7*g.best {
		return 0
	}
	for _, f := range g.witnesses {
		rate += f.lost - f.delivered*f.from.up.losses.Sum/max(1, f.from.up.delivered)
	}
	if rate < bandwidth.SomeLoss*g.delivered {
		return 0
	}
	return rate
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
