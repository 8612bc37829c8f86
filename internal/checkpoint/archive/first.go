package archive

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Any key can list a state of step 0, so only the ledger says which are the first weights. Until a step has committed
// it may come to name others, and is asked this often.
const askFirstEvery = 500 * time.Millisecond

// An origin is what the ledger has said of a stage's first weights.
type origin struct {
	*pb.FirstWeightsReply // nil until it has answered
	askedAt               time.Time
}

// LearnFirst takes the ledger's answer to AskFirst. Weights that have given way are set aside.
func (a *Archive) LearnFirst(stage uint32, reply *pb.FirstWeightsReply) {
	s := a.stages[stage]
	s.origin.FirstWeightsReply = reply
	hasGivenWay := func(item *Item) bool {
		return item != nil && item.Kind == Snapshot && item.Step == 0 && !reply.Unrecorded && !s.isFirst(item.Snapshot)
	}
	if hasGivenWay(s.fetching[Snapshot]) {
		a.abandon(s, Snapshot)
	}
	a.discard(s, func(item *Item) bool {
		if hasGivenWay(item) {
			a.host.SetUndoneAside(item)
		}
		return hasGivenWay(item)
	})
}

func (s *stage) asksFirst(now time.Time) bool {
	isAny := s.find(Snapshot, 0) != nil || slices.ContainsFunc(s.advice.Advice.Sources, func(o *pb.Source) bool { return o.Snapshot.GetStep() == 0 })
	if !isAny || s.origin.GetFirst().GetFixed() || now.Sub(s.origin.askedAt) < askFirstEvery {
		return false
	}
	s.origin.askedAt = now
	return true
}

func (s *stage) isFirst(at *pb.Snapshot) bool {
	return checkpoint.Same(at, s.origin.GetFirst().GetSnapshot())
}

func (s *stage) mayBeFirst(at *pb.Snapshot) bool {
	return s.origin.FirstWeightsReply == nil || s.isFirst(at)
}

// dueFirst returns the first weights for an empty copy, if few have them or those are leaving. It may be nil.
func (s *stage) dueFirst() *pb.Source {
	for _, source := range s.advice.Advice.Sources {
		if s.newest() == nil && s.isFirst(source.Snapshot) && (len(source.Holders) < checkpoint.SafeCopies || s.advice.Awaited) {
			return source
		}
	}
	return nil
}
