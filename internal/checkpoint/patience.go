package checkpoint

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A key may name the best state, of any size, and never give it. So a fetcher that has waited too long passes that key over.

const (
	// A giver has this long to begin, and then its share of the time for a whole state.
	beginningTakes, givingTakes = 20 * time.Second, time.Hour
	mostDoublings               = 8
)

// A Patience is a fetcher's with the key whose state it is getting. The zero value has waited for nobody.
type Patience struct {
	// PassedOver goes into the fetcher's standing.
	PassedOver uint64

	giver       uint64
	lookedAt    time.Time
	waited      time.Duration
	held, given float64 // shares of a state. What was given adds up over all that the giver has named.
	doublings   int     // the fetcher's own link may be the slow one
}

// Look takes what has arrived of a snapshot. Time counts only while it is called often.
func (p *Patience) Look(now time.Time, at *pb.Snapshot, heldBytes uint64) {
	held := float64(heldBytes) / float64(max(1, at.SizeBytes))
	if at.GivenBy != p.giver {
		if p.PassedOver == p.giver && p.given > 0 && p.giver != 0 { // no sooner, or that very giver would be in time again
			p.doublings = min(p.doublings+1, mostDoublings)
		}
		*p = Patience{PassedOver: p.PassedOver, giver: at.GivenBy, lookedAt: now, held: held, doublings: p.doublings}
	}
	p.waited, p.lookedAt = p.waited+min(now.Sub(p.lookedAt), time.Second), now
	p.given, p.held = min(1, p.given+max(0, held-p.held)), held
	switch isOver := p.waited > beginningTakes+time.Duration(p.given*float64(givingTakes<<p.doublings)); {
	case isOver:
		p.PassedOver = p.giver
	case p.PassedOver == p.giver:
		p.PassedOver = 0
	}
}

// End is for a state that has arrived. The next giver is timed anew.
func (p *Patience) End() { p.giver = 0 }

// passOver leaves out a key's bytes where as much speaks for another's of the same step. So no state is lost by it.
func (s *stock) passOver(id uint64) {
	if id == 0 {
		return
	}
	all := s.sources
	s.sources = slices.DeleteFunc(slices.Clone(all), func(source *pb.Source) bool {
		at := source.Snapshot
		return at.GivenBy == id && at.Step > 0 && slices.ContainsFunc(all, func(other *pb.Source) bool {
			theirs := other.Snapshot
			return theirs.Step == at.Step && theirs.GivenBy != id && s.ranks[other] >= s.ranks[source] &&
				IsVouched(theirs) && (theirs.Agreed || !at.Agreed) && !slices.Contains(s.doubted, other)
		})
	})
}
