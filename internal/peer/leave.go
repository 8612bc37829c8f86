package peer

import (
	"time"

	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/volunteer"
)

// part takes the peer out of the rounds, and waits for as long as the run needs its files.
func (p *Peer) part() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.core.Leave(time.Now())
	for {
		presence := p.core.Part(time.Now())
		if presence == core.Unserved {
			return volunteer.ErrUnserved
		} else if presence.IsOver() {
			return nil
		}
		p.mu.Unlock()
		time.Sleep(core.PartEvery)
		p.mu.Lock()
	}
}

// leave tells the conductor not to wait for this peer.
func (p *Peer) leave() {
	p.mu.Lock()
	p.core.SayGoodbye()
	resignation := p.state.Resignation()
	p.mu.Unlock()
	time.Sleep(core.GoodbyeTakes)
	p.resign(resignation)
	p.log.Info("left")
}
