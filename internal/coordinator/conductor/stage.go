package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/churn"
	"github.com/commonweal/swarmweave/internal/coordinator/inquiry"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

const paceEvery = pacer.Every

// A stage is one pipeline stage at its open step.
type stage struct {
	*commons
	layout        vector.Layout // its own, where the conductor's is the longest stage's; with a target, the coarsest result's
	frameSizes    frameSizes
	index         int
	last          *pb.Receipt
	lastSeatOf    map[uint64]*seat     // of that receipt's step, if this conductor decided it
	recentStarts  map[uint64]time.Time // by step
	skipsTo       uint64               // see skip
	waitingSince  time.Time            // see waits.go; through any steps that it has skipped
	wantOfSecond  want
	postponed     bool                // others are paced first
	entangled     bool                // one of its volunteers has a seat in another stage too
	heard         []*seat             // whose reports it has yet to take in
	reported      []*pb.Progress_Flow // by seat: scratch for noteProgress
	silentFor     time.Duration       // since all its peers have counted as gone
	churn         churn.Tally
	hardness      hardness
	wantsGuests   bool              // more owners would gain it time, or did in its last step
	firstBurdens  map[uint64]burden // by ID, as its last round began
	court         inquiry.Court
	contradiction *pb.Verdict // see noteSketches
	haste         admission.Haste
	rehearsal

	attempt
}

// A phase says whether the conductor may change a stage's step. How far its round has come is package commit's to say.
//
//	recovering -> working <-> decided -> the next step
type phase uint8

const (
	// working follows open, endRecovery and withdraw.
	working phase = iota
	// recovering follows beginRecovery: a new conductor has yet to learn what its predecessor did.
	recovering
	// decided follows settle: the verdict is out, and nothing changes unless it is withdrawn.
	decided
)

// An attempt is the state of the open step. A retry changes it in place, because most of it stays good.
type attempt struct {
	phase    phase
	step     uint64
	plan     *pb.Plan
	deadline time.Duration
	openedAt time.Time
	seats    []*seat
	peers    []*seat          // the seats, and then any guests
	seatOf   map[uint64]*seat // by ID
	groups   int
	round    *commit.Round
	ballot   alarm.Ballot
	tally    alarm.Tally // as last counted
	audit    audit
	second   second
	guard    *guard.Step
	legacy   legacy
	recorded recorded
	workload

	awaits     string // why its round may not begin: see waits.go
	awaitedAt  time.Time
	objected   string // the last objection to its commit
	objectedAt time.Time

	lacksQuorum bool   // its members are too little of the stage
	remeasured  bool   // a result over the bound on norms has been reduced again
	weighedIn   uint32 // the last attempt whose hand-ins the guard has weighed
	inquiredIn  uint32 // the last attempt whose disputes were taken

	keeperlessAt time.Time // when all members' disks had first failed,
	keeperlessIn uint32    // and in which attempt

	slices      []allreduce.Slice // by group, then by chunk
	mirrors     []allreduce.Slice // likewise, with the mirror as owner
	firstSlices []*pb.Slice
	pacer       pacer.Pacer
	schedule    *pb.Schedule // as last announced
	excerpts    excerpts
	announcedAt time.Time

	firstHandInAt time.Time // when it was heard of
	oneShortAt    time.Time // since when the attempt has lacked one disk only
	retriedAt     time.Time
	reprievedAt   time.Time
	disturbedAt   time.Time     // when, since the first hand-in, slices last moved or an attempt was given up
	ripeAt        time.Time     // since when the attempt's result could be committed, but for the guests' norms
	verdict       *pb.Receipt   // while it is decided
	took          time.Duration // until then
	rollsBack     bool          // that verdict is a rollback
	hasRevoked    bool          // one of its peers has been revoked since the roll was last called

	changed                bool // a new schedule must be announced
	mayWait                bool // its first schedule may be postponed, so that other stages' receipts go first
	inherited              bool // bytes may be moving along the slices, though no hand-in has been heard of
	mirroredAll            bool // owners have been told to copy everybody's parts
	wasSettled             bool // at the last tick
	cutsAreRipe            bool
	couldBorrow            bool      // its only owner has had until the deadline, and another stage has one
	ownerlessAt, ownedAt   time.Time // since when it has had no owners, or has had some
	pacedAt                time.Time
	foretold               time.Duration // how long the round was to take in all, when foretoldAfter members had died
	foretoldAfter          int
	outlook                forecast.Forecast // of the layout as it is
	invitedAt, admittingAt time.Time
	presumptions           map[suspect]bool // in this tick
	recodedAt              time.Time
	leastTarget            float64 // in seconds, as the precisions were planned
	revisedAt              time.Time
}

