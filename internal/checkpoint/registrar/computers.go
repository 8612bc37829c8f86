package registrar

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// In production, peers on one computer are one computation and one disk.

func (r *Registrar) computerOf(p *Peer) uint64 {
	if !r.view.IsProduction {
		return p.id()
	}
	return computer.Of(p.id(), p.Host)
}

// checking is the author's team with the first of some others that is on another computer, and if any is, another person's.
// Without one, its computer computes twice.
func (r *Registrar) checking(author *Peer, others []*Peer, basis pb.Checkpoint_Basis) team {
	if apart := those(others, func(p *Peer) bool { return r.computerOf(p) != r.computerOf(author) }); len(apart) > 0 {
		stranger := slices.IndexFunc(apart, func(p *Peer) bool { return voice.Count(p.Person, author.Person) == 2 })
		return team{author.id(), apart[max(0, stranger)].id(), basis}
	}
	return team{author.id(), others[0].id(), pb.Checkpoint_BASIS_SINGLE}
}

// spread moves all but the first peer of each computer to the end.
func (r *Registrar) spread(peers []*Peer) []*Peer {
	var firsts, rest []*Peer
	seen := map[uint64]bool{}
	for _, p := range peers {
		if on := r.computerOf(p); seen[on] && !p.Archive {
			rest = append(rest, p)
		} else {
			firsts, seen[on] = append(firsts, p), true
		}
	}
	return append(firsts, rest...)
}

// shareComputer is false if either is not there.
func (s *stage) shareComputer(id, other uint64) bool {
	a, b := find(s.stock, id), find(s.stock, other)
	return a != nil && b != nil && s.computerOf(a) == s.computerOf(b)
}
