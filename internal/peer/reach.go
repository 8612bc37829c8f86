package peer

import (
	"context"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/dialback"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/portmap"
)

const (
	// Routers and addresses change, so the question whether others can dial in is asked again and again.
	recheckAddressAfter = time.Minute
	// One lost dial is not proof of a closed port.
	triesBeforeBelieving = 3
	// A router that said no is asked again after so many more failed dials.
	askRouterEvery = 30
)

// An addressSearch looks for the addresses at which others can dial this peer.
type addressSearch struct {
	*Peer
	mapping  *portmap.Mapping
	failures int
}

// learnAddress has a coordinator dial this peer back, now and then, and whenever the peer has moved.
func (p *Peer) learnAddress(ctx context.Context) {
	r := &addressSearch{Peer: p}
	defer r.unmap()
	for wait := time.Duration(0); ; wait = r.check(ctx) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		case <-p.movedBell:
			p.log.Info("this peer has a new address")
			p.setAddress(nil)
			r.failures = 0
			r.unmap()
		}
	}
}

// check returns how long to wait before the next.
func (r *addressSearch) check(ctx context.Context) time.Duration {
	client := r.lines.Client()
	if client == nil {
		return 50 * time.Millisecond
	}
	if r.mapping != nil && r.mapping.Renew(ctx) != nil {
		r.unmap()
	}
	call, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	awaitDetour, detour := r.findDetour(call), ""
	reply, err := client.DialBack(call, r.offer(call))
	if err != nil {
		return time.Second
	}
	if reply.Address != "" {
		r.setAddress(reply)
	} else {
		detour = awaitDetour()
		r.setDetour(detour)
	}
	if reply.ByIpv4 { // which most homes need, so the search goes on without it
		r.failures = 0
		return recheckAddressAfter
	}
	r.failures++
	if r.failures%askRouterEvery == 1 && r.askRouter(ctx) {
		return 0
	}
	if r.failures < triesBeforeBelieving {
		return time.Second
	}
	if r.failures == triesBeforeBelieving && detour == link.ByRelay {
		r.log.Info("nothing can dial this peer, so it may only send its data; forward the port, or check --announce, to help more", "port", r.port)
	}
	r.unmap() // it is of no use behind a second NAT
	r.setAddress(reply)
	return recheckAddressAfter
}

// offer adds the router's port to what the machine knows by itself.
func (r *addressSearch) offer(ctx context.Context) *pb.DialBackRequest {
	request := dialback.Offer(ctx, r.port, r.config.Bind, r.config.Announce)
	if r.mapping == nil {
		return request
	}
	request.Port = uint32(r.mapping.Outer)
	if link.IsInside(r.lines.News().Outside) { // the coordinator sees only its own forwarder
		if outside, err := r.mapping.Outside(ctx); err == nil {
			request.Offered = slices.Insert(request.Offered, 0, outside.String())
		}
	}
	return request
}

// askRouter sends nothing unless a coordinator has seen this peer under another address than its own.
func (r *addressSearch) askRouter(ctx context.Context) bool {
	beyond := r.lines.News().BeyondNAT
	if !r.config.AskRouter || beyond == nil {
		return false
	}
	r.unmap()
	mapping, err := portmap.Open(ctx, beyond, uint16(r.port))
	if err != nil {
		r.log.Info("asked the router for a port, in vain", "why", err)
		return false
	}
	r.log.Info("the router forwards a port to this peer", "mapping", mapping)
	r.mapping = mapping
	return true
}

func (r *addressSearch) unmap() {
	r.mapping.Close()
	r.mapping = nil
}

func (p *Peer) setAddress(proved *pb.DialBackReply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if address := proved.GetAddress(); address != "" && address != p.core.Address {
		p.log.Info("others can dial this peer", "at", address)
	}
	p.core.Address, p.proof = proved.GetAddress(), proved.GetSeal()
	ring(p.reportBell)
}
