package core

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

const whyIdled = "this peer rests, as steps are faster without its link, or that has yet to be measured. " +
	"It is put to work as soon as that pays, or its stage needs it. `swarmweave doctor` says what link would do"

// orders are what the coordinators have last said.
type orders struct {
	rank      pb.Rank
	introduce bool
	pace      *pb.Pace
	pacedAt   time.Time
	waiting   *pb.Position // the stage that the peer will have, while it has no seat
	rest      *pb.Rest     // nil unless the plan idles the peer
	whyUnfit  string       // empty unless it lacks a stage's memory
	suspended string       // why, while it is
	stranded  bool         // the ledger has lost a step that it has seen
	controls  *pb.Controls

	voidEpoch uint64            // its schedules are for a recipe that has been replaced
	flushedIn map[uint64]uint64 // by neighbour: the last step
}

// Epoch is that of the leader whom the peer obeys, or 0 until it has heard one.
func (c *Core) Epoch() uint64 { return c.rank.Epoch }

// Pace is the last that the peer has heeded, or nil.
func (c *Core) Pace() *pb.Pace { return c.pace }

// Rests reports whether the plan idles the peer.
func (c *Core) Rests() bool { return c.rest != nil }

// Obey takes an order, and reports whether it counts. That of no leader does not, nor one that a later has overtaken.
func (c *Core) Obey(now time.Time, order *pb.Order) bool {
	rank := c.rank
	isLatest := rank.Admit(order)
	if order.Epoch == 0 || !isLatest || order.HistoryLost || c.stranded {
		return false
	}
	c.host.Obeying(order)
	if order.Introduce != c.introduce || order.Epoch != c.rank.Epoch {
		c.host.Wake(ReportDue)
	}
	c.rank, c.introduce, c.waiting = rank, order.Introduce, order.Waiting
	c.heedAdvice(order)
	if !order.Introduce { // a greeting says nothing of these
		c.noteSuspension(order.Suspended)
		c.noteRest(now, order.Rest)
		c.noteMemory(order.NeededMemoryBytes)
	}
	if order.Receipt != nil {
		c.Decide(order.Receipt)
	}
	hasNewSchedule := c.follow(now, order.Schedule)
	hasNewPace := c.heedPace(now, order)
	hasNewDuties := c.serve(now, order)
	if hasNewPace || len(order.Duties) > 0 {
		c.followPaces(now)
	}
	hasNewWork := c.steer(now, order)
	if hasNewSchedule || hasNewDuties || hasNewWork {
		c.links.Connect(now, nil)
	}
	c.Settle(now)
	return true
}

// heedAdvice takes what an order says of states. It must come before the order's schedule is followed.
func (c *Core) heedAdvice(order *pb.Order) {
	if c.archive != nil {
		c.archive.heed(order)
	} else {
		c.Seen.NotePlan(order.Testimony)
	}
	c.unadvised = c.unadvised && order.Stay == nil
	if hasAdvice := c.State.Heed(order); !hasAdvice {
		return
	}
	c.Member.KeepRestored(false) // the advice says what is safe
	c.links.Locate(c.State.Shelf.Holders())
	for _, archive := range order.Advice.Archives {
		c.links.Locate([]*pb.Source_Holder{{Id: archive.Holder.GetId(), Address: archive.Holder.GetAddress()}})
	}
	c.host.Wake(CallsDue)
}

func (c *Core) noteSuspension(why string) {
	if why == c.suspended {
		return
	}
	c.suspended = why
	if why == "" {
		c.log.Info("the organiser has let this peer back in")
	} else {
		c.log.Warn("this peer is out of the run: " + why)
	}
	c.host.Wake(CallsDue)
}

func (c *Core) noteMemory(neededBytes uint64) {
	wasFit := c.whyUnfit == ""
	c.whyUnfit = ""
	if neededBytes == 0 {
		return
	}
	c.whyUnfit = fmt.Sprintf("this peer gets no microbatches, as a stage needs %d MB of memory, and its GPU or --stage-memory-mb has less", (neededBytes+1e6-1)/1e6)
	if wasFit {
		c.log.Warn(c.whyUnfit)
	}
}

func (c *Core) noteRest(now time.Time, rest *pb.Rest) {
	if rest != nil && c.rest == nil {
		c.log.Info(whyIdled)
	} else if rest == nil && c.rest != nil {
		c.log.Info("its rest is over")
	}
	c.rest = rest
	if rest != nil {
		c.pacedAt = now // a sleeper gets few paces, but it has its place
	}
}

