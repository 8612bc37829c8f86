package shelf

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// mostUnnamed is how many states stay that no checkpoint names.
	mostUnnamed = 2
	// A file that somebody has asked for within this long is still being taken.
	servedFor = 5 * time.Second
)

// sweep removes what is spare and has been replaced, and sets aside what is of steps that were given up.
func (s *Shelf) sweep(now time.Time) {
	for _, item := range slices.Concat(s.states, s.Results()) {
		if s.isGivenUp(item) && item.Result() != nil && !slices.Contains(s.pinned, item) {
			s.host.SetUndoneAside(item)
			s.Drop(item)
		}
	}
	spare := slices.DeleteFunc(s.Results(), func(i *Item) bool {
		return i.Step > s.keepAfter() || s.isHeldBack(i.Step) || (!s.isOfStage(i) && i.Step > s.floor(i.Stage)) // the conductor may not know that it was ever there
	})
	for _, item := range slices.Concat(spare, s.spareStates(now)) {
		if item.Result() == nil || !s.host.Keeps(item) && (s.isReplaced(item) || item.isWrong()) {
			s.Drop(item)
		}
	}
	onWay := map[uint64]bool{} // results that the host keeps, as for a backup, make a span only with their receipts
	for _, item := range s.heldCheckpoints() {
		for step, reach := item.Step, s.Reach(item.Step, s.keepAfter()); step < reach; step = s.Rollbacks().Next(step) {
			onWay[s.Rollbacks().Next(step)] = true
		}
	}
	maps.DeleteFunc(s.receipts, func(at place, _ *pb.Receipt) bool {
		return at.step < s.keepAfter() && !onWay[at.step] && !s.isHeldBack(at.step)
	})
}

func (s *Shelf) isHeldBack(step uint64) bool {
	return s.advice.HeldBack.GetFromStep() < step && step <= s.advice.HeldBack.GetToStep()
}

func (s *Shelf) isGivenUp(item *Item) bool {
	return s.isOfStage(item) && !s.isPresent(item) || slices.ContainsFunc(s.advice.GivenUp, func(span *pb.Span) bool {
		return span.Stage == item.Stage && span.FromStep < item.Step && item.Step < span.ToStep
	})
}

func ofStage(all []uint64, stage uint32) uint64 {
	if int(stage) < len(all) {
		return all[stage]
	}
	return 0
}

// isReplaced asks the advice's proof. A state that is newer than any settled checkpoint is one that nobody else may load,
// so any later one on this disk is as good.
func (s *Shelf) isReplaced(item *Item) bool {
	proof := checkpoint.Proof(ofStage(s.advice.ReplacedBelow, item.Stage))
	mayBeSettled := slices.ContainsFunc(s.advice.Checkpoints, func(n *pb.Named) bool { return n.Settled && n.Source.GetSnapshot().GetStep() >= item.Step })
	if !item.IsResult() && s.isOfStage(item) && !mayBeSettled {
		for _, later := range s.statesThat(func(i *Item) bool { return i.isKept() && s.isPresent(i) && i.Step > item.Step }) {
			proof = max(proof, checkpoint.WayTo(later.Step))
		}
	}
	return proof.Replaces(item.Step)
}

// isSuperseded reports whether a save is large, and a restart could as well begin with a checkpoint of this disk.
func (s *Shelf) isSuperseded(save *Item) bool {
	return s.advice.Large && slices.ContainsFunc(s.heldCheckpoints(), func(i *Item) bool { return i.Named.Settled && i.Step >= save.Step })
}

func (s *Shelf) spareStates(now time.Time) (spare []*Item) {
	room := mostUnnamed - len(s.statesThat(func(i *Item) bool { return s.isAppointed(i) && !s.isListed(i) }))
	for _, item := range slices.SortedStableFunc(slices.Values(s.states), func(a, b *Item) int { return cmp.Compare(b.Step, a.Step) }) {
		switch {
		case s.isListed(item), s.isAppointed(item), slices.Contains(s.pinned, item), now.Sub(item.wantedAt) <= idleAfter:
		case !item.sealed, item.Step < s.floor(item.Stage):
			spare = append(spare, item)
		case item.Step == 0, !s.isOfStage(item), item.Named != nil && item.Step > s.NewestStep(): // this advice cannot tell
		case item.Step == s.advice.GetAppointment().GetStep() && !item.isWrong(): // a record may be about to count on it
		case (item.Save != nil || item.Step == s.advice.GetAppointment().GetStep()) && room > 0 && !s.isSuperseded(item): // or to name it
			room--
		default:
			spare = append(spare, item)
		}
	}
	// Over a slow link one fetch outlasts several checkpoints, so the oldest file that somebody is still taking stays.
	for i, item := range slices.Backward(spare) {
		if item.isKept() && now.Sub(item.Result().AskedAt) < servedFor {
			return slices.Delete(spare, i, i+1)
		}
	}
	return spare
}
