package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// A way is priced by its bytes, so a replay must not spend round trips on each step.
	receiptsAtOnce = 16
	// Results are fetched side by side, until they are as much as one request for a large one brings, or take the link so many seconds.
	chunksAtOnce, mostAtOnce, aheadS = 32, 8, 4
	// The whole stage is asked for a result before its fetch counts as stuck.
	askAroundAfter = member.StuckAfter / 2
	// A Read is repeated if it has no answer after readTakes, and no sooner than readAgainAfter if it has found nothing.
	readTakes, readAgainAfter = 10 * time.Second, 250 * time.Millisecond
)

var (
	// ErrStuck says that a fetch has had nothing for some seconds. It goes on all the same.
	ErrStuck = errors.New("no peer that answers has it")
	// ErrNoRoom says that a file could not be made.
	ErrNoRoom = errors.New("cannot store what the trainer needs to catch up")
)

// An obstacle is a state or a result that could not be had.
type obstacle struct {
	place
	isResult bool
}

// FailedAt says when a fetch was last stuck on the way from a step to another, or is zero.
// That way begins with a state of the first step, unless the caller has one.
func (s *Shelf) FailedAt(from, to uint64, hasState bool) (last time.Time) {
	for o, at := range s.failedAt {
		isOnWay := o.step == from && !hasState
		if o.isResult {
			isOnWay = from < o.step && o.step <= to && !s.Rollbacks().Undid(o.step)
		}
		if isOnWay && o.stage == s.advice.Goal.Stage && at.After(last) {
			last = at
		}
	}
	return last
}

// FetchState returns a state once it is here and synced. The fetch goes on only while it is called.
func (s *Shelf) FetchState(now time.Time, source *pb.Source) (*Item, error) {
	s.hurriedAt = now
	return s.fetchState(now, source)
}

func (s *Shelf) fetchState(now time.Time, source *pb.Source) (*Item, error) {
	wanted := source.Snapshot
	item, it := s.find(wanted), obstacle{place: placeOf(wanted)}
	if item == nil {
		file, err := s.host.NewState(wanted)
		if err != nil {
			return nil, s.refuse(now, it, err)
		}
		item = s.Hold(wanted, file, vector.NewFingerprint(s.layout(wanted)), nil)
		s.Resume(item)
	}
	if item.isKept() {
		delete(s.failedAt, it)
		return item, nil
	}
	if item.sealed {
		return nil, nil // it has failed a read, and the next tick lets it go
	}
	item.copy.MostRate = 0
	if now.Sub(s.hurriedAt) > idleAfter {
		item.copy.MostRate = s.advice.StockRate
	}
	return nil, s.fetch(now, it, item, s.route(now, slices.Concat(source.Holders, s.advice.Custodians)))
}

func (s *Shelf) refuse(now time.Time, it obstacle, why error) error {
	s.failedAt[it] = now
	s.NoteFull(now)
	return fmt.Errorf("%w (%w)", ErrNoRoom, why)
}

// route lists holders, and tells the member which of them must be asked through a relay.
func (s *Shelf) route(now time.Time, holders []*pb.Source_Holder) (ids []uint64) {
	for _, holder := range holders {
		relay := holder.Relay.GetId()
		ids = append(ids, holder.Id)
		if s.host.CanReach(holder.Id) || relay == s.member.ID() {
			relay = 0
		}
		s.member.Relay(now, holder.Id, relay)
	}
	return ids
}

func (s *Shelf) fetch(now time.Time, it obstacle, item *Item, holders []uint64) error {
	for _, id := range holders {
		s.member.Seek(now, id)
	}
	reachable := slices.DeleteFunc(holders, func(id uint64) bool { return !s.host.CanReach(s.member.WayTo(id)) })
	asked, stalled := s.member.FetchCopy(now, item.copy, reachable)
	s.chores.Asked = append(s.chores.Asked, asked...)
	// Only a chunk ends a failure, and not a pause in asking.
	if held := item.HeldBytes(); held > item.heldBytes {
		delete(s.failedAt, it)
		item.heldBytes = held
	} else if stalled > member.StuckAfter && !s.reading {
		s.failedAt[it] = now
	}
	item.wantedAt, item.stalled = now, stalled
	return s.failure(it)
}

func (s *Shelf) failure(it obstacle) error {
	if s.failedAt[it].IsZero() {
		return nil
	}
	what := "state"
	if it.isResult {
		what = "result"
	}
	return fmt.Errorf("the %s of step %d is needed, and %w", what, it.step, ErrStuck)
}

// Receipt returns that of a step of the goal's stage, if it is at hand.
func (s *Shelf) Receipt(step uint64) *pb.Receipt {
	return s.receipts[place{s.advice.GetGoal().GetStage(), step}]
}

// Result returns a receipt's result, if it is here.
func (s *Shelf) Result(of *pb.Receipt) *member.Result {
	if item := s.results[place{of.Stage, of.Step}]; item != nil && item.Result() != nil && bytes.Equal(item.Digest, of.Digest) {
		return item.Result()
	}
	return s.member.FindOwn(of.Step, of.Digest)
}

