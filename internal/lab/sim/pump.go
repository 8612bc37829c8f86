package sim

import (
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func (p *peer) wake() { p.pumpIn(0) }

func (p *peer) pumpIn(delay time.Duration) {
	if at := p.w.now + delay; at < p.pumpAt {
		p.pumpAt = at
		p.soon(delay, func() {
			if p.pumpAt == at {
				p.pump()
			}
		})
	}
}

// pump reduces and sends all that it may.
func (p *peer) pump() {
	now := p.clock()
	for p.member.Work() {
	}
	next := func() (*pacing.Flow, time.Time) {
		p.sender.Serve(now, p.member.Fetchers(), p.member.Owes)
		p.member.Ration(now, p.sender.Budget())
		return p.sender.Next(now, func(f *pacing.Flow) bool { return (f.Fetch || p.member.Owes(f.To)) && p.canSend(f.To) })
	}
	flow, wake := next()
	for ; flow != nil; flow, wake = next() {
		if f, ok := p.nextFrame(now, flow); ok {
			// Only the payload is charged to the flow, as a real frame's head is next to nothing beside it.
			payload, head := p.w.sizes(f)
			p.sender.Sent(now, flow, payload)
			p.sender.Charge(now, float64(head))
			p.transmit(flow.To, f)
		}
	}
	p.pumpAt, p.pumping = never, true
	p.pumpStation()
	p.settle()
	p.pumping = false
	if !wake.IsZero() {
		p.pumpIn(wake.Sub(now))
	}
}

func (p *peer) nextFrame(now time.Time, flow *pacing.Flow) (wire.Frame, bool) {
	if flow.Fetch {
		return p.member.NextKept(flow.To, nil)
	}
	return p.member.Next(now, flow.To, nil)
}
