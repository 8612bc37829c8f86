package coordinator

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

// ring tells a peer, on its lines to this coordinator, to dial the switchboard.
func (c *Coordinator) ring(callee uint64, ring *pb.Ring) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.sessionsOf[callee] {
		s.send(&pb.Order{Rings: []*pb.Ring{ring}})
	}
	return len(c.sessionsOf[callee]) > 0
}

// noteSession keeps the index of the peers' own lines. The caller holds the lock.
func (c *Coordinator) noteSession(s *session, isOpen bool) {
	own := slices.DeleteFunc(c.sessionsOf[s.id], func(other *session) bool { return other == s })
	if isOpen && !s.relayed {
		own = append(own, s)
	}
	c.sessionsOf[s.id] = own
	if len(own) == 0 {
		delete(c.sessionsOf, s.id)
	}
}

// sanitizeDetour keeps only a detour that this coordinator offers.
func (c *Coordinator) sanitizeDetour(report *pb.Report) {
	if c.relayRate == 0 || (report.Detour != link.ByMeeting && report.Detour != link.ByRelay) {
		report.Detour = ""
	}
	report.DetourIsDirect = report.Detour == link.ByMeeting
}

// someOpenPeers lists a few, other than the caller, that have told this coordinator of an address.
func (c *Coordinator) someOpenPeers(caller uint64) (peers []*pb.NeedsReply_Peer) {
	const few = 4
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.sessions {
		if address, _ := s.address.Load().(string); address != "" && s.id != caller && len(peers) < few {
			peers = append(peers, &pb.NeedsReply_Peer{Id: s.id, Address: address})
		}
	}
	return peers
}
