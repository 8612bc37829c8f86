package archive

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Nothing says that a stage has ended. So whenever one rests, the archive takes its last states, even those that nothing
// has borne out. It shows those to nobody: only the organiser's word exports one.

// A second replica is given this long to bear out the state of one that parts.
const vouchingTakes = 2 * time.Second

// A pulse is a stage's last advances, which tell when it has come to rest. One long gap may have been a rest itself.
type pulse struct {
	advancedAt time.Time
	gaps       [2]time.Duration
}

func (p *pulse) beat(now time.Time) {
	if !p.advancedAt.IsZero() {
		p.gaps = [2]time.Duration{p.gaps[1], now.Sub(p.advancedAt)}
	}
	p.advancedAt = now
}

func (p *pulse) rests(now time.Time) bool {
	return now.Sub(p.advancedAt) > 2*min(p.gaps[0], p.gaps[1])+restsAfter
}

// mayHaveEnded reports whether the stage rests, or a peer has waited a while to leave it.
func (s *stage) mayHaveEnded(now time.Time) bool {
	return s.rests(now) || (s.advice.Awaited && now.Sub(s.unawaitedAt) > vouchingTakes)
}

// dueLast returns a last state that the stage lacks, if it is time for that.
func (s *stage) dueLast(now time.Time, vouched bool) *pb.Source {
	for _, source := range s.advice.Last {
		at := source.GetSnapshot()
		if at.GetStep() > s.newest().GetStep() && checkpoint.IsVouched(at) == vouched && s.mayHaveEnded(now) && (vouched || s.hasRoomFor(at)) {
			return source
		}
	}
	return nil
}

// hasRoomFor is false once the stage has that giver's state of the step, or enough others.
func (s *stage) hasRoomFor(unvouched *pb.Snapshot) bool {
	count := 0
	for _, item := range s.items {
		if item.Kind == Unvouched && item.Step >= unvouched.Step {
			if count++; item.GivenBy == unvouched.GivenBy || checkpoint.Same(item.Snapshot, unvouched) {
				return false
			}
		}
	}
	return count < checkpoint.MostUnvouched
}

func (a *Archive) fetchUnvouched(now time.Time, s *stage, work *Work) error {
	if s.fetching[Unvouched] == nil {
		source := s.dueLast(now, false)
		if source == nil || s.fetching[Snapshot] != nil {
			return nil
		}
		if err := a.begin(s, Unvouched, source.Snapshot); err != nil {
			return err
		}
	}
	item := s.fetching[Unvouched]
	i := slices.IndexFunc(s.advice.Last, func(source *pb.Source) bool { return checkpoint.Same(source.GetSnapshot(), item.Snapshot) })
	if i >= 0 && !checkpoint.IsVouched(s.advice.Last[i].Snapshot) {
		if item.holders = s.advice.Last[i].Holders; a.ask(now, item, work) <= giveUpAfter {
			return nil
		}
	}
	a.abandon(s, Unvouched)
	return nil
}

// outlives reports whether an unvouched state is of no more use: the stage has gone on, or two replicas have settled that step.
func (s *stage) outlives(unvouched *Item) bool {
	later := 0
	for _, item := range s.items {
		switch {
		case item.Step < unvouched.Step:
		case item.Kind == Snapshot && !s.voids(item):
			if item.Step > unvouched.Step || item.Agreed || checkpoint.Same(item.Snapshot, unvouched.Snapshot) {
				return true
			}
		case item.Kind == Unvouched && item.Step > unvouched.Step:
			if later++; item.GivenBy == unvouched.GivenBy {
				return true
			}
		}
	}
	return later >= checkpoint.MostUnvouched
}

// Newcomers that replay a deserted stage's last steps may agree on their sketches, but anybody can make those, and unlike
// machines save other bytes. So such a state is first kept apart, and is taken as the stage's once a probe has borne it out.
type trial int

const (
	untried trial = iota
	onTrial
	passed
	failed
)

// replayed returns the offer of an unvouched item as a state that newcomers agree on, or nil.
func (s *stage) replayed(item *Item) *pb.Source {
	for _, source := range s.advice.Replayed {
		if item.Kind == Unvouched && item.Step > s.newest().GetStep() && checkpoint.Same(source.GetSnapshot(), item.Snapshot) {
			return source
		}
	}
	return nil
}

// beginTrial tries one at a time, as a report has one probe for each stage.
func (s *stage) beginTrial() *Item {
	if len(s.advice.Replayed) == 0 || s.borneOut() != nil || slices.ContainsFunc(s.items, func(item *Item) bool { return item.trial == onTrial }) {
		return nil
	}
	for _, item := range s.items {
		if item.trial == untried && s.replayed(item) != nil {
			item.trial = onTrial
			return item
		}
	}
	return nil
}

// IsOnTrial reports whether a probe of the item is still of use.
func (a *Archive) IsOnTrial(item *Item) bool {
	s := a.stages[item.Stage]
	return slices.Contains(s.items, item) && s.replayed(item) != nil
}

// EndTrial takes the probe's finding. With none, the item may be tried again.
func (*Archive) EndTrial(item *Item, finding *pb.Probe) {
	switch {
	case finding == nil:
		item.trial = untried
	case finding.Alike:
		item.trial = passed
	default:
		item.trial = failed
	}
}

// borneOut returns the offer of a state that has passed its trial, or nil.
func (s *stage) borneOut() *pb.Source {
	for _, item := range s.items {
		if item.trial == passed && s.replayed(item) != nil {
			return s.replayed(item)
		}
	}
	return nil
}
