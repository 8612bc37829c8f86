package sim

import "time"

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
	able := func(to uint64) bool { return p.member.Owes(to) && p.canSend(to) }
	flow, wake := p.pacer.Next(now, able)
	for ; flow != nil; flow, wake = p.pacer.Next(now, able) {
		if f, ok := p.member.Next(now, flow.To, nil); ok {
			// Only the payload is charged, as a real frame's head is next to nothing beside it.
			p.pacer.Sent(now, flow, len(f.Payload))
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
