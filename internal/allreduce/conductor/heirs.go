package conductor

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
)

// An owner's own parts for its own slices never leave it, so its contribution would not be safe until the last
// chunk is reduced, and its death would cost everybody a second download. Where links have room, each owner
// therefore sends those parts to an heir, which takes the slices over if it dies.

// nameHeirs gives an heir to each owner that has time to spare: the member of its group that could serve
// one more slice soonest, and if possible at another site.
func (s *stage) nameHeirs(solution slicing.Solution) {
	const spare, sameSite = 0.7, 2
	members := make([]float64, s.groups)
	for _, seat := range s.seats {
		if seat.isMember() {
			members[seat.group]++
		}
	}
	takes := func(seat *seat, share float64) float64 {
		return (1 + members[seat.group]*share) * float64(s.layout.Bytes()) / min(seat.up.Sure(), seat.down.Sure())
	}
	for _, owner := range s.seats {
		owner.heir = nil
		shares := solution.Shares[owner.group]
		if shares == nil || shares[owner.index] == 0 || takes(owner, shares[owner.index]) > spare*solution.Seconds {
			continue
		}
		best := boundless
		for _, seat := range s.seats {
			if seat == owner || seat.group != owner.group || shares[seat.index] == 0 {
				continue
			}
			needed := takes(seat, shares[seat.index]+shares[owner.index])
			if needed > solution.Seconds {
				continue
			}
			if seat.site == owner.site {
				needed *= sameSite
			}
			if needed < best {
				owner.heir, best = seat, needed
			}
		}
	}
}

func (s *seat) heirID() uint64 {
	if s.heir == nil {
		return 0
	}
	return s.heir.id
}

// hasBequeathed reports whether an owner had sent all its parts, to its heir too, when it was last heard.
// Whether they arrived, the heir's next report will say.
func (s *stage) hasBequeathed(owner *seat) bool {
	return owner.heir != nil && s.mayOwn(owner.heir) &&
		!slices.ContainsFunc(s.flowsFrom(owner.index), func(f *flow) bool { return f.partsSent < f.parts })
}

// bequeath passes the slices of the owners that are gone, but still members, to their heirs.
func (s *stage) bequeath(current []allreduce.Slice) []allreduce.Slice {
	next := slices.Clone(current)
	for i, slice := range next {
		if owner := s.seats[slice.Owner]; owner.gone != nil && owner.group == slice.Group && owner.heir != nil && s.mayOwn(owner.heir) {
			next[i].Owner, owner.heir.inherits, owner.owing = owner.heir.index, true, false
		}
	}
	return next
}
