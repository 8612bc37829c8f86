package scenario

import (
	"fmt"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/line"
	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

// A Host is the machine of one peer or coordinator, as the network sees it.
type Host struct {
	Name       string
	Site       string
	UpMbit     float64
	DownMbit   float64
	AccessMs   float64
	Reachable  bool
	NAT        shape.NAT
	SharedLink string
	Line       line.Line
}

// A Peer is one of the volunteers that an Entry makes.
type Peer struct {
	Host
	Entry        string
	Weight       float64
	DeclaredMbit *float64
	Compute      float64
	ReadyAfterS  float64
	JoinsAtRound int
	Trainer      Trainer
}

// ZeroThroughput reports whether the peer declares that it has none.
func (p Peer) ZeroThroughput() bool { return p.DeclaredMbit != nil && *p.DeclaredMbit == 0 }

// MayOwn reports whether the peer may be given a slice.
func (p Peer) MayOwn() bool { return (p.Reachable || p.NAT.AllowsMeeting()) && !p.ZeroThroughput() }

// Peer returns the entry's peer number i. Churn's replacements take the numbers from Count on.
func (e Entry) Peer(i int) Peer {
	return Peer{
		Host: Host{
			Name: fmt.Sprintf("%s-%d", e.Name, i), Site: e.Site, UpMbit: e.UpMbit, DownMbit: e.DownMbit,
			AccessMs: e.AccessMs, Reachable: e.Reachable && e.NAT == "", NAT: e.NAT, SharedLink: e.SharedLink, Line: e.Line,
		},
		Entry: e.Name, Weight: e.Weight, DeclaredMbit: e.DeclaredMbit,
		Compute: e.Compute, ReadyAfterS: e.ReadyAfterS, JoinsAtRound: e.JoinsAtRound, Trainer: e.Trainer,
	}
}

// Entry finds an entry by its name.
func (s *Scenario) Entry(name string) (Entry, bool) {
	i := slices.IndexFunc(s.Entries, func(e Entry) bool { return e.Name == name })
	if i < 0 {
		return Entry{}, false
	}
	return s.Entries[i], true
}

// Peers expands the entries, in order, late joiners included.
func (s *Scenario) Peers() []Peer {
	var peers []Peer
	for _, e := range s.Entries {
		for i := range e.Count {
			peers = append(peers, e.Peer(i))
		}
	}
	return peers
}

// StartingPeers are those that are there for round 1.
func (s *Scenario) StartingPeers() []Peer {
	return slices.DeleteFunc(s.Peers(), func(p Peer) bool { return p.JoinsAtRound > 1 })
}

const coordinatorMbit = 1000

// Coordinators returns their hosts, named coordinator-0, coordinator-1 and so on.
func (s *Scenario) Coordinators() []Host {
	hosts := make([]Host, len(s.CoordinatorSites))
	for i, site := range s.CoordinatorSites {
		hosts[i] = Host{
			Name: fmt.Sprintf("coordinator-%d", i), Site: site,
			UpMbit: coordinatorMbit, DownMbit: coordinatorMbit, Reachable: true,
		}
	}
	return hosts
}

// RoundTripMs is the round trip that from measures to another host. A measured matrix need not be
// symmetric, so delay each direction by half of its own figure.
func (n *Network) RoundTripMs(from, to Host) float64 {
	return n.RTTMs[n.SiteIndex(from.Site)][n.SiteIndex(to.Site)] + from.AccessMs + to.AccessMs
}

// PathCapMbit is the cap on what one host sends to one other, or 0 if there is none.
func (n *Network) PathCapMbit(from, to Host) float64 {
	if n.PathMbit == nil {
		return 0
	}
	return n.PathMbit[n.SiteIndex(from.Site)][n.SiteIndex(to.Site)]
}

// SiteIndex is a site's row and column in the matrices, or -1 if there is no such site.
func (n *Network) SiteIndex(site string) int { return slices.Index(n.Sites, site) }

// Some names the first few hosts, and counts the rest.
func Some(names []string) string {
	const few = 4
	switch {
	case len(names) == 0:
		return "nobody"
	case len(names) > few:
		return fmt.Sprintf("%s and %d more", strings.Join(names[:few], ", "), len(names)-few)
	}
	return strings.Join(names, ", ")
}