// Decide takes a receipt that the ledger has stored.
func (c *Core) Decide(receipt *pb.Receipt) {
	c.Witness(receipt)
	c.State.Shelf.Note(receipt)
	if c.Member.Outcome(receipt.Step) != nil {
		return
	}
	if me := c.memberOf(receipt); me != nil && vector.ValidWeight(me.Weight) {
		c.countedSteps, c.countedWeight = c.countedSteps+1, c.countedWeight+me.Weight
	}
	c.State.attendance.note(receipt)
	c.Member.Decide(receipt)
	c.host.Wake(CallsDue)
}

// Witness notes a receipt that the peer has been given, of any stage.
func (c *Core) Witness(receipt *pb.Receipt) {
	c.Seen.Note(history.MarkOf(receipt))
	c.host.Witness(receipt)
}

// memberOf is nil if the receipt does not count this peer.
func (c *Core) memberOf(receipt *pb.Receipt) *pb.Receipt_Member {
	for _, counted := range receipt.Members {
		if counted.Id == c.config.ID {
			return counted
		}
	}
	return nil
}

// follow takes an order's schedule, which may be nil, and reports whether the peer has moved on to it.
func (c *Core) follow(now time.Time, schedule *pb.Schedule) bool {
	const mostFlushed = 4096
	previous := c.Member.Schedule()
	if schedule == nil {
		return false
	}
	if isNew := c.Member.Follow(now, schedule); !isNew {
		return false
	}
	if len(c.flushedIn) > mostFlushed {
		clear(c.flushedIn)
	}
	c.host.Followed(previous)
	c.Announce()
	return true
}

// heedPace takes an order's pace if that is for the schedule which the peer follows.
func (c *Core) heedPace(now time.Time, order *pb.Order) bool {
	s, pace := c.Member.Schedule(), order.Pace
	if s == nil || pace == nil || order.Epoch != s.Epoch || pace.Serial != s.Serial {
		return false
	}
	if pace.Busy && !c.pace.GetBusy() {
		c.host.Wake(ReportDue)
	}
	c.pace, c.pacedAt = pace, now
	c.Member.Heed(now, pace)
	return true
}

// serve takes what the peer is to do for other stages and for those who fetch. It reports whether a duty has a new schedule.
func (c *Core) serve(now time.Time, order *pb.Order) bool {
	isNew := c.Member.Serve(now, order.Epoch, order.Duties)
	if isNew {
		c.host.Wake(ReportDue)
	}
	c.Member.LearnWays(order.Ways)
	c.links.Locate(order.Ways)
	c.links.CallBack(now, order.Calls)
	return isNew
}

func (c *Core) followPaces(now time.Time) {
	for s, pace := range c.Member.Paces() {
		c.flush(s, pace)
	}
	c.Sender.Follow(now, c.config.ID, c.Member.Paces())
	c.host.Wake(PumpDue)
}

// flush drops the connections that a pace says to, once in a step.
func (c *Core) flush(s *allreduce.Schedule, pace *pb.Pace) {
	for _, flow := range pace.Flows {
		if flow.Flush && int(flow.Seat) < len(s.Seats) && c.flushedIn[s.Seats[flow.Seat].Id] != s.Step {
			c.flushedIn[s.Seats[flow.Seat].Id] = s.Step
			c.links.Reset(s.Seats[flow.Seat].Id)
		}
	}
}

// steer gives the station its part of an order, after the member has had its own. It reports whether that needs other connections.
func (c *Core) steer(now time.Time, order *pb.Order) bool {
	c.Station.Measure(c.Sender.Access(c.pace.GetEstimate()))
	isNew := c.Station.Steer(now, order.Epoch, order.Work)
	if isNew {
		c.host.Wake(CallsDue)
	}
	if order.Work != nil {
		c.host.Wake(TasksDue) // a call may wait for any word of it
	}
	c.settleStation()
	return isNew
}

// HeedControls takes what a coordinator has newly told of them.
func (c *Core) HeedControls(latest *pb.Controls) {
	// If a bad edition has had all trainers refused, no plan could take it back without their peers.
	if !proto.Equal(latest.Coming, c.controls.GetComing()) {
		c.State.isRecalled = true
	}
	c.controls = latest
	c.Announce()
}

// Strand ends the peer's part in the run, as the ledger has lost a step that it has seen.
func (c *Core) Strand() {
	if !c.stranded {
		c.stranded = true
		c.log.Error(ErrStranded.Message)
		c.host.Wake(CallsDue)
	}
}

// IsStranded reports whether Strand has been called.
func (c *Core) IsStranded() bool { return c.stranded }

// VoidSchedules says that the schedule which the peer follows, and any other of that leader, is for a recipe that has been replaced.
func (c *Core) VoidSchedules() { c.voidEpoch = c.Member.Schedule().Epoch }
