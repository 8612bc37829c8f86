package step

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/assert"
)

// A Phase is how far a step has come.
//
//	Waiting -> Computing -> Reducing -> Committing -> Committed
//	               ^-----------' ^----------'
//	                  repair      another leader's entry came first
//
// The ledger has the last word, so any open step may turn out to be Committed or Aborted by an earlier leader.
type Phase uint8

// The phases.
const (
	// Waiting is not in the ledger yet.
	Waiting Phase = iota
	// Computing has a cell that is in no contribution.
	Computing
	// Reducing waits for every stage's round to have the average of its contributions.
	Reducing
	// Committing has its receipt on the way to the ledger.
	Committing
	Committed
	Aborted
)

func (p Phase) String() string {
	return [...]string{"waiting", "computing", "reducing", "committing", "committed", "aborted"}[p]
}

// A Step is one try at a step, in all stages.
type Step struct {
	table
	key   Key
	phase Phase
	// receipt is set once it is Committed, and abort once it is Aborted.
	receipt *Receipt
	abort   *Abort

	// What the conductor has asked for. The next leader must ask again, unless it is stored.
	doom         *Abort
	isDoomStored bool

	complaints map[complaint]witness
	isComplete bool // as last advised

	standstill
	watched time.Duration // since this leader has had it
	// swallower is the seat that is suspected of that, or nil. So many have been fenced for it.
	swallower  *seat
	swallowers int
}

// Key is zero while the step is Waiting.
func (s *Step) Key() Key { return s.key }

// Phase is as of the last tick or entry.
func (s *Step) Phase() Phase { return s.phase }

// Outcome has the receipt of a step that is Committed, or the cause of one that is Aborted.
func (s *Step) Outcome() (*Receipt, *Abort) { return s.receipt, s.abort }

// Doom has the step aborted, unless its receipt is on its way already.
func (s *Step) Doom(abort Abort) { s.doom = cmp.Or(s.doom, &abort) }

// Members lists the contributions that a stage's round is to average, and says whether they are all that it needs.
func (s *Step) Members(stage int) (members []Contribution, areAll bool) {
	areAll = isEmpty(s.stages[stage].unowed)
	for _, number := range s.stages[stage].seats {
		seat := s.seat(number)
		members = append(members, seat.contributions...)
		areAll = areAll && isWithin(seat.owes, seat.contributed)
	}
	return members, areAll
}

// Voids reports whether a stage can never count a contribution: it is not that of one of its seats, or a fence has not spared it.
// One that Members lacks may otherwise only be unheard.
func (s *Step) Voids(stage int, id ID) bool {
	seat := s.seat(id.Seat)
	if seat == nil || seat.Worker != id.Worker || seat.stage != stage {
		return true
	}
	return seat.isFenced() && !slices.ContainsFunc(seat.contributions, func(c Contribution) bool { return c.ID == id })
}

func (s *Step) isCovered() bool {
	lacks := func(seat *seat) bool { return !isWithin(seat.owes, seat.contributed) }
	return !slices.ContainsFunc(s.seats, lacks) && !slices.ContainsFunc(s.stages, func(row stage) bool { return !isEmpty(row.unowed) })
}

// review moves between the phases that follow from the table and the accounts.
func (s *Step) review() {
	switch isCovered := s.isCovered(); {
	case s.phase == Computing && isCovered:
		s.beginReducing()
	case s.phase == Reducing && !isCovered:
		s.beginRepair()
	}
}

func (s *Step) beginComputing(key Key, shape Shape) {
	assert.That(s.phase == Waiting, "a step is opened once")
	s.key, s.table, s.phase = key, newTable(shape), Computing
	s.complaints = map[complaint]witness{}
}

func (s *Step) beginReducing() {
	assert.That(s.phase == Computing, "reducing follows computing")
	s.phase = Reducing
}

func (s *Step) beginRepair() {
	assert.That(s.phase == Reducing, "only a step that was covered goes back to computing")
	s.phase = Computing
}

func (s *Step) beginCommitting() {
	assert.That(s.phase == Reducing, "committing follows reducing")
	s.phase = Committing
}

// retract is for a receipt that can no longer be stored, as another entry has its number.
func (s *Step) retract() {
	assert.That(s.phase == Committing, "only a receipt is retracted")
	s.phase = Reducing
}

func (s *Step) endCommitted(receipt *Receipt) {
	assert.That(s.isOpen(), "a step has one outcome")
	s.phase, s.receipt = Committed, receipt
}

func (s *Step) endAborted(abort *Abort) {
	assert.That(s.isOpen(), "a step has one outcome")
	s.phase, s.abort = Aborted, abort
}

func (s *Step) isOpen() bool { return s.phase > Waiting && s.phase < Committed }

// decide returns the oldest step's receipt, once every round has the average of exactly its members, or else why it cannot have one.
func (s *Step) decide(rounds []Round) (*Receipt, *Abort) {
	if abort := s.overdue(); abort != nil {
		return nil, abort
	}
	if stage := slices.IndexFunc(rounds, func(r Round) bool { return r.Failure != "" }); stage >= 0 {
		return nil, abortf(RoundFailed, stage, "%s", rounds[stage].Failure)
	}
	if s.phase != Reducing {
		return nil, nil
	}
	receipt := &Receipt{Missing: slices.Clone(s.skipped), Reweighed: s.reweighed()}
	for stage, round := range rounds {
		members, _ := s.Members(stage)
		if !round.averages(members) {
			return nil, nil
		}
		receipt.Members = append(receipt.Members, members)
		receipt.Forgone = append(receipt.Forgone, slices.Clone(s.stages[stage].forgone))
	}
	if err := receipt.Check(s.Shape); err != nil {
		return nil, abortf(Mismatch, 0, "%v: check that all stages' trainers run the same code on the same data", err)
	}
	return receipt, nil
}

// assignment is that of a seat that is not fenced.
func (s *Step) assignment(seat *seat) Assignment {
	return Assignment{
		Key: s.key, Shape: s.Shape, Seat: seat.Seat, Stage: seat.stage, Granted: seat.granted,
		Holds: slices.Clone(seat.holds), Owes: slices.Clone(seat.owes),
		Before: s.links(seat, -1), After: s.links(seat, 1), Advice: seat.advice,
	}
}

// seatOf returns a worker's seat, or nil if it has none or that is fenced.
func (s *Step) seatOf(worker Worker) *seat {
	if seat := s.seat(s.latest[worker]); seat != nil && !seat.isFenced() {
		return seat
	}
	return nil
}
