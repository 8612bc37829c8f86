package peer

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/commonweal/swarmweave/internal/transport/link"
)

// answerRings takes the calls of peers that cannot dial this one.
func (p *Peer) answerRings(ctx context.Context) {
	const mostAtOnce = 256
	answering := semaphore.NewWeighted(mostAtOnce)
	for answering.Acquire(ctx, 1) == nil {
		select {
		case <-ctx.Done():
		case ring := <-p.lines.Rings:
			p.running.Go(func() {
				conn, err := p.phone.Answer(ctx, ring.Board, ring.Ring)
				answering.Release(1)
				if err == nil {
					p.mesh.Accept(conn, !ring.ToMeet)
				}
			})
		}
	}
}

// findDetour begins to look for the way to this peer if nothing can dial it, unless ctx ends first. The function waits for the answer.
func (p *Peer) findDetour(ctx context.Context) func() string {
	const usualDialBack = 250 * time.Millisecond
	p.mu.Lock()
	hasMet := p.detour == link.ByMeeting
	p.mu.Unlock()
	found := make(chan string, 1)
	p.running.Go(func() {
		// One lost trial is no reason to take an owner's slices away.
		if sleep(ctx, usualDialBack) && (p.phone.TryMeeting(ctx) || (hasMet && p.phone.TryMeeting(ctx))) {
			found <- link.ByMeeting
		} else {
			found <- link.ByRelay
		}
	})
	return func() string { return <-found }
}

func (p *Peer) setDetour(detour string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if detour == link.ByMeeting && p.detour != detour {
		p.log.Info("this peer's router allows direct connections that a coordinator arranges, so it can aggregate without an open port")
	}
	p.detour = detour
	ring(p.reportBell)
}
