package sim

import (
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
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
	for _, to := range p.member.Fetchers() {
		for p.canSend(to) {
			f, ok := p.member.NextKept(to, nil)
			if !ok {
				break
			}
			p.transmit(to, f)
		}
	}
	able := func(f *pacing.Flow) bool { return p.member.Owes(f.To) && p.canSend(f.To) }
	flow, wake := p.sender.Next(now, able)
	for ; flow != nil; flow, wake = p.sender.Next(now, able) {
		if f, ok := p.member.Next(now, flow.To, nil); ok {
			// Only the payload is charged to the flow, as a real frame's head is next to nothing beside it.
			p.sender.Sent(now, flow, len(f.Payload))
			p.sender.Charge(now, float64(len(f.AppendHead(nil))))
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
