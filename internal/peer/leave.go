package peer

import (
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/volunteer"
)

// A Handle reaches the peer that is running with it in its Config.
type Handle struct{ peer atomic.Pointer[Peer] }

// Finish is the first half of a goodbye, for which the trainer must still run. It returns once the steps that have the peer's
// microbatches are decided.
func (h *Handle) Finish() {
	p := h.peer.Load()
	for isFinished := p == nil; !isFinished; {
		p.tell(func(now time.Time) { isFinished = p.core.Finish(now) })
		isFinished = isFinished || !sleep(p.working, core.PartEvery)
	}
}

// StateBytes goes by the last checkpoints of the peer's stage.
func (h *Handle) StateBytes() (sizeBytes uint64) {
	if p := h.peer.Load(); p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, named := range p.state.Shelf.Advice().GetCheckpoints() {
			sizeBytes = max(sizeBytes, named.GetSource().GetSnapshot().GetSizeBytes())
		}
	}
	return sizeBytes
}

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
