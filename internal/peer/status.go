package peer

import (
	"os"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

func (p *Peer) status() *trainer.Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	status := p.core.Status(time.Now())
	status.ID, status.Name, status.PID = identity.FormatID(p.credentials.ID), p.credentials.Name, os.Getpid()
	return status
}

// attend notes a call until it is over.
func (h *holdings) attend(request trainer.Request) (over func()) {
	h.peer.mu.Lock()
	defer h.peer.mu.Unlock()
	end := h.Attend(request.Op, request.Last)
	return func() { h.peer.tell(end) }
}
