package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/round"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	paceEvery = 250 * time.Millisecond
	// A new conductor waits this long for a stage's peers to say what they were doing.
	recoverWithin = time.Second
	// Thousands take longer. For each of them it waits up to this long, while they still do.
	recoverPerPeer = 500 * time.Microsecond
)

// A stage is one pipeline stage at its open step.
type stage struct {
	*Conductor
	index        int
	last         *pb.Receipt
	recentStarts map[uint64]time.Time // by step
	recovering   bool
	postponed    bool                // others are paced first
	entangled    bool                // one of its volunteers has a seat in another stage too
	heard        []*seat             // whose reports it has yet to take in
	reported     []*pb.Progress_Flow // by seat: scratch for noteProgress
	ports        map[int]*port       // by site
	portLagged   map[[2]int]int      // by site and direction: for how many samples in a row
	paths        map[pair]*path
	numbered     links     // as of the last call to links
	loads        []float64 // by link: the part of its pace that flows were given
	offered      []float64 // by link: the rate asked of it
	rehearsal

	attempt
}

// An attempt is the state of the open step. A retry changes it in place, because most of it stays good.
type attempt struct {
	step     uint64
	plan     *pb.Plan
	openedAt time.Time
	seats    []*seat
	groups   int
	number   uint32

	remeasured    bool // a result over the bound on norms has been reduced again
	disagreements int  // retries for which nobody was dropped

	slices      []round.Slice // by group, then by chunk
	firstSlices []*pb.Slice
	flows       []*flow      // by sender
	schedule    *pb.Schedule // as last announced
	announcedAt time.Time

	startedAt   time.Time // the first hand-in
	firstHeldAt time.Time // since when some member has held the whole result
	uploadedAt  time.Time // when this attempt's last part arrived
	decided     bool      // a receipt is on its way into the ledger; nothing may change any more

	retry, changed         bool // what the next announcement must bring: a new attempt, or just a new schedule
	mayWait                bool // its first schedule may be postponed, so that other stages' receipts go first
	inherited              bool // the slices are an earlier conductor's, and bytes may be moving along them
	cutsAreRipe            bool
	ownerlessAt            time.Time
	pacedAt                time.Time
	moves                  int
	plannedSeconds         float64   // how long the step was to take, before it began
	hurried                []float64 // by link: the rate that it is given in spite of its gauge
	balancedAt             time.Time
	restTakes, repairTakes time.Duration // how long the rest takes, and how long sending the result again would
	seconds                float64       // how long the whole step takes, by the estimates
}

// A seat is one volunteer's place in the open step.
type seat struct {
	*volunteer
	round.Contribution
	stage        *stage
	index, group int

	drop       *pb.Drop // why it is not a member
	droppedAt  time.Time
	gone       *pb.Drop // why a member does nothing any more; it stays while its contribution is safe
	flush      bool
	presumedAt time.Time
	presumed   bool // it is treated as gone, though it has not been silent for long enough to be sure
	keeper     bool
	full       bool         // it has no room for parts
	progress   *pb.Progress // under the current schedule
	progressAt time.Time    // when it last reported any
	owing      bool         // as an owner, it was last seen with chunks unfinished

	convicted    *pb.Drop // its vector was over the bound on norms
	accusedAlone bool     // another was dropped for that on its word alone

	handedInAt  time.Time
	laggedWith  vector.Set    // seats
	extra       time.Duration // what retries have added to its deadline
	followed    uint64        // the serial in its last report
	heir        *seat
	inherits    bool // it has a dead owner's slices, and the only copy of that owner's parts
	relieved    bool // it stalled, and owns nothing more in this step
	toDownload  int  // the chunks that it lacked when the last part arrived
	downloadBy  time.Time
	appealUntil time.Time
	triedAt     time.Time // when its last audition began
	doomedAt    time.Time // since when it has looked unable to make the deadline
	cuts        int       // from how many
	cutAt       time.Time // since when it has been cut from others

	pace     *pb.Pace
	sent     uint64 // the serial of the last schedule sent
	sentAt   time.Time
	toldLife uint64 // the life in which it was sent the last receipt
}

func (s *seat) isMember() bool { return s.drop == nil }

// isActive reports whether the seat is a member that still works.
func (s *seat) isActive() bool { return s.drop == nil && s.gone == nil }

func (s *seat) isHome() bool { return s.seat == s }

