// Package credit lets receivers drive the senders, in place of the conductor's rates. It is pure.
//
// A receiver hands out credits as fast as its downlink can take the frames, to each sender in proportion to what
// it still owes. Unused credits are bounded, so those that one sender cannot use go to the others. A sender spends
// its uplink among the receivers that have given it credit. Counts are in frames, from the start of the step, so a
// grant may be lost or repeated.
package credit

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/pacing"
)

const (
	// A sender wakes and a queue drains in about this long, which credits must cover besides the round trip.
	slack = 40 * time.Millisecond
	// A fast flow gets about this much time's worth in one grant.
	grantEvery = 15 * time.Millisecond
)

// A Debt is the frames that have yet to come from one sender.
type Debt struct {
	From      uint64
	Frames    int
	RoundTrip time.Duration
}

// A Grant lets a sender send until it has sent Frames in all. Rate is its fair part of the downlink.
type Grant struct {
	To     uint64
	Frames int
	Rate   float64
}

type account struct{ granted, received, window int }

// A Granter is one receiver in one step.
type Granter struct {
	frameBytes int
	// windows is how many round trips' worth of credit a sender may hold.
	windows  float64
	accounts map[uint64]*account
	pacer    pacing.Pacer
}

// NewGranter returns a granter that expects nothing yet.
func NewGranter(frameBytes int, windows float64) *Granter {
	return &Granter{frameBytes: frameBytes, windows: windows, accounts: map[uint64]*account{}}
}

func (g *Granter) account(from uint64) *account {
	if g.accounts[from] == nil {
		g.accounts[from] = &account{}
	}
	return g.accounts[from]
}

// Expect shares the downlink among the senders, so that they finish together.
func (g *Granter) Expect(now time.Time, downlink float64, debts []Debt) {
	total := 0
	for _, debt := range debts {
		total += debt.Frames + 1
	}
	flows := make([]pacing.Flow, len(debts))
	for i, debt := range debts {
		rate := downlink * float64(debt.Frames+1) / float64(total)
		flows[i] = pacing.Flow{To: debt.From, Rate: rate, Ceiling: downlink}
		g.account(debt.From).window = min(debt.Frames+1, Window(rate*g.windows, debt.RoundTrip, g.frameBytes))
	}
	g.pacer.Set(now, downlink, flows)
}

// Window is the frames that keep a flow going for a round trip.
func Window(rate float64, roundTrip time.Duration, frameBytes int) int {
	return 1 + int(math.Ceil(rate*(roundTrip+slack).Seconds()/float64(frameBytes)))
}

// Received notes a frame.
func (g *Granter) Received(from uint64) {
	a := g.account(from)
	a.received++
	a.granted = max(a.granted, a.received) // the first ones need no credit
}

// Forgive writes off the frames that were under way on a connection that broke.
func (g *Granter) Forgive(from uint64) {
	a := g.account(from)
	a.received = a.granted
}

// Next returns the grant that is due, or when to ask again. That is the zero time if only a frame can help.
func (g *Granter) Next(now time.Time) (grant Grant, ok bool, wake time.Time) {
	room := func(from uint64) int { a := g.accounts[from]; return a.window - (a.granted - a.received) }
	flow, wake := g.pacer.Next(now, func(from uint64) bool { return room(from) > g.accounts[from].window/8 })
	if flow == nil {
		return Grant{}, false, wake
	}
	frames := min(room(flow.To), 1+int(flow.Rate*grantEvery.Seconds())/g.frameBytes)
	g.pacer.Sent(now, flow, frames*g.frameBytes)
	g.accounts[flow.To].granted += frames
	return Grant{flow.To, g.accounts[flow.To].granted, flow.Rate}, true, time.Time{}
}

// A Purse is what one receiver lets a sender send in one step.
type Purse struct {
	Step         uint64
	Frames, Sent int
	Rate         float64
}