func (s *stage) started() bool { return s.round.IsStarted() }

// isEarly reports whether a pipeline's round has some contributions, and its clock waits for the last.
func (s *stage) isEarly() bool { return s.started() && !s.round.IsTimed() }

// elapsed is the time since the first hand-in.
func (s *stage) elapsed(now time.Time) time.Duration { return now.Sub(s.round.StartedAt()) }

// isPastDeadline is true too of a round that has not started.
func (s *stage) isPastDeadline(now time.Time) bool { return s.elapsed(now) > s.deadline }

func (s *stage) isOverdue(now time.Time) bool { return s.started() && s.isPastDeadline(now) }

func (s *stage) isOpen() bool { return s.phase == working }

func (s *stage) isDecided() bool { return s.phase == decided }

func (s *stage) isDisturbed() bool { return !s.disturbedAt.IsZero() }

// isStale reports whether the schedule that the peers follow is about to be replaced.
func (s *stage) isStale() bool { return s.changed || s.round.IsRetrying() }

// has reports whether some seat is of a kind.
func (s *stage) has(is func(*seat) bool) bool { return slices.ContainsFunc(s.seats, is) }

func (s *stage) count(counts func(*seat) bool) (count int) {
	for _, seat := range s.seats {
		if counts(seat) {
			count++
		}
	}
	return count
}

// open begins the step after the last receipt, under the plan in force for it.
func (s *stage) open(now time.Time) {
	step := s.last.GetStep() + 1
	shown := s.ballot.Following(s.last)
	if step == s.step { // a new plan changes the seats, but not the state that the step is computed on
		shown = s.ballot.Unbound()
	}
	s.wantsGuests = s.wantsGuests || len(s.guests()) > 0
	s.attempt = attempt{step: step, plan: s.plans.For(s.index, step), openedAt: now, changed: true, ballot: shown, pacer: pacer.New(now)}
	s.deadline, s.guard = controls.Deadline(s.settings, s.plan), guard.New(step, guard.Of(s.last))
	s.round = commit.New(s.plan.GetVersion(), step, s.deadline, nil)
	if s.index >= len(s.plan.GetStages()) {
		return
	}
	groups, asked := s.plan.Stages[s.index].Groups, keepers.Again(s.registrar.Custodians(s.index), s.last, s.registrar.Turns)
	s.groups = len(groups)
	var seats []commit.Seat
	persons := s.last.Persons() // of those that a new conductor has yet to hear
	for group, peers := range groups {
		for _, id := range peers.Peers {
			v := s.volunteer(now, id)
			v.person = cmp.Or(v.person, persons[id])
			s.seats = append(s.seats, &seat{volunteer: v, stage: s, index: len(s.seats), group: group, keeper: asked[id]})
			seats = append(seats, commit.Seat{ID: id, Person: v.person, Group: group})
		}
	}
	s.peers, s.round = slices.Clip(s.seats), commit.New(s.plan.Version, step, s.deadline, seats)
	s.seatOf = make(map[uint64]*seat, len(s.seats))
	for i, seat := range s.seats {
		s.seatOf[seat.id] = seat
		seat.Peer = s.round.Peer(i)
		s.round.Distrust(i, seat.disputed)
		seat.hold, seat.heldFor = s.haste.Hold(seat.id, s.deadline)
		if seat.hello != nil && now.Sub(latest(seat.ReportedAt, seat.OverheardAt)) < commit.SilentAfter-heartbeatEvery {
			seat.SparedAt = now
		}
	}
}

// isSilent reports whether all the stage's peers count as gone.
func (s *stage) isSilent(now time.Time) bool {
	return !s.has(func(seat *seat) bool { return seat.isThere(now) })
}