// hasMovedOn reports whether the peer is at a later step in another stage, from which it cannot come back.
// A stage that lags behind the others may open a step under a plan that they have left.
func (s *seat) hasMovedOn() bool { return s.last.GetStep() > s.stage.step }

// absence says why the peer is not there for this step, or is nil.
func (s *seat) absence(now time.Time) *pb.Drop {
	if s.hasMovedOn() {
		return s.dropped(pb.Drop_REASON_LEFT, "a newer plan had already moved it to another stage")
	}
	if s.isHome() && !s.behindAt.IsZero() && s.reportedAt.Sub(latest(s.behindAt, s.excusedAt)) > muteAfter {
		return s.dropped(pb.Drop_REASON_SILENT, "it has not heard a coordinator for %v: check its route from them", muteAfter)
	}
	return s.silence(now)
}

func (s *seat) contributes() bool {
	if s.Known() {
		return s.Weight > 0
	}
	return !s.weightless
}

// isSeated reports whether the peer's latest report numbers the seats as this stage does.
func (s *seat) isSeated() bool {
	return s.last != nil && s.last.Plan == s.stage.plan.Version && int(s.last.Stage) == s.stage.index
}

// handIn is what the peer's latest report says of this step, or nil.
func (s *seat) handIn() *pb.HandIn {
	if s.last.GetStep() != s.stage.step {
		return nil
	}
	if s.last.Standing != nil && int(s.last.Stage) != s.stage.index {
		return nil // it was computed on another stage's state, and will be withdrawn
	}
	return s.last.HandIn
}

func (s *stage) started() bool { return !s.startedAt.IsZero() }

// open begins the step after the last receipt, under the plan in force for it.
func (s *stage) open(now time.Time) {
	keepers := map[uint64]bool{}
	for _, member := range s.last.GetMembers() {
		if member.OnDisk && len(keepers) <= copiesOnDisk {
			keepers[member.Id] = true
		}
	}
	step := s.last.GetStep() + 1
	s.attempt = attempt{step: step, plan: s.planFor(step), openedAt: now, number: 1, changed: true}
	if s.plan == nil || s.index >= len(s.plan.Stages) {
		return
	}
	groups := s.plan.Stages[s.index].Groups
	s.groups = len(groups)
	for group, peers := range groups {
		for _, id := range peers.Peers {
			s.seats = append(s.seats, &seat{volunteer: s.volunteer(now, id), stage: s, index: len(s.seats), group: group, keeper: keepers[id]})
		}
	}
	for _, seat := range s.seats {
		if seat.hello != nil && now.Sub(latest(seat.reportedAt, seat.overheardAt)) < silentAfter-heartbeatEvery {
			seat.sparedAt = now
		}
	}
	s.tryLinks(now)
}

func (s *stage) tick(now time.Time) {
	if s.recovering && !s.recover(now) {
		return
	}
	if s.decided || s.canWait(now) || s.catchUp(now) || len(s.seats) == 0 {
		return
	}
	due := s.isDue(now)
	if due {
		s.measure(now)
		s.rehearse(now)
	}
	s.callRoll(now)
	if due {
		s.settleCuts(now)
		s.relieveStalled(now)
	}
	if s.started() {
		s.dropLate(now)
	}
	s.reslice(now, due)
	retrying := s.retry
	if s.decide(now); s.decided || s.retry != retrying {
		return // if deciding dropped somebody, the slices are stale until the next tick
	}
	if s.changed || s.retry {
		s.announce(now)
		due = true
	}
	if due {
		s.setPace(now)
	}
}

// hearAll takes in the reports that have arrived.
func (s *stage) hearAll(now time.Time) {
	digests := false
	for _, seat := range s.heard {
		s.hear(now, seat)
		digests = digests || len(seat.progress.GetDigest()) > 0
	}
	if s.heard = s.heard[:0]; digests && !s.decided {
		s.decide(now)
	}
}

