package archive

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// The conductor is given this long to offer other bytes of a forgery's step.
const replacingTakes = 5 * time.Second

// An expulsion is a forgery whose step is still wanted, as a backup may count on it.
type expulsion struct {
	forged *pb.Snapshot
	since  time.Time
}

// CountsOn reports whether a snapshot is its stage's newest, or on the way to a backup.
func (a *Archive) CountsOn(item *Item) bool {
	s := a.stages[item.Stage]
	return slices.Contains(s.items, item) && (item.Step >= s.newest().GetStep() || s.pinned()(item.Step))
}

// Uncompared lists the snapshots that it counts on, and for whose bytes it has one key's word.
func (a *Archive) Uncompared() []*Item {
	return slices.DeleteFunc(a.Items(), func(item *Item) bool {
		return item.Kind != Snapshot || item.Step == 0 || item.Twice || item.Alike || !a.stages[item.Stage].advice.GetAdvice().GetSketched() || !a.CountsOn(item)
	})
}

// Expel sets a snapshot aside that has proved forged since it was added.
func (a *Archive) Expel(forged *Item) {
	if s := a.stages[forged.Stage]; slices.Contains(s.items, forged) {
		a.host.SetUndoneAside(forged)
		forged.Snapshot = checkpoint.Compared(forged.Snapshot)
		a.discard(s, func(item *Item) bool { return item == forged })
		a.target, s.expelled = nil, &expulsion{forged: forged.Snapshot}
		if s.fetching[Snapshot] != nil {
			a.abandon(s, Snapshot)
		}
	}
}

// replacement returns another key's state of an expelled one's step, or nil. No other is to be fetched while that is due.
func (s *stage) replacement(now time.Time) (_ *pb.Source, due bool) {
	e := s.expelled
	if e == nil {
		return nil, false
	}
	for _, source := range s.advice.Advice.Sources {
		if at := source.Snapshot; at.GetStep() == e.forged.Step && isLasting(at) && !checkpoint.Same(at, e.forged) {
			s.expelled = nil
			return source, true
		}
	}
	if e.since = cmp.Or(e.since, now); now.Sub(e.since) > replacingTakes || s.advice.Parting != nil {
		s.expelled = nil
	}
	return nil, s.expelled != nil
}
