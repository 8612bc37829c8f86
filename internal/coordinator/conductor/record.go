package conductor

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/vector"
)

// What must outlive a leader goes to the ledger while the bytes move: each round's clock, its votes, and its membership
// once that is fixed or a member has died. So do the archives that count. All stages
// share one write, and only one is under way. takeover.go reads it.

// A record has at most this many memberships. Other stages take their turn in the next.
const mostMemberships = 32

type recorder struct {
	records          uint64 // so far
	recordedAt       time.Time
	recordedArchives []uint64
	recording        bool // the last is not yet stored
}

// recorded is what has been sent to the ledger of a round's membership.
type recorded struct {
	fixedIn uint64 // the serial of the schedule, if the membership is fixed
	gone    int    // how many members cannot say again what they handed in
	camps   int
	votes   int // up to recordedVotes
}

// The first votes of a step are news each. Later ones are when they form a camp, or else go with other news.
const recordedVotes = 3

// Only the largest camps are recorded, so that a stage in which all differ still fits a write.
const recordedCamps = 16

func (c *Conductor) recordRounds(now time.Time) {
	hasNewCamp := func(s *stage) bool {
		return s.toRecord().camps > s.recorded.camps || s.awaitsRecord()
	}
	if c.recording || (now.Sub(c.recordedAt) < commit.RecordEvery && !slices.ContainsFunc(c.stages, hasNewCamp)) {
		return
	}
	record := &pb.RoundRecord{Number: c.records + 1, Archives: c.archives.Counted()}
	for i := range c.stages {
		s := c.stages[(i+int(c.records)*mostMemberships)%len(c.stages)]
		if s.round.IsTimed() || s.calledOffMs != nil {
			record.Clocks = append(record.Clocks, s.clock(now))
		}
		if news := s.toRecord(); (news != s.recorded || s.awaitsRecord()) && len(record.Memberships) < mostMemberships {
			s.recorded, record.Memberships = news, append(record.Memberships, s.membership())
		}
	}
	if len(record.Clocks)+len(record.Memberships) > 0 || !slices.Equal(record.Archives, c.recordedArchives) {
		c.recorder, c.shared.out.Record = recorder{records: record.Number, recordedAt: now, recordedArchives: record.Archives, recording: true}, record
	}
}

// Recorded says that the ledger holds a record. Only now are its rounds closed.
func (c *Conductor) Recorded(now time.Time, record *pb.RoundRecord) {
	c.recording = false
	for _, m := range record.Memberships {
		s := c.stages[m.Schedule.Stage]
		s.tellCrews(m, (*crew.Crew).NoteStored)
		if m.Closed && s.isOwn(m.Schedule) && !s.round.IsClosed() {
			s.round.Recorded(m.Schedule.Attempt)
			if s.round.IsClosed() {
				s.log.Debug("closed", "stage", s.index, "step", s.step, "after", s.elapsed(now))
			}
		}
	}
}

// Merge is what a ledger holds after a write, for those that stand in for one.
func Merge(held, written *pb.RoundRecord) *pb.RoundRecord {
	replaced := func(old *pb.Membership) bool {
		return slices.ContainsFunc(written.Memberships, func(m *pb.Membership) bool { return m.Schedule.Stage == old.Schedule.Stage })
	}
	kept := slices.DeleteFunc(slices.Clone(held.GetMemberships()), replaced)
	return proto.CloneOf(&pb.RoundRecord{Clocks: written.Clocks, Archives: written.Archives, Memberships: append(kept, written.Memberships...)})
}

func (s *stage) clock(now time.Time) *pb.Clock {
	clock := s.round.Clock(now)
	if s.isDecided() {
		clock.Elapsed = s.took // its receipt may wait for other stages', and a successor must have the time to decide again
	}
	message := &pb.Clock{Stage: uint32(s.index), Step: s.step, Plan: s.plan.Version, ElapsedMs: uint32(clock.Elapsed.Milliseconds())}
	message.CalledOffMs, message.Stands, message.Repaired = s.calledOffMs, !s.round.IsTimed(), uint32(s.repaired)
	if slices.Max(clock.Granted) > 0 {
		for _, granted := range clock.Granted {
			message.GrantedMs = append(message.GrantedMs, uint32(granted.Milliseconds()))
		}
	}
	return message
}

// isUnderWay reports whether the round has a membership worth recording.
func (s *stage) isUnderWay() bool { return s.started() && s.schedule != nil }

func (s *stage) toRecord() (news recorded) {
	if s.isStale() {
		return s.recorded
	}
	s.countVotes()
	news.camps, news.votes = len(s.tally.Camps), min(len(s.tally.Voters()), recordedVotes)
	if !s.isUnderWay() {
		return news
	}
	if s.round.IsFixed() {
		news.fixedIn = s.schedule.Serial
	}
	news.gone = s.count(func(seat *seat) bool { return seat.gone != nil && seat.Known() })
	return news
}

func (s *stage) membership() *pb.Membership {
	camps := each(s.tally.Camps[:min(len(s.tally.Camps), recordedCamps)], s.withHosts) // one sketch for each, so that a record does not grow by one for each vote
	if !s.isUnderWay() {
		schedule := &pb.Schedule{Plan: s.plan.GetVersion(), Stage: uint32(s.index), Step: s.step}
		return &pb.Membership{Schedule: schedule, Camps: camps, Passages: each(s.crews(), (*crew.Crew).ToRecord)}
	}
	schedule := s.schedule
	m := &pb.Membership{Closed: s.round.IsFixed(), Camps: camps, Passages: each(s.crews(), (*crew.Crew).ToRecord), Schedule: &pb.Schedule{
		Epoch: schedule.Epoch, Serial: schedule.Serial, Plan: schedule.Plan, Stage: schedule.Stage, Step: schedule.Step, Attempt: schedule.Attempt,
		Values: schedule.Values, ResultBits: schedule.ResultBits, Exact: schedule.Exact, Slices: schedule.Slices, Mirrors: schedule.Mirrors, Seats: each(s.peers, (*seat).message),
	}}
	var bound vector.Set
	for _, seat := range s.seats {
		if seat.sketch() != nil {
			bound.Add(seat.index)
		}
	}
	m.SketchedSeats = bound.Append(nil)
	return m
}