// hear takes in a seat's latest report.
func (s *stage) hear(now time.Time, seat *seat) {
	if seat.isSeated() {
		for _, n := range seat.last.Traffic.GetNeighbours() {
			if int(n.Seat) < len(s.seats) && n.ReceivedBytes > 0 {
				s.seats[n.Seat].overhear(now.Add(-paceEvery))
			}
			if int(n.Seat) < len(s.seats) && s.started() && (n.Stuck || time.Duration(n.GetLagMs())*time.Millisecond > pathLag) {
				seat.lagsWith(s.seats[n.Seat])
			}
		}
	}
	if s.recovering || s.decided {
		return
	}
	s.noteHandIn(now, seat)
	s.noteMiss(now, seat)
	follows := s.schedule != nil && seat.last.Epoch == s.epoch && seat.last.Serial == s.schedule.Serial
	if !follows && s.schedule != nil && (seat.behindAt.IsZero() || seat.last.Serial != seat.followed) {
		seat.behindAt = now // one that trails a changing schedule still hears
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
	named := round.Contribution{HandIn: h.GetId(), Weight: h.GetWeight()}
	if !named.Known() || round.CheckWeight(s.settings.Bounds, named.Weight) != nil {
		return
	}
	seat.absent = false
	if !seat.Known() {
		expected := seat.contributes()
		seat.Contribution = named
		if seat.contributes() != expected {
			s.route()
		}
	}
	at := now.Add(-time.Duration(h.AgeMs) * time.Millisecond)
	if s.openedAt.After(s.bornAt) {
		at = latest(at, s.openedAt) // a trainer that runs ahead does not start the clock early
	}
	seat.handedInAt = at
	if seat.isMember() && !s.started() {
		s.start(now, at)
	}
}

// start sets the round's clock going. The time in which no conductor knew of the hand-in is nobody's fault,
// so at least half the deadline is left.
func (s *stage) start(now, at time.Time) {
	s.startedAt, s.firstSlices = at, s.sliceMessages()
	for _, seat := range s.seats {
		seat.extra = max(0, now.Sub(at)-s.deadline/2)
	}
	s.endRehearsal(now)
}

// announce tells the stage's peers the current schedule.
func (s *stage) announce(now time.Time) {
	if s.retry && s.started() {
		s.number++
		s.urge(now)
		s.uploadedAt = time.Time{}
		for _, f := range s.flows {
			f.resultsSent = 0
		}
	}
	s.retry, s.changed = false, false
	s.announcedAt = now
	cut := s.sliceMessages()
	s.schedule = &pb.Schedule{
		Bounds: s.settings.Bounds, MovedChunks: s.moved(cut),
		Epoch: s.epoch, Plan: s.plan.Version, Stage: uint32(s.index), Step: s.step,
		Attempt: s.number, Values: s.settings.Values, Codec: s.settings.Codec, Slices: cut, Pipelined: s.isPipelined(),
	}
	s.share(func(all *shared) {
		all.serial++
		s.schedule.Serial = all.serial
	})
	for _, seat := range s.seats {
		seat.progress = nil
		s.schedule.Seats = append(s.schedule.Seats, &pb.Seat{
			Id: seat.id, Name: seat.name, Address: seat.address(), Group: uint32(seat.group),
			Drop: seat.drop, HandIn: seat.HandIn, Weight: seat.Weight, Heir: seat.heirID(),
		})
	}
}

func (s *stage) sliceMessages() []*pb.Slice {
	messages := make([]*pb.Slice, len(s.slices))
	for i, slice := range s.slices {
		messages[i] = &pb.Slice{Group: uint32(slice.Group), Owner: s.seats[slice.Owner].id, From: uint32(slice.From), To: uint32(slice.To)}
	}
	return messages
}

// order returns the seat's pace, with the schedule and the last receipt if it may lack them.
func (s *seat) order(now time.Time) *pb.Order {
	order, schedule := &pb.Order{Pace: s.pace}, s.stage.schedule
	behind := s.last.GetEpoch() != schedule.GetEpoch() || s.last.GetSerial() != schedule.GetSerial()
	newLife := s.toldLife != s.last.GetLife()
	if behind && (newLife || s.sent != schedule.GetSerial() || now.Sub(s.sentAt) > 2*heartbeatEvery) {
		order.Schedule = schedule
		if s.awaits(s.stage.last) && now.After(s.stage.openedAt) {
			order.Receipt = s.stage.last
		}
		s.sent, s.sentAt = schedule.GetSerial(), now
	}
	s.toldLife = s.last.GetLife()
	return order
}

// awaits reports whether the peer is still in the round that a receipt decides. One that a plan has just
// moved is at the same step of another stage.
func (s *seat) awaits(receipt *pb.Receipt) bool {
	return s.last.GetProgress() != nil && s.last.Step == receipt.GetStep() && s.last.Stage == receipt.GetStage() && s.last.Plan == receipt.GetPlan()
}

// recover carries on with what the stage's peers were doing under the last conductor, so that nobody sends
// anything twice. It reports whether the stage is ready to be conducted.
func (s *stage) recover(now time.Time) bool {
	var newest *round.Schedule
	heard := 0
	for _, seat := range s.seats {
		if seat.hello == nil {
			continue
		}
		heard++
		if m := seat.hello.Schedule; s.isOwn(m) && (newest == nil || round.Newer(m, newest.Schedule)) {
			if schedule, err := round.Read(m, s.chunkValues); err == nil {
				newest = schedule
			}
		}
	}
	// Under churn some seat is always dead, and nearly all members are as good as all: they show one schedule.
	unheard := 0
	for _, seat := range s.seats {
		if seat.hello == nil && (newest == nil || newest.IsMember(seat.index)) {
			unheard++
		}
	}
	if 10*unheard > heard && (s.awaitsHellos(now) || (heard == 0 && !s.isSilent(now))) {
		return false
	}
	s.recovering = false
	for _, was := range s.last.GetDropped() {
		if v := s.volunteers[was.Id]; v != nil && v.seatedIn == s && v.hello == nil && was.Reason <= pb.Drop_REASON_LEFT {
			v.excusedAt, v.reportedAt = time.Time{}, now.Add(-2*silentAfter) // it was gone before, and is not waited for again
		}
	}
	if newest != nil {
		s.adopt(now, newest)
	}
	for _, seat := range s.seats {
		s.noteHandIn(now, seat)
	}
	if !s.started() && slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.isMember() && seat.Known() }) {
		s.start(now, now) // by a member that will never say so again
	}
	return true
}

