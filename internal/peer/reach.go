package peer

import (
	"context"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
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

// A reach is the search for an address at which others can dial this peer.
type reach struct {
	*Peer
	mapping  *portmap.Mapping
	failures int
}

// learnAddress has a coordinator dial this peer back, now and then, and whenever the peer has moved.
func (p *Peer) learnAddress(ctx context.Context) {
	r := &reach{Peer: p}
	defer r.unmap()
	for wait := time.Duration(0); ; wait = r.check(ctx) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		case <-p.movedBell:
			p.log.Info("this peer has a new address")
			p.setAddress("")
			r.failures = 0
			r.unmap()
		}
	}
}

// check returns how long to wait before the next.
func (r *reach) check(ctx context.Context) time.Duration {
	client := r.lines.Client()
	if client == nil {
		return 50 * time.Millisecond
	}
	if r.mapping != nil && r.mapping.Renew(ctx) != nil {
		r.unmap()
	}
	request := &pb.DialBackRequest{Port: uint32(r.port)}
	if r.mapping != nil {
		request.Port = uint32(r.mapping.Outer)
	}
	call, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := client.DialBack(call, request)
	if err != nil {
		return time.Second
	}
	if reply.Address != "" {
		r.failures = 0
		r.setAddress(reply.Address)
		return recheckAddressAfter
	}
	if r.failures++; r.failures%askRouterEvery == 1 && r.askRouter(ctx) {
		return 0
	}
	if r.failures < triesBeforeBelieving {
		return time.Second
	}
	if r.failures == triesBeforeBelieving {
		r.log.Info("nothing can dial this peer, so it will send its data but aggregate nothing; forward the port to help more", "port", r.port)
	}
	r.unmap() // it is of no use behind a second NAT
	r.setAddress("")
	return recheckAddressAfter
}

// askRouter sends nothing unless a coordinator has seen this peer under another address than its own.
func (r *reach) askRouter(ctx context.Context) bool {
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

func (r *reach) unmap() {
	r.mapping.Close()
	r.mapping = nil
}

func (p *Peer) setAddress(address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.address = address
	ring(p.reportBell)
}