// Next returns the receipt that is applied to the state after a step, if it is at hand.
func (s *Shelf) Next(step uint64) *pb.Receipt {
	r := s.Receipt(s.Rollbacks().Next(step))
	if back := r.Rollback(); back != nil && back.ToStep != step {
		return nil // the advice is older than the receipt, and the next will say that this state leads nowhere
	}
	return r
}

func (s *Shelf) passes(r *pb.Receipt) bool { return r.Aborted != "" || s.Result(r) != nil }

// Reach returns how far the results on this disk lead from a step. It looks no further than another.
func (s *Shelf) Reach(from, to uint64) uint64 {
	for r := s.Next(from); from < to && r != nil && s.passes(r); r = s.Next(from) {
		from = r.Step
	}
	return from
}

// FetchResults is Reach, and goes on with the next few results that are missing, for as long as it is called.
// An error is about the first of those.
func (s *Shelf) FetchResults(now time.Time, from, to uint64) (reached uint64, err error) {
	reached = s.Reach(from, to)
	for o := range s.failedAt {
		if o.isResult && from < o.step && o.step <= reached {
			delete(s.failedAt, o)
		}
	}
	window := max(chunksAtOnce, int(aheadS*s.member.Inflow()))
	for step, room := reached, window; step < to && room > 0; {
		r := s.receiptAfter(now, step)
		if r == nil || s.Rollbacks().Undid(r.Step) { // each copy of that would be set aside, and fetched again
			break
		}
		if !s.passes(r) {
			if err := s.fetchResult(now, r); err != nil && step == reached {
				return reached, err
			}
			room -= max((window+mostAtOnce-1)/mostAtOnce, allreduce.LayoutOf(r, s.chunkValues).Chunks())
		}
		step = r.Step
	}
	if reached < to {
		err = s.failure(obstacle{place{s.advice.Goal.Stage, s.Rollbacks().Next(reached)}, true})
	}
	return reached, err
}

func (s *Shelf) newResult(r *pb.Receipt) (*Item, error) {
	wanted, layout := allreduce.SnapshotOf(r, s.chunkValues), allreduce.LayoutOf(r, s.chunkValues)
	wanted.History = r.History
	file, err := s.host.NewResult(wanted, r)
	if err != nil {
		return nil, err
	}
	return s.hold(wanted, file, layout, vector.NewFingerprint(layout), nil), nil
}

func (s *Shelf) fetchResult(now time.Time, r *pb.Receipt) error {
	it := obstacle{place{r.Stage, r.Step}, true}
	item := s.results[it.place]
	if item == nil || !bytes.Equal(item.Digest, r.Digest) {
		empty, err := s.newResult(r)
		if err != nil {
			return s.refuse(now, it, err)
		}
		item = s.shelveResult(empty)
	}
	// Each holder that is asked holds some chunks up, so those go first whom the conductor hears.
	holders := append(s.route(now, s.advice.Custodians), s.member.Holders(r)...)
	if item.stalled > askAroundAfter || s.failure(it) != nil {
		holders = slices.Concat(holders, s.route(now, s.Holders()), s.member.PossibleHolders(r))
	}
	return s.fetch(now, it, item, holders)
}

// A Read is for the receipts of a stage's steps from one up to another.
type Read struct {
	Stage      uint32
	From, UpTo uint64
}

// receiptAfter is Next, and has the ledger read if it should have that receipt.
func (s *Shelf) receiptAfter(now time.Time, step uint64) *pb.Receipt {
	goal, next := s.advice.Goal, s.Rollbacks().Next(step)
	_, isPruned := s.prunedAt[place{goal.Stage, next}] // there is one Read at a time, which it would take from all others
	if s.Receipt(next) == nil && next <= goal.Step && !isPruned && !now.Before(s.readsAt) {
		s.chores.Read, s.readsAt = &Read{goal.Stage, next, min(goal.Step, next+receiptsAtOnce-1)}, now.Add(readTakes)
	}
	return s.Next(step)
}

// Note takes any receipt that the peer is given.
func (s *Shelf) Note(r *pb.Receipt) {
	if s.advice != nil && (r.Aborted != "" || len(r.Digest) == len(vector.Digest{})) {
		s.receipts[place{r.Stage, r.Step}] = r
	}
}

// Learn takes what a Read has found, and whether the ledger no longer keeps its first receipt.
func (s *Shelf) Learn(now time.Time, read *Read, isTooOld bool, found ...*pb.Receipt) {
	for _, r := range found {
		s.Note(r)
	}
	at := place{read.Stage, read.From}
	s.readsAt = now
	if s.receipts[at] == nil {
		s.readsAt = now.Add(readAgainAfter)
	}
	if isTooOld {
		s.failedAt[obstacle{at, true}], s.prunedAt[at] = now, now
	}
}
