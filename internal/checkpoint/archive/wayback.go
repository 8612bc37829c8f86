package archive

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// One replica's word is checked by recomputing it from the last agreed state. A copy may have had to begin or go on
// without that state or some results since. It then fetches them afterwards, for as long as they are near.

// A disk that had no room for the way back is left to the newer steps for this long.
const crampedFor = time.Minute

// One that it has filled is left to them for this long, unless it gains room.
const givenUpFor = time.Hour

// A whole way back may keep this many newer steps off a full disk, as the lack of room may soon pass.
const mostKeptOut = checkpoint.SaveEvery / 2

// While a way back is fetched, so may its start be, and two newer states.
const statesBesideWay = 3

// A mending is the fetch of what the way back lacks.
type mending struct {
	item    *Item
	receipt *pb.Receipt
	reading bool   // the last Read was its own
	missed  uint64 // a step whose receipt is gone
	fails   bool   // nobody gives the item, or it has no room
	isFreed bool   // it has just been given up, to make room
	retryAt time.Time
}

// lacksOnWayBack returns the first thing that is missing: a state to start from, or else a result's step, or neither.
func (s *stage) lacksOnWayBack() (start *pb.Source, step uint64) {
	newest := s.newest()
	if !s.advice.GetAdvice().GetSketched() || newest.GetStep() == 0 || newest.Agreed {
		return nil, 0
	}
	held := s.newestThat(checkpoint.IsAgreed)
	for _, source := range s.advice.Advice.Sources {
		at := source.Snapshot
		isBetter := at != nil && checkpoint.IsAgreed(at) && (held == nil || at.Step > held.Step) && (at.Step > 0 || s.mayBeFirst(at))
		if isBetter && at.Step < newest.Step && s.lacks(at) && s.isNear(at.Step, newest.Step, newest.SizeBytes) {
			return source, 0
		}
	}
	from, ok := s.wayBack(newest)
	if !ok || (held == nil && !s.advice.MakesFirst) {
		return nil, 0
	}
	if to := s.span(&Item{Snapshot: &pb.Snapshot{Step: from}}).ToStep; to < newest.Step && to+1 != s.back.missed {
		return nil, to + 1
	}
	return nil, 0
}

// isMending reports whether a peer that leaves should wait, as it may be giving the way back.
func (s *stage) isMending() bool {
	start, step := s.lacksOnWayBack()
	return (start != nil || step > 0) && !s.back.fails && !s.cramped
}

func (a *Archive) mend(now time.Time, s *stage, work *Work) error {
	b, kind, holders := &s.back, Result, s.advice.Peers
	if b.isFreed { // to fetch it again would only fill the disk again
		if b.isFreed, b.fails, b.retryAt, work.Freed = false, true, now.Add(givenUpFor), true; b.item != nil {
			a.abandonMending(s)
		}
	}
	var wanted *pb.Snapshot
	switch start, step := s.lacksOnWayBack(); {
	case start != nil:
		if start.Snapshot.Step > 0 || s.isFirst(start.Snapshot) {
			kind, wanted, holders = Snapshot, start.Snapshot, start.Holders
		}
	case step == 0:
		b.fails = false
	case b.receipt.GetStep() != step && work.Read == 0:
		work.Read, b.reading = step, true
	case b.receipt.GetStep() == step && b.receipt.Aborted == "":
		wanted = a.resultOf(b.receipt)
	}
	if b.item != nil && (wanted == nil || !b.item.has(wanted)) {
		a.abandonMending(s)
	}
	if wanted == nil || (b.item == nil && (s.cramped || now.Before(b.retryAt))) ||
		slices.ContainsFunc(s.fetching[:], func(item *Item) bool { return item != nil && item.has(wanted) }) {
		return nil
	}
	if b.item == nil {
		item, err := a.newItem(kind, wanted)
		if b.item = item; err != nil {
			b.fails, b.retryAt = true, now.Add(crampedFor)
			return err
		}
	}
	b.item.holders = holders
	b.fails = a.ask(now, b.item, work) > member.StuckAfter
	return nil
}

// givenUpBefore returns the step before which a full disk keeps no state's results for the way back, or 0.
// That is so if it has a gap, has become too long, or has kept the newer steps out for a while.
func (s *stage) givenUpBefore() uint64 {
	newest := s.newest()
	from, ok := s.wayBack(newest)
	if !s.full || !ok || from >= newest.GetStep() {
		return 0
	}
	// After a restart, an aborted step looks like a gap until its receipt has been read.
	if _, gap := s.lacksOnWayBack(); gap > 0 && s.back.receipt.GetStep() == gap {
		return gap
	}
	if !s.isNear(from, s.goal(), newest.SizeBytes) || s.rollbacks().Results(s.reached, s.goal()) > mostKeptOut {
		return from + 1
	}
	return 0
}

// RegainsRoom reports whether a disk that was full has come to have room for the longest way back, as when other files
// have gone. What was given up is then fetched again at once, while the peers still have it.
// It must have been seen without that room, since a disk with a quota claims to have it all along.
func (a *Archive) RegainsRoom(freeBytes func() uint64) bool {
	if !a.lacksRoom && !slices.ContainsFunc(a.stages, func(s *stage) bool { return s.full }) {
		return false
	}
	var ampleBytes uint64
	for _, s := range a.stages {
		ampleBytes += firmSteps*s.advice.GetAdvice().GetResultBytes() + statesBesideWay*s.newest().GetSizeBytes()
	}
	lacked := a.lacksRoom
	if a.lacksRoom = freeBytes() < ampleBytes; a.lacksRoom || !lacked {
		return false
	}
	for _, s := range a.stages {
		s.full, s.back.isFreed, s.back.retryAt = false, false, time.Time{}
	}
	return true
}

func (a *Archive) abandonMending(s *stage) {
	a.Drop(s.back.item)
	s.back.item = nil
}
