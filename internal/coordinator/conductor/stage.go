package conductor

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/assert"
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
	layout         vector.Layout // its own, where the conductor's is the longest stage's; with a target, the coarsest result's
	index          int
	last           *pb.Receipt
	lastSeatOf     map[uint64]*seat     // of that receipt's step, if this conductor decided it
	recentStarts   map[uint64]time.Time // by step
	recovering     bool
	skipsTo        uint64              // see skipToSafety
	waitingSince   time.Time           // see waits.go; through any steps that it has skipped
	postponed      bool                // others are paced first
	entangled      bool                // one of its volunteers has a seat in another stage too
	heard          []*seat             // whose reports it has yet to take in
	reported       []*pb.Progress_Flow // by seat: scratch for noteProgress
	silentFor      time.Duration       // since all its peers have counted as gone
	churn          churn.Tally
	hardness       hardness
	wantsGuests    bool              // more owners would gain it time, or did in its last step
	firstBurdens   map[uint64]burden // by ID, as its last round began
	lastBeforeTerm *pb.Receipt       // all that this conductor knows of a peer that it has yet to hear
	court          inquiry.Court
	contradiction  *pb.Verdict // see noteSketches
	haste          admission.Haste
	rehearsal

	attempt
}

// An attempt is the state of the open step. A retry changes it in place, because most of it stays good.
type attempt struct {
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
	auditor  uint64      // the archive whose sketch that went by, or 0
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
	verdict       *pb.Receipt   // once it is out, nothing changes unless it is withdrawn
	took          time.Duration // until then
	rollsBack     bool          // that verdict is a rollback
	hasRevoked    bool          // one of its peers has been revoked since the roll was last called

	changed                bool // a new schedule must be announced
	mayWait                bool // its first schedule may be postponed, so that other stages' receipts go first
	inherited              bool // bytes may be moving along the slices, though no hand-in has been heard of
	mirroredAll            bool // owners have been told to copy everybody's parts
	wasSettled             bool // at the last tick
	cutsAreRipe            bool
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

// isOpen reports whether the conductor is at work on the step: it knows what its predecessor did, and has no verdict out.
func (s *stage) isOpen() bool { return !s.recovering && !s.isDecided() }

func (s *stage) isDecided() bool { return s.verdict != nil }

func (s *stage) isDisturbed() bool { return !s.disturbedAt.IsZero() }

// isStale reports whether the schedule that the peers follow is about to be replaced.
func (s *stage) isStale() bool { return s.changed || s.round.IsRetrying() }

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
	if s.plan == nil || s.index >= len(s.plan.Stages) {
		return
	}
	groups, asked := s.plan.Stages[s.index].Groups, keepers.Again(s.registrar.Custodians(s.index), s.last, s.registrar.Turns)
	s.groups = len(groups)
	var seats []commit.Seat
	for group, peers := range groups {
		for _, id := range peers.Peers {
			s.seats = append(s.seats, &seat{volunteer: s.volunteer(now, id), stage: s, index: len(s.seats), group: group, keeper: asked[id]})
			seats = append(seats, commit.Seat{ID: id, Group: group})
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

func (s *stage) tick(now time.Time) {
	if s.isPipelined() && !s.isConcluding() {
		s.followStep(now, s.oldest().work)
	}
	if !s.isOpen() || s.canWait(now) {
		return
	}
	if s.skip(now) || s.rollBack(now) || len(s.seats) == 0 {
		return
	}
	due := s.isDue(now)
	if due {
		s.rehearse(now)
	}
	s.callRoll(now)
	s.callGuests(now)
	s.callAttendants(now)
	s.hasRevoked = false
	wasWaiting := s.awaits != ""
	s.awaitMachines(now)
	if wasWaiting && s.awaits == "" && s.isPipelined() {
		s.followStep(now, s.followed) // or the contributions that were held would pass for lost
	}
	s.startForOutsiders(now)
	s.liftHolds(now)
	if due {
		s.settleCuts(now)
	}
	if s.started() {
		if due || s.outlook.Members == nil {
			situation := s.situation(now)
			s.outlook = situation.Forecast(situation.Layout)
			s.dropTheDoomed(now)
		}
		s.countUploads(now)
		s.dropTheAbsent(now)
		s.blameIntakes(now)
		s.blameUploads(now)
		s.blameDownloads(now)
		s.blameDisputes(now)
		s.blameDisks(now)
		s.blameLastKeeper(now)
	}
	s.review(now)
	s.callAttendants(now) // an owner that has just been dropped may keep its slices
	s.reviewContributions()
	s.recode(now, due)
	s.reslice(now, due)
	s.foretell(now)
	retrying := s.round.IsRetrying()
	if s.decide(now); s.isDecided() || s.round.IsRetrying() != retrying {
		return // if deciding dropped somebody, the slices are stale until the next tick
	}
	if s.isStale() {
		s.announce(now)
		due = true
	}
	if due {
		s.setPace(now)
	}
}

// hearAll takes in the reports that have arrived.
func (s *stage) hearAll(now time.Time) {
	digests, failed := false, false
	for _, seat := range s.heard {
		s.hear(now, seat)
		digests, failed = digests || len(seat.progress.GetDigest()) > 0, failed || seat.progress.GetDiskFailed()
	}
	if failed && s.isOpen() { // or the step would commit with fewer disks before the next tick
		s.callAttendants(now)
	}
	if s.heard = s.heard[:0]; digests && !s.isDecided() {
		s.decide(now)
	}
}

// hear takes in a seat's latest report.
func (s *stage) hear(now time.Time, seat *seat) {
	if !s.isOpen() {
		return
	}
	follows := s.schedule != nil && seat.report().GetEpoch() == s.epoch && seat.report().Serial == s.schedule.Serial
	if seat.guest {
		if follows && seat.report().Progress != nil {
			s.noteProgress(now, seat)
		}
		return
	}
	s.noteHandIn(now, seat)
	s.noteMiss(now, seat)
	isStuck := !seat.behindAt.IsZero() && seat.last.Serial == seat.followed // one that trails a changing schedule still hears
	if seat.mayLag() {
		seat.behindAt = time.Time{}
	} else if !follows && s.schedule != nil && !isStuck {
		seat.behindAt = now
	}
	seat.followed = seat.last.Serial
	if follows && seat.last.Progress != nil {
		s.noteProgress(now, seat)
	}
	if seat.toldLife != seat.last.Life && s.schedule != nil {
		s.order(seat.volunteer, now, seat.order(now))
	}
}

func (s *stage) noteHandIn(now time.Time, seat *seat) {
	h := seat.handIn()
	if h.GetId() == 0 || allreduce.CheckWeight(s.settings.Bounds, h.Weight) != nil {
		return
	}
	seat.absent = false
	if !seat.Known() && seat.isOutForUnnamedInput() {
		seat.firstRefusal = seat.drop
	}
	if !seat.Known() || seat.isOutdatedBy(h) {
		s.take(now, seat, h)
	}
	if !seat.revoked {
		s.ballot.Vote(seat.id, seat.name, h.Sketch, seat.hasNamed(h))
	}
	seat.handedInAt = seat.ReportedAt.Add(-time.Duration(h.AgeMs) * time.Millisecond)
	if seat.isMember() && !s.isPipelined() {
		s.startFor(now, seat)
	}
}

// take makes a hand-in the seat's, unless there is a finding against the last.
func (s *stage) take(now time.Time, seat *seat, h *pb.HandIn) {
	named, expected := allreduce.Contribution{HandIn: h.Id, Weight: h.Weight}, seat.contributes()
	isReplaced := seat.replaces(h) && named != seat.Contribution()
	if isReplaced {
		s.round.Replace(now, seat.index, named)
	} else {
		s.round.HandIn(seat.index, named)
	}
	if seat.Contribution() != named {
		return
	}
	seat.contributions, seat.norm, seat.loss = h.Contributions, h.Norm, h.Loss
	if h.Norm > 0 && h.Norm <= math.MaxFloat32 && named.Weight > 0 {
		seat.pull = named.Weight * float64(h.Norm)
	}
	if isReplaced {
		s.restartUpload(now, seat)
	} else if seat.contributes() != expected {
		s.reroute(now)
	}
}

// startForOutsiders starts the round for a hand-in whose peer has not been let in. Its trainer waits for the outcome too,
// and the members' may never come.
func (s *stage) startForOutsiders(now time.Time) {
	for _, seat := range s.seats {
		isOutsider := seat.Known() && !seat.isMember() && !s.isPipelined()
		if isOutsider && seat.absence(now) == nil {
			s.startFor(now, seat)
		}
	}
}

// startFor takes a hand-in as the start of a round without microbatches. Neither a trainer that runs ahead nor a time
// without a conductor counts, nor news that was long in coming.
func (s *stage) startFor(now time.Time, seat *seat) {
	if !s.round.IsTimed() {
		s.start(now, latest(seat.handedInAt, s.openedAt, s.awaitedAt, now.Add(-s.deadline/2)))
	}
}

// start gets the round under way, and sets its clock going at some time, unless that is zero.
func (s *stage) start(now, at time.Time) {
	if s.round.StartEarly(now); !at.IsZero() {
		s.round.Start(at)
	}
	if s.lastIdle = s.round.StartedAt().Sub(s.openedAt); s.firstHandInAt.IsZero() {
		s.firstSlices, s.firstHandInAt = s.messages(s.slices), now
		s.noteBurdens()
		s.endRehearsal()
	}
}

// announce tells the stage's peers the current schedule.
func (s *stage) announce(now time.Time) {
	assert.That(!s.isDecided(), "a step with a verdict gets no new schedule")
	if s.round.IsRetrying() && s.started() {
		s.beginRetry(now)
	}
	s.round.Announce(now, s.slices, s.mirrors)
	s.changed, s.announcedAt = false, now
	cut := s.messages(s.slices)
	s.schedule = &pb.Schedule{
		Bounds: s.settings.Bounds, MovedChunks: s.moved(cut), Mirrors: s.messages(s.mirrors),
		Epoch: s.epoch, Plan: s.plan.Version, Stage: uint32(s.index), Step: s.step, HasSiblings: s.settings.Stages > 1,
		Attempt: s.round.Attempt(), Values: uint64(s.layout.Values), Slices: cut, Pipelined: s.isPipelined(), AwaitsMore: s.holdsMeansBack(),
		Edition: s.plan.Controls.GetEdition(), Changing: controls.IsChanging(s.plan.Controls),
		LearningRateFactor: s.plan.Controls.GetLearningRateFactor(), NeedsLoss: s.needsLoss(),
		RunState: s.plan.Controls.GetState(), ResultBits: uint32(s.round.ResultBits()), Guarded: s.last.GetGuard() != nil && !s.isGuardOff(),
	}
	s.share(func(all *shared) {
		all.serial++
		s.schedule.Serial, all.out.Schedules = all.serial, append(all.out.Schedules, s.schedule)
	})
	for _, seat := range s.peers {
		seat.progress = nil
		s.schedule.Seats = append(s.schedule.Seats, seat.message())
		if !seat.guest && seat.onlyAggregates() {
			s.schedule.Aggregators++
		}
	}
	s.excerptSchedule()
}

// beginRetry forgets the last attempt's results.
func (s *stage) beginRetry(now time.Time) {
	s.retriedAt, s.ripeAt, s.oneShortAt, s.disturbedAt = now, time.Time{}, time.Time{}, now
	s.pacer.Retry()
	for _, seat := range s.seats {
		seat.download, seat.syncingAt = download{}, time.Time{}
	}
}

func (s *stage) messages(list []allreduce.Slice) []*pb.Slice {
	return each(list, func(slice allreduce.Slice) *pb.Slice {
		return &pb.Slice{Group: uint32(slice.Group), Owner: s.peers[slice.Owner].id, From: uint32(slice.From), To: uint32(slice.To)}
	})
}

// isSilent reports whether all the stage's peers count as gone.
func (s *stage) isSilent(now time.Time) bool {
	return !slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.absence(now) == nil })
}
