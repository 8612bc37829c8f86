package conductor

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/bandwidth/estimator"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/coordinator/probation"
	"github.com/commonweal/swarmweave/internal/coordinator/routes"
	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// TickEvery is how often Tick should be called.
const TickEvery = 50 * time.Millisecond

// Config is what a conductor starts from: the ledger's state when its epoch was claimed.
type Config struct {
	Settings    *pb.Settings
	ChunkValues int
	Epoch       uint64
	// UnsentBytes is recipe.UnsentBytes of the run's recipe.
	UnsentBytes float64
	// Extras is recipe.Extras of it.
	Extras []quantize.Span
	// Plans are in order. They include every plan that is, or will be, in force for an undecided step.
	Plans []*pb.Plan
	// LastReceipts has each stage's last receipt, or nil.
	LastReceipts []*pb.Receipt
	// Record is what earlier conductors have recorded of their open rounds, or nil. RecordedAt is when this
	// machine saw the last write to it, or zero.
	Record     *pb.RoundRecord
	RecordedAt time.Time
	// LeftBehind are the peers of a restored plan that have missed its roll call. They keep no seats until they are heard.
	LeftBehind []uint64
	// Entries are all that the ledger keeps of a pipeline's log.
	Entries []*pb.Entry
	Log     *slog.Logger
	// Abreast calls do with every number below count, side by side, and waits for them. If it is nil, the stages
	// take turns, and the same events always have the same outcome.
	Abreast func(count int, do func(int))
	// RelayRate is what this coordinator relays between peers at most, in bytes a second.
	RelayRate float64
	// LargeStage is allreduce.LargeStage, unless a simulation sets a lower one.
	LargeStage int
	// LargeStateBytes is checkpoint.LargeBytes, likewise.
	LargeStateBytes uint64
	// Interval and SettleAfter are package registrar's, likewise.
	Interval, SettleAfter uint64
	// Checkpoints are all that the ledger has.
	Checkpoints []*pb.Checkpoint
	// Seed is for the draws of who computes one, so no peer may know it.
	Seed uint64
}

// A Dispatch is an order for one peer.
type Dispatch struct {
	To    uint64
	Order *pb.Order
}

// Output is what the conductor wants done.
type Output struct {
	// Schedules have just been announced.
	Schedules []*pb.Schedule
	Orders    []Dispatch
	// Receipts are verdicts of stages without microbatches. Store each and call Stored, or discard the conductor.
	Receipts []*pb.Receipt
	// Entry, if any, is a pipeline's next write. Store it and call Entered, likewise.
	Entry *Write
	// Record, if any, is to be stored too. Call Recorded for it.
	Record *pb.RoundRecord
	// Checkpoints are to be stored. Call Named for each. The Forgotten are to be deleted.
	Checkpoints, Forgotten []*pb.Checkpoint
}

// A Conductor is not safe for concurrent use.
type Conductor struct {
	*commons
	abreast func(count int, do func(int))
	ordered uint64 // the number of its last order
	relay   routes.Relay
	recorder

	estimatedAt, viewedAt time.Time
	heardAt               time.Time // the last report from anyone
}

// New takes over the run.
func New(now time.Time, config Config) *Conductor {
	c := &Conductor{abreast: config.Abreast, relay: routes.Relay{Rate: config.RelayRate}}
	c.commons = &commons{
		settings: config.Settings, epoch: config.Epoch, log: config.Log, plans: plans.Open(config.Plans), surveyor: survey.NewSurveyor(), chunkValues: config.ChunkValues,
		layout: allreduce.LayoutOf(config.Settings, config.ChunkValues), unsentBytes: config.UnsentBytes, extras: config.Extras,
		estimator: estimator.New(now), largeStage: cmp.Or(config.LargeStage, allreduce.LargeStage),
		volunteers: map[uint64]*volunteer{}, revoked: map[uint64]bool{}, bornAt: now, tickedAt: now,
	}
	c.recordedArchives = config.Record.GetArchives()
	c.conducts = probation.Inherit(config.LastReceipts)
	c.controls = c.plans.Newest().GetControls()
	last := make([]*pb.Receipt, config.Settings.Stages)
	copy(last, config.LastReceipts)
	for index, receipt := range last {
		s := &stage{commons: c.commons, index: index, last: receipt, recentStarts: map[uint64]time.Time{}}
		s.layout = c.layout
		if index < len(c.settings.StageValues) {
			s.layout.Values = int(c.settings.StageValues[index])
		}
		c.stages = append(c.stages, s)
	}
	c.archives, c.registrar = keepers.NewArchives(len(last), config.Record.GetArchives()), registrar.New(now, registrar.Config{
		Last: last, Checkpoints: config.Checkpoints, Pipelined: c.isPipelined(), Seed: config.Seed,
		Interval: config.Interval, SettleAfter: config.SettleAfter, LargeBytes: config.LargeStateBytes,
	})
	c.noteSuspensions()
	for _, s := range c.stages {
		s.open(now)
		s.beginRecovery()
	}
	for _, id := range config.LeftBehind {
		c.volunteer(now, id).wasLeftBehind = true
	}
	c.openQueue(config.Entries)
	c.turnPassages(now)
	for _, s := range c.stages {
		s.readRecord(now, config.Record, config.RecordedAt)
	}
	c.rehome()
	return c
}