func (c *Conductor) awaitsHellos(now time.Time) bool {
	age, pouringIn := now.Sub(c.bornAt), now.Sub(c.introducedAt) < paceEvery
	return age < recoverWithin || (pouringIn && age < time.Duration(len(c.volunteers))*recoverPerPeer)
}

func (s *stage) isOwn(m *pb.Schedule) bool {
	const mostAttempts = 1 << 20 // one beyond is made up, and might not fit in a frame
	if m.GetAttempt() > mostAttempts {
		return false
	}
	if m.GetPlan() != s.plan.Version || int(m.Stage) != s.index || m.Step != s.step || m.Values != s.settings.Values || m.Codec != s.settings.Codec ||
		len(m.Seats) != len(s.seats) {
		return false
	}
	for i, seat := range s.seats {
		if m.Seats[i].GetId() != seat.id || int(m.Seats[i].GetGroup()) != seat.group {
			return false
		}
	}
	return true
}

func (s *stage) adopt(now time.Time, schedule *round.Schedule) {
	s.number = schedule.Attempt
	for i, seat := range s.seats {
		was := schedule.Seats[i]
		seat.drop, seat.droppedAt = was.Drop, now
		seat.Contribution = round.Contribution{HandIn: was.HandIn, Weight: was.Weight}
		// The last conductor may only have presumed it gone.
		seat.presumed, seat.presumedAt = was.Drop.GetReason() == pb.Drop_REASON_SILENT, s.bornAt
		if heir, ok := schedule.Seat(was.Heir); ok && heir != i {
			seat.heir = s.seats[heir]
		}
		seat.absent = was.Drop.GetReason() == pb.Drop_REASON_NO_HAND_IN
		seat.benched = was.Drop.GetReason() == pb.Drop_REASON_TOO_SLOW
		if seat.last == nil {
			seat.name = was.Name
			seat.last = &pb.Report{Address: was.Address}
		}
	}
	for _, owners := range schedule.Owners {
		s.slices = append(s.slices, owners...)
	}
	s.inherited, s.balancedAt = true, now.Add(balanceEvery) // until it has heard how far they are, all seems unsent
	s.route()
}

// isSilent reports whether all the stage's peers count as gone.
func (s *stage) isSilent(now time.Time) bool {
	return !slices.ContainsFunc(s.seats, func(seat *seat) bool { return seat.absence(now) == nil })
}

// catchUp aborts the steps of a stage that has nobody while others go on, since a plan takes effect at
// one step in all stages.
func (s *stage) catchUp(now time.Time) bool {
	if !s.isSilent(now) || s.plan == nil || s.step >= s.newestPlan().FirstStep || s.awaitsHolders(now) {
		return false
	}
	s.abort(now, "the stage had no peers")
	return s.decided
}
