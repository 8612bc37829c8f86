package step

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/assert"
)

// Config is a leader's policy. The tables do not depend on it.
type Config struct {
	// Depth is how many steps may be open. A step's base is at most so many steps before it, so 1 is a run without overlap.
	Depth int
	// Forgo is the share of a stage's cells that it may do without, if a lost worker had counted them. It is off by default,
	// as the step's gradient is then no longer that of one process. Set it to 0.1 only to race it against repair, over which
	// it gains little (journal/532-what-a-death-costs.md).
	Forgo float64
}

// A Queue has a run's open steps, as one leader sees them. It is not safe for concurrent use.
type Queue struct {
	config  Config
	version uint64 // the last entry
	decided uint64 // the last step that has an outcome
	open    []*Step
	waiting *Step
	// proposal stands until an entry of its number is stored. A write that seems to have failed may still land.
	proposal *Entry
	ended    []Worker // whose assignments have ended, and who have not been told
	beliefs  beliefs
	paces    paces
	tickedAt time.Time
}

// New returns a queue as it was just before the entry Oldest, when no step after decided was open.
// A new leader gives it that entry and all later ones, before anything else.
func New(config Config, decided, oldest uint64) *Queue {
	assert.That(config.Depth > 0 && oldest > 0, "the queue has room for a step, and entries count from 1")
	return &Queue{config: config, version: oldest - 1, decided: decided, waiting: &Step{}, paces: paces{}, beliefs: beliefs{of: map[Worker]*belief{}}}
}

// Oldest returns New's arguments for the next leader. Earlier entries may be deleted.
func (q *Queue) Oldest() (decided, oldest uint64) {
	if len(q.open) == 0 {
		return q.decided, q.version + 1
	}
	return q.decided, q.open[0].key.Entry
}

// Needed returns the first entry that the next leader needs once the proposal is stored, which is that one at the latest.
func (q *Queue) Needed() uint64 {
	left := q.open
	switch first := q.proposal.Records[0]; {
	case first.Abort != nil:
		left = nil
	case first.Commit != nil:
		left = left[1:]
	}
	if len(left) == 0 {
		return q.proposal.Number
	}
	return left[0].key.Entry
}

// Cancel aborts the next step that has no outcome, whether it is open or not. Repeat it until that is proposed.
func (q *Queue) Cancel(abort Abort) {
	if len(q.open) > 0 {
		q.open[0].Doom(abort)
	} else if q.proposal == nil {
		q.proposal = &Entry{Number: q.version + 1, Records: []Record{{Key: Key{Step: q.decided + 1}, Abort: &abort}}}
	}
}

// Open lists the open steps, the oldest first. The caller must not change the list.
func (q *Queue) Open() []*Step { return q.open }

func (q *Queue) find(key Key) *Step {
	if i := slices.IndexFunc(q.open, func(s *Step) bool { return s.key == key }); i >= 0 {
		return q.open[i]
	}
	return nil
}

// Hear takes a worker's report. One that follows an entry which this leader has yet to see is ignored.
func (q *Queue) Hear(report Report) {
	if report.Version > q.version {
		return
	}
	hasMoved := false
	for _, account := range report.Steps {
		if s := q.find(account.Key); s != nil {
			if seat := s.seatOf(report.From); seat != nil && seat.Number == account.Seat {
				hasMoved = s.hear(seat, account, report.Moves > 0) || hasMoved
			}
		}
	}
	if p := q.paces[report.From]; p != nil {
		p.hear(report.Pulse, hasMoved)
	}
	q.beliefs.hear(report.From, q.open)
}

// Order is what a worker should be doing. Send it when News names the worker, and repeat it now and then.
func (q *Queue) Order(worker Worker) Order {
	order := Order{To: worker, Version: q.version}
	for _, s := range q.open {
		if seat := s.seatOf(worker); seat != nil {
			order.Steps = append(order.Steps, s.assignment(seat))
		}
	}
	return order
}

// News returns, once, the workers whose orders have changed.
func (q *Queue) News() []Worker {
	news := q.ended
	q.ended = nil
	for _, s := range q.open {
		for _, seat := range s.seats {
			if seat.hasNews {
				news, seat.hasNews = append(news, seat.Worker), false
			}
		}
	}
	slices.SortFunc(news, func(a, b Worker) int {
		return cmp.Or(cmp.Compare(a.Peer, b.Peer), cmp.Compare(a.Incarnation, b.Incarnation))
	})
	return slices.Compact(news)
}

// Proposal is the entry that the ledger should store next, or nil. Write it until Stored has had one of its number.
func (q *Queue) Proposal() *Entry { return q.proposal }

// Stored takes the ledger's next entry, whichever leader wrote it, and returns the steps that it ends.
func (q *Queue) Stored(entry Entry) (ended []*Step) {
	assert.That(entry.Number == q.version+1, "entries come in order, and each once")
	q.version, q.proposal = entry.Number, nil
	for _, r := range entry.Records {
		if r.Entry == entry.Number && r.Step > q.decided { // a ledger that has been given lost receipts back is beyond its entries
			assert.That(r.Step == q.decided+uint64(len(q.open))+1, "steps open in order")
			q.waiting.beginComputing(r.Key, r.Shape)
			q.open, q.waiting = append(q.open, q.waiting), &Step{}
			q.beliefs.forgetTheGone()
		}
		switch s := q.find(r.Key); {
		case r.Entry == 0 && r.Step > q.decided:
			assert.That(len(q.open) == 0, "only the next step is aborted unopened")
			q.decided = r.Step
		case s == nil: // a new leader reads past the last records of steps that are decided
		case r.Commit != nil || r.Abort != nil:
			ended = q.end(s, r)
		case r.Doom != nil:
			s.doom, s.isDoomStored = r.Doom, true
		default:
			s.apply(entry.Number, r)
		}
	}
	for _, s := range q.open {
		if s.phase == Committing {
			s.retract()
		}
		s.review()
	}
	return ended
}