// Drain returns, once, all that is to be done.
func (c *Conductor) Drain() Output {
	if len(c.shared.out.Receipts) > 0 {
		c.reconsider(c.tickedAt)
	}
	out := c.shared.out
	c.shared.out = Output{}
	out.Checkpoints, out.Forgotten = c.registrar.Drain()
	for _, dispatch := range out.Orders {
		c.ordered++
		dispatch.Order.Number = c.ordered
	}
	return out
}

func (c *commons) order(v *volunteer, now time.Time, order *pb.Order) {
	order.Rest, order.NeededMemoryBytes = c.restOf(v), c.neededMemoryBytes(v)
	if c.spares(v, now, order) {
		return
	}
	order.Epoch, order.Introduce, v.orderedAt = c.epoch, v.hello == nil, now
	order.Work, order.Duties, order.Suspended = v.work, v.duties(now), v.suspended
	order.Advice, order.Stay = c.advise(now, v)
	order.Unarchived = v.hasStanding() && (!c.hadArchive || !c.archives.Work(now))
	order.Waiting, order.Ways, order.Calls = c.waitingFor(v), v.directions.Ways, v.directions.Calls
	c.share(func(all *shared) { all.out.Orders = append(all.out.Orders, Dispatch{v.id, order}) })
}

// An Arrival is a report from the peer whose certificate has this ID and name.
type Arrival struct {
	ID     uint64
	Name   string
	Person uint64 // see package voice
	Report *pb.Report
}

// Hear takes reports. Of several from one peer, the earlier may count as overtaken.
func (c *Conductor) Hear(now time.Time, arrivals ...Arrival) {
	c.wake(now)
	var heard []*volunteer
	moved, deposited := false, false
	for _, a := range arrivals {
		if c.revoked[a.ID] {
			continue
		}
		if a.Report.Archive != nil {
			c.archives.Hear(now, a.ID, a.Report)
			c.orderArchive(a.ID)
			deposited = deposited || len(a.Report.Archive.Deposits) > 0
			continue
		}
		v := c.volunteer(now, a.ID)
		v.person = a.Person
		wasAt := v.last.GetStep()
		if c.hear(now, v, a) {
			heard, moved = append(heard, v), moved || v.isMisseated(wasAt)
		}
	}
	if moved {
		c.rehome()
	}
	var stages []*stage
	for _, v := range heard {
		if v.hello == nil {
			c.order(v, now, &pb.Order{})
			continue
		}
		for _, place := range v.places() {
			s := place.stage
			s.heard = append(s.heard, place)
			if len(s.heard) == 1 {
				stages = append(stages, s)
			}
		}
	}
	c.inStages(stages, func(s *stage) { s.hearAll(now) })
	if deposited {
		c.hearDeposits(now)
	}
	c.offerDeposits(now)
	if c.writing == nil && !slices.ContainsFunc(c.stages, func(s *stage) bool { return !s.isDecided() }) {
		c.lead(now) // no commit waits for a tick
	}
}

// hear takes one volunteer's report, unless a later one has overtaken it.
func (c *Conductor) hear(now time.Time, v *volunteer, a Arrival) bool {
	v.name = a.Name
	v.testify(a.Report)
	was := v.hello
	if was == nil && v.seat != nil && a.Report.Hello != nil {
		c.introducedAt = now
	}
	if !v.hear(now, a.Report) {
		return false
	}
	c.hearWork(v)
	if v.hello != nil && v.hello != was {
		c.recall(now, v)
	}
	c.noteTraffic(now, v, a.Report.Traffic)
	c.heardAt = now
	return true
}

// isMisseated reports whether a volunteer that was at some step has left its seat behind, or has restarted and may have one again.
func (v *volunteer) isMisseated(wasAt uint64) bool {
	if v.seat == nil {
		return v.last.Step < wasAt
	}
	return v.seat.hasMovedOn()
}

// Revoke puts a peer out at the next tick. Unlike that of one that has died, its contribution no longer counts.
func (c *Conductor) Revoke(id uint64) {
	if c.revoked[id] {
		return
	}
	c.revoked[id] = true
	if v := c.volunteers[id]; v != nil {
		v.revoked = true
	}
	c.registrar.Revoke(id)
	c.archives.Revoke(id)
	for _, s := range c.stages {
		s.ballot.Strike(id)
		s.hasRevoked = s.hasRevoked || s.seatOf[id] != nil
	}
}

