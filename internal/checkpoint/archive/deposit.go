package archive

import (
	"bytes"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A step of a small stage is on few disks, so its result is deposited here before it commits. That is of use only beside
// all that leads to it. A deposit counts for nothing until a receipt names its digest, and then it is that step's result.

// fetchDeposit is for a copy that has all decided steps.
func (a *Archive) fetchDeposit(now time.Time, s *stage, work *Work) error {
	offer := s.advice.Deposit
	named := offer.GetSnapshot()
	if item := s.fetching[Result]; item != nil && (item.Kind != Deposit || item.Step != s.reached+1 || (offer != nil && !item.has(named))) {
		a.abandon(s, Result)
	}
	if offer == nil || !s.leadsTo(named) || s.deposit(named) != nil {
		return nil
	}
	if s.fetching[Result] == nil {
		if err := a.begin(s, Deposit, named); err != nil {
			return err
		}
	}
	s.fetching[Result].holders = offer.Holders
	s.depositFails = a.ask(now, s.fetching[Result], work) > member.StuckAfter
	return nil
}

// commit makes a deposit its step's result.
func (a *Archive) commit(deposit *Item, named *pb.Snapshot) error {
	err := a.host.Commit(deposit.File, named)
	if err == nil {
		deposit.Kind, deposit.Snapshot = Result, named
	}
	return err
}

// leadsTo reports whether the copy has the state to which a result applies.
func (s *stage) leadsTo(result *pb.Snapshot) bool {
	return s.hasStart() && s.reached+1 == result.Step
}

// hasStart reports whether the copy has a state to which its results apply.
func (s *stage) hasStart() bool { return s.newest() != nil || s.startsBare() }

// startsBare reports whether the copy is only results, which apply to the first weights that every trainer makes.
// It begins so only for a deposit, or to check the first state that it fetches, if that is one replica's word.
func (s *stage) startsBare() bool {
	if !s.advice.GetMakesFirst() || len(s.mislaid) > 0 || slices.ContainsFunc(s.items, func(item *Item) bool { return item.Kind == Snapshot }) {
		return false
	}
	if first := s.fetching[Snapshot]; first != nil && first.Step > 0 && !first.Agreed && s.advice.Advice.Sketched && s.isNear(0, first.Step, first.SizeBytes) {
		return true
	}
	isResult := func(item *Item) bool { return item.Kind != Unvouched }
	return (s.advice.First != nil && s.advice.First.Snapshot == nil) || slices.ContainsFunc(s.items, isResult)
}

// deposit returns the whole one that has a result's bytes, or nil.
func (s *stage) deposit(result *pb.Snapshot) *Item {
	if i := slices.IndexFunc(s.items, func(item *Item) bool { return item.Kind == Deposit && item.has(result) }); i >= 0 {
		return s.items[i]
	}
	return nil
}

func (item *Item) has(result *pb.Snapshot) bool {
	return item.Step == result.Step && bytes.Equal(item.Digest, result.Digest)
}

// decided is the last step that is known to be. A deposit's is news sooner than the goal.
func (s *stage) decided() uint64 {
	return max(s.goal()+1, s.advice.Deposit.GetSnapshot().GetStep()) - 1
}