// end takes an outcome. An abort voids the later steps too, as they may rest on a guess of this one's update.
func (q *Queue) end(s *Step, r Record) (ended []*Step) {
	assert.That(s == q.open[0], "steps are decided in order")
	ended = []*Step{s}
	q.paces.turn()
	if r.Commit != nil {
		s.endCommitted(r.Commit)
	} else {
		s.endAborted(r.Abort)
		for _, later := range q.open[1:] {
			later.endAborted(abortf(Voided, 0, "step %d aborted", s.key.Step))
			ended = append(ended, later)
		}
	}
	for _, over := range ended {
		for _, seat := range over.seats {
			q.ended = append(q.ended, seat.Worker)
		}
	}
	q.decided, q.open = s.key.Step, slices.Clone(q.open[len(ended):])
	return ended
}

// Tick weighs what has been heard, and makes a proposal if there is none and the ledger lacks something.
func (q *Queue) Tick(now time.Time, world World) {
	const longestTick = time.Second // the leader's own pause is nobody's fault
	passed := min(now.Sub(q.tickedAt), longestTick)
	q.tickedAt, q.beliefs.now = now, q.beliefs.now+passed
	if q.proposal != nil {
		return
	}
	entry, decided, open := Entry{Number: q.version + 1}, q.decided, len(q.open)
	rosters := q.watch(passed, world)
	for i, s := range q.open {
		believed, rounds := q.paces.sift(s, rosters[i]), s.hearRounds(world)
		s.review()
		mayEnd := i == 0 && (s.doom != nil || world.IsAwaited(s.key))
		roster := q.beliefs.apply(believed)
		s.advise(roster, i == 0, q.beliefs.now)
		r, abort := s.repair(roster, rounds, q.config.Forgo)
		if mayEnd {
			r = s.conclude(r, abort, rounds)
		}
		switch {
		case r.Abort != nil:
			q.proposal = &Entry{Number: entry.Number, Records: []Record{r}}
			return
		case r.Commit != nil:
			s.beginCommitting()
			decided, open = decided+1, open-1
			entry.Records = append(entry.Records, r)
		case s.doom != nil && !s.isDoomStored:
			entry.Records = append(entry.Records, Record{Key: s.key, Doom: s.doom})
		case abort == nil && r.changes(): // a later step that is beyond repair waits for its turn to abort
			entry.Records = append(entry.Records, r)
		}
	}
	if q.hasRoom(open, world) {
		entry.Records = append(entry.Records, q.opening(world, decided+uint64(open)+1, decided, entry.Number)...)
	}
	if len(entry.Records) > 0 {
		q.proposal = &entry
	}
}

// watch lets time pass for the workers, unless nobody waits for their steps. It returns each step's roster.
func (q *Queue) watch(passed time.Duration, world World) (rosters [][][]Candidate) {
	for _, s := range q.open {
		rosters = append(rosters, world.Roster(s.key))
	}
	if passed > 0 && len(q.open) > 0 && world.IsAwaited(q.open[0].key) {
		watch{q.paces, passed, world.Deadline(q.open[0].key), q.open, rosters}.keepTime()
	}
	return rosters
}

// opening returns the record that deals the waiting step, or none if that must wait longer.
func (q *Queue) opening(world World, step, decided, entry uint64) []Record {
	key, shape, mayOpen := world.Plan(step, decided)
	if !mayOpen {
		return nil
	}
	assert.That(shape.Stages > 0 && shape.Microbatches > 0, "a step has cells")
	assert.That(key.Step == step && key.Base <= decided, "a step is computed on a state that exists")
	key.Entry = entry
	return q.waiting.deal(key, shape, q.beliefs.apply(q.paces.sift(q.waiting, world.Roster(key))), q.open)
}

// conclude returns the oldest step's outcome in place of its repairs, if it has one. A receipt waits while a member's
// contribution is being voided, but not for repairs that no cell needs.
func (s *Step) conclude(repairs Record, abort *Abort, rounds []Round) Record {
	receipt, failure := s.decide(rounds)
	abort = cmp.Or(s.doom, abort, failure)
	if abort != nil {
		return Record{Key: s.key, Abort: abort}
	}
	voids := func(f Fence) bool { return len(f.Spared) < len(s.seat(f.Seat).contributions) }
	if receipt != nil && !slices.ContainsFunc(repairs.Fences, voids) {
		return Record{Key: s.key, Commit: receipt}
	}
	return repairs
}

// hearRounds also learns of contributions whose senders died before this leader heard them.
func (s *Step) hearRounds(world World) []Round {
	rounds := make([]Round, s.Stages)
	for stage := range rounds {
		rounds[stage] = world.Round(s.key, stage)
		for _, c := range rounds[stage].Delivered {
			if seat := s.seat(c.Seat); seat != nil && !seat.isFenced() && seat.Worker == c.Worker {
				seat.note(c)
			}
		}
	}
	return rounds
}