// Tick lets time pass.
func (c *Conductor) Tick(now time.Time) {
	c.wake(now)
	c.tendStates(now)
	c.beginTick(now)
	c.estimate(now)
	c.openDetours(now)
	c.allChurn = c.pooledChurn()
	c.invite(now, c.stages)
	for _, s := range c.stages {
		s.recover(now)
	}
	c.tendRests(now)
	c.inStages(c.stages, func(s *stage) { s.tick(now) })
	c.offerDeposits(now)
	c.recordRounds(now)
	c.watchTrainers(now)
	c.lead(now)
	everybody := inOrder(c.everybody())
	c.findWays(everybody)
	for _, v := range everybody {
		switch {
		case len(v.places()) == 0 && now.Sub(v.ReportedAt) > forgetAfter:
			c.forget(v)
		case max(now.Sub(v.orderedAt), now.Sub(v.remindedAt)) >= c.beat().remind && now.Sub(v.ReportedAt) < forgetAfter:
			c.order(v, now, v.reminder(now))
		}
	}
}

// wake makes sure that the conductor's own trouble is not held against the peers: if it was paused, or
// hears from nobody at all, their silence starts anew, and nobody is judged late on stale reports. But the clocks stand still
// only for a pause in which it would have counted as dead, or on a starved machine they would hardly run.
func (c *Conductor) wake(now time.Time) {
	if now.Sub(c.tickedAt) > commit.QuietAfter || (now.Sub(c.heardAt) > commit.QuietAfter && len(c.volunteers) > 0) {
		for _, v := range c.volunteers {
			if v.silence(c.tickedAt) == nil {
				v.ExcusedAt = now
			}
		}
		isAbsence := now.Sub(c.tickedAt) > commit.SilentAfter
		for _, s := range c.stages {
			if isAbsence {
				s.round.Pause(c.tickedAt, now)
			}
			s.reprieve(now)
		}
	}
	if paused := now.Sub(c.tickedAt); paused > commit.QuietAfter {
		c.log.Warn("this coordinator was held up, so outcomes may come late: if it was not paused, its machine is short of processor time", "for", paused)
		c.bornAt = c.bornAt.Add(paused)
	}
	c.tickedAt = now
}

// Stored says that the ledger holds the receipts. Only now are their steps decided. Send its orders, and then call Resume.
func (c *Conductor) Stored(now time.Time, receipts ...*pb.Receipt) {
	c.wake(now)
	for _, receipt := range receipts {
		for _, seat := range c.stages[receipt.Stage].seats {
			seat.learnFrom(receipt)
			seat.stage.noteGain(seat) // by what it lacked in this step, so before the registrar counts the new result
		}
	}
	c.registrar.Decided(now, receipts...)
	for _, receipt := range receipts {
		c.stages[receipt.Stage].close(now, receipt)
	}
	c.noteSuspensions()
	c.rehome()
}

// Resume plans the steps that Stored has opened. That takes long, and no receipt should wait for it.
func (c *Conductor) Resume(now time.Time) {
	stages := those(c.stages, func(s *stage) bool { return s.mayWait && s.schedule == nil })
	c.takeTurns(now, stages)
	c.invite(now, stages)
	c.inStages(stages, func(s *stage) { s.tick(now) })
}

// close tells the stage's peers of its receipt, and opens the next step.
func (s *stage) close(now time.Time, receipt *pb.Receipt) {
	assert.That(receipt.Step >= s.step, "no step is decided twice")
	s.takeNames(receipt)
	for _, seat := range s.seats {
		if seat.isHome() {
			s.order(seat.volunteer, now, &pb.Order{Receipt: s.receiptFor(seat, receipt)})
		}
	}
	s.court.EndStep(s.step, receipt.Aborted == "", idsOf(s.peers, func(seat *seat) bool { return seat.disputed > 0 }))
	const startsKept = 4
	s.noteHaste(now, receipt)
	s.last, s.lastSeatOf, s.recentStarts[s.step] = receipt, s.seatOf, s.round.StartedAt()
	delete(s.recentStarts, s.step-startsKept)
	s.open(now)
	s.mayWait = true
}

// takeNames names the seats that have yet to be heard as a receipt's drops do, which is by the roster.
func (s *stage) takeNames(receipt *pb.Receipt) {
	for _, drop := range receipt.GetDropped() {
		if seat := s.seatOf[drop.Id]; seat != nil {
			seat.name = cmp.Or(seat.name, drop.Name)
		}
	}
}

// rehome gives each volunteer the seat whose orders it gets. A peer that a new plan moves has two for a
// while, and finishes its last step under the old plan first, unless that is far off.
func (c *Conductor) rehome() {
	for _, v := range c.volunteers {
		v.seat, v.seatedIn, v.visits = nil, nil, nil
	}
	for _, s := range c.stages {
		s.entangled = len(s.guests()) > 0
		for _, guest := range s.guests() {
			guest.visits = append(guest.visits, guest)
		}
		for _, seat := range s.seats {
			if other := seat.seatedIn; other != nil {
				s.entangled, other.entangled = true, true
			}
			seat.seatedIn = s
			if v := seat.volunteer; !seat.hasMovedOn() && (v.seat == nil || s.step < v.seat.stage.step) {
				v.seat = seat
			}
		}
	}
	for _, s := range c.stages {
		s.callLaggards()
	}
}

// Connected counts the peers that have reported lately.
func (c *Conductor) Connected(now time.Time) int {
	return len(those(c.everybody(), func(v *volunteer) bool { return v.hello != nil && now.Sub(v.ReportedAt) < commit.SilentAfter }))
}
