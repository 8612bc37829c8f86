// Package pacing decides how fast a sender may send, which of its flows goes next, and when. It is pure.
//
// The kernel can pace each connection at a fixed rate, but only on Linux, and a flow that has nothing to send
// then wastes its part of the uplink. Here the flows share one budget, in proportion to their rates.
package pacing

import (
	"slices"
	"time"
)

const (
	// A sender that had nothing to send may start with this much time's worth at once.
	burst = 6 * time.Millisecond
	// One that only woke late, as on a busy machine, may catch up on this much. The queue that it makes
	// fits a router's buffer, and keeps the link busy the next time.
	lateness = 25 * time.Millisecond
	// A flow that was held up keeps its claim on this much time.
	claim = 200 * time.Millisecond
	// Traffic that is not paced cannot silence the flows for longer than this.
	mostDebt = 250 * time.Millisecond
	// A fast flow sends about this much time's worth in one write.
	quantum      = 5 * time.Millisecond
	largestWrite = 256 << 10
)

// A Load is what a flow carries.
type Load uint8

// The loads: a round's chunks, what a peer has asked for, and a pipeline's parcels.
const (
	Round Load = iota
	Fetch
	Parcels
)

// A Flow is the traffic to one peer. But all parcels make one flow, as their own order says which goes next.
// Rates are in bytes a second, and above 0.
type Flow struct {
	To   uint64
	Load Load
	// Rate is its part of the budget, and Ceiling what it may take when others have nothing to send.
	Rate, Ceiling float64
	// Phase, from 0 to 1, is how far into its first frame's time the flow begins.
	Phase float64

	turn    float64   // in seconds at Rate: the flow with the lowest goes next
	readyAt time.Time // when Ceiling allows more
}

// WriteBytes is how much the flow should send at once. It may always finish a frame.
func (f *Flow) WriteBytes() int {
	if f.Load == Parcels { // smaller writes cost much more processor time
		return int(min(2*f.Rate*quantum.Seconds(), largestWrite))
	}
	return int(min(f.Rate*quantum.Seconds(), largestWrite))
}

// A Pacer spreads one sender's bytes over time. The zero value has no flows.
type Pacer struct {
	flows   []*Flow
	budget  float64
	readyAt time.Time
	turn    float64
	charged float64 // bytes, since the last sample
	idle    bool    // it had budget, and no flow that could use it
	isHeld  bool    // only the budget has kept the next frame waiting
	held    float64 // the bytes of such frames, since the last sample
}

// Set replaces the flows and the budget. Flows that go on keep their places in line.
func (p *Pacer) Set(now time.Time, budget float64, flows []Flow) {
	type key struct {
		to   uint64
		load Load
	}
	old := make(map[key]*Flow, len(p.flows))
	for _, f := range p.flows {
		old[key{f.To, f.Load}] = f
	}
	p.readyAt, p.budget = Rescale(now, p.readyAt, p.budget/budget), budget
	p.flows = slices.Grow(p.flows[:0], len(flows))
	for _, f := range flows {
		f.turn = p.turn
		if was := old[key{f.To, f.Load}]; was != nil {
			f.turn = p.turn + (was.turn-p.turn)*min(1, was.Rate/f.Rate)
			f.readyAt = Rescale(now, was.readyAt, was.Ceiling/f.Ceiling)
		}
		p.flows = append(p.flows, &f)
	}
}

// Begin lines the flows up by their phases. Senders that all started with the same neighbour would hit it
// at the same moment, frame after frame, and overflow its queue.
func (p *Pacer) Begin(now time.Time, frameBytes int) {
	for _, f := range p.flows {
		lead := f.Phase * float64(frameBytes)
		f.turn, f.readyAt = p.turn+lead/f.Rate, now.Add(time.Duration(lead/f.Ceiling*float64(time.Second)))
	}
}

// Rescale changes a wait that was worked out at another rate.
func Rescale(now, until time.Time, factor float64) time.Time {
	if !until.After(now) {
		return until
	}
	return now.Add(time.Duration(float64(until.Sub(now)) * factor))
}

// Next returns the flow that may send now, among those that are able to. If there is none, it returns when
// to ask again, or the zero time if only a change in able can help.
func (p *Pacer) Next(now time.Time, able func(*Flow) bool) (*Flow, time.Time) {
	if p.readyAt.After(now) {
		p.idle = false
		return nil, p.readyAt
	}
	if p.idle {
		p.readyAt = later(p.readyAt, now.Add(-burst))
	}
	var next *Flow
	var wake time.Time
	for _, f := range p.flows {
		switch {
		case !f.readyAt.After(now):
			if (next == nil || f.turn < next.turn) && able(f) {
				next = f
			}
		case next == nil && (wake.IsZero() || f.readyAt.Before(wake)) && able(f):
			wake = f.readyAt
		}
	}
	p.isHeld, p.idle = !p.idle, next == nil
	return next, wake
}

// Sent charges a write to its flow.
func (p *Pacer) Sent(now time.Time, f *Flow, bytes int) {
	p.turn = max(p.turn, f.turn)
	f.turn = max(f.turn, p.turn-claim.Seconds()) + float64(bytes)/f.Rate
	// A slow flow's frames are far apart, and each must wait its turn; that wait must not count against it.
	gap := time.Duration(float64(bytes) / f.Ceiling * float64(time.Second))
	f.readyAt = later(f.readyAt, now.Add(-max(burst, gap/2))).Add(gap)
	p.Charge(now, float64(bytes))
	if p.isHeld {
		p.held += float64(bytes)
	}
	if f.Load == Fetch {
		p.matchFetch(f.To, bytes)
	}
}

// matchFetch lets the round's flow to a peer send as much as that peer has just been sent of its fetch. The two share one
// connection. If that is slower than the uplink, their rates would leave the round next to nothing of it.
func (p *Pacer) matchFetch(to uint64, bytes int) {
	for _, f := range p.flows {
		if f.To == to && f.Load == Round {
			f.turn -= float64(bytes) / f.Rate
		}
	}
}

// Charge takes bytes out of the budget, whoever sent them.
func (p *Pacer) Charge(now time.Time, bytes float64) {
	if p.charged += bytes; p.budget > 0 && p.readyAt.Sub(now) < mostDebt {
		p.readyAt = later(p.readyAt, now.Add(-lateness)).Add(time.Duration(bytes / p.budget * float64(time.Second)))
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
