package conductor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/coordinator/churn"
	"github.com/commonweal/swarmweave/internal/coordinator/probation"
	"github.com/commonweal/swarmweave/internal/coordinator/pursuit"
	"github.com/commonweal/swarmweave/internal/coordinator/rest"
	"github.com/commonweal/swarmweave/internal/coordinator/routes"
	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
)

const (
	heartbeatEvery = 500 * time.Millisecond
	forgetAfter    = survey.SeatKeptFor
)

// A volunteer is what the conductor knows of one peer, across steps and plans.
type volunteer struct {
	id     uint64
	name   string
	person uint64     // whose voice it shares, or 0
	hello  *pb.Hello  // nil until it has introduced itself in this life
	last   *pb.Report // nil until it has reported
	seat   *seat      // nil until a plan in force places it
	visits []*seat    // its places as a guest
	// lastWords has the life and number of the last report of each of its latest lives before this one. One that comes late is no new restart.
	lastWords []*pb.Report
	// seatedIn is one of the stages in which it has a seat, even one that it has left behind.
	seatedIn *stage

	commit.Detector
	conduct    probation.Conduct
	form       crew.Form
	work       *pb.WorkOrder // see work.go
	repose     rest.Repose
	life       churn.Life
	backAt     time.Time // when its last quiet spell ended
	behindAt   time.Time // since when it has reported one and the same old schedule; zero if it does not
	leftAt     time.Time
	orderedAt  time.Time
	remindedAt time.Time // other orders, however many, bring it no pace and no schedule

	detour     routes.Detour
	directions routes.Directions
	measured   bool
	probes     pacer.Probes
	traffic    *pb.Traffic // its latest
	trafficAt  time.Time
	site       int
	roundTrip  map[uint64]time.Duration
	landmarks  map[string]uint32
	pursuit    pursuit.Pursuit
	sitsOut    sittingOut

	overdue        bool          // it was dropped as slow, and has not finished a step since
	handedInFor    uint64        // the last step that had its hand-in
	missedStep     uint64        // the last for which it handed in too late
	lateIn         uint64        // the step during which it did
	liftedIn       uint64        // the last step in which its hold was lifted
	lateBy         time.Duration // its last hand-in, after the stage's first
	wasAwayFor     time.Duration // the length of its last quiet spell
	patient        bool          // it is one of many that the conductor has lost
	returning      bool          // it was away when the last result was committed
	pull           float64       // the weight of its last hand-in times its norm
	hardness       hardness      // of its parts
	weightless     bool          // its last weight was 0
	absent         bool          // it let a deadline pass, and has not handed in on time since
	disputed       int           // how often it has disputed results, since a step last committed without that
	slowToSync     bool          // its disk has held a round up, and has kept no result since
	onNoticeUntil  uint64        // a step: see blameLastKeeper
	suspended      string        // why, while it is
	revoked        bool
	wasLeftBehind  bool // see Config
	sharesComputer bool // with another seat of its stage
	quarantined    bool // its link cannot meet the deadline
}

func (c *commons) volunteer(now time.Time, id uint64) *volunteer {
	v := c.volunteers[id]
	if v == nil {
		// After a takeover, peers need a moment to find the new conductor.
		v = &volunteer{id: id, revoked: c.revoked[id], suspended: c.suspensions[id], conduct: c.conducts[id], site: -1, life: churn.Begin(now), roundTrip: map[uint64]time.Duration{}}
		v.ExcusedAt, v.ReportedAt = now.Add(commit.QuietAfter), now
		c.volunteers[id] = v
	}
	return v
}

// everybody lists the volunteers, in no order.
func (c *commons) everybody() []*volunteer { return slices.Collect(maps.Values(c.volunteers)) }

// inOrder sorts volunteers by ID, so that the same events send the same orders.
func inOrder(list []*volunteer) []*volunteer {
	slices.SortFunc(list, func(a, b *volunteer) int { return cmp.Compare(a.id, b.id) })
	return list
}

func (v *volunteer) hasStanding() bool { return v.last.GetStanding() != nil }

// hear takes a report, unless a later one has overtaken it.
func (v *volunteer) hear(now time.Time, report *pb.Report) bool {
	overtakes := func(heard *pb.Report) bool {
		return heard != nil && heard.Life == report.Life && heard.Number >= report.Number
	}
	if overtakes(v.last) || slices.ContainsFunc(v.lastWords, overtakes) {
		return false
	}
	if v.last.GetLife() != report.Life {
		const livesKept = 8
		v.hello = nil
		if v.last != nil {
			v.lastWords = append(v.lastWords[max(0, len(v.lastWords)+1-livesKept):], &pb.Report{Life: v.last.Life, Number: v.last.Number})
		}
	}
	if v.hello == nil && report.Hello != nil {
		v.hello = report.Hello
	}
	if now.Sub(v.ReportedAt) > commit.QuietAfter {
		v.backAt, v.wasAwayFor = now, v.Unreported(now)
	}
	hasNewSchedule := report.Epoch != v.last.GetEpoch() || report.Serial != v.last.GetSerial()
	if v.hello == nil || v.seat == nil || hasNewSchedule {
		v.behindAt = time.Time{}
	}
	if report.Leaving && !v.last.GetLeaving() {
		v.leftAt = now
	}
	v.OverheardAt = latest(v.OverheardAt, now)
	v.last, v.ReportedAt = report, now
	if len(report.LandmarksUs) > 0 {
		v.landmarks = report.LandmarksUs
	}
	if t := report.Traffic; t != nil {
		v.traffic, v.trafficAt = t, now
	}
	return true
}

func (v *volunteer) address() string {
	if v.detour.Open {
		return cmp.Or(v.last.GetAddress(), v.last.GetDetour())
	}
	return v.last.GetAddress()
}

// aggregates reports whether the peer can own slices at all.
func (v *volunteer) aggregates() bool {
	return v.hello != nil && v.address() != "" && v.isWilling()
}

func (v *volunteer) isWilling() bool { return v.hello.Declared == nil || *v.hello.Declared > 0 }

// onlyAggregates is the role of a server that lends its link. A trainer that uses it all the same ends that.
func (v *volunteer) onlyAggregates() bool { return v.hello.GetNoTrainer() && !v.last.GetHasTrainer() }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// silence says why the peer counts as gone, or is nil.
func (v *volunteer) silence(now time.Time) *pb.Drop {
	switch {
	case v.revoked:
		return v.dropped(pb.Drop_REASON_REVOKED, "the organiser revoked it")
	case v.suspended != "":
		return v.dropped(pb.Drop_REASON_SUSPENDED, "%s", v.suspended)
	case v.last.GetRefusal() != "":
		return v.dropped(pb.Drop_REASON_WRONG_RECIPE, "%.400s", v.last.Refusal)
	case v.last.GetLeaving():
		return v.dropped(pb.Drop_REASON_LEFT, "it left")
	case v.IsSilent(now):
		return v.dropped(pb.Drop_REASON_SILENT, "nobody heard from it for %v", commit.SilentAfter)
	case v.IsMute(now) && !v.patient:
		return v.dropped(pb.Drop_REASON_SILENT, "no coordinator heard from it for %v: check its route to them", commit.MuteAfter)
	}
	return nil
}

// isPresent reports whether the peer has introduced itself, and does not count as gone.
func (v *volunteer) isPresent(now time.Time) bool { return v.hello != nil && v.silence(now) == nil }

func (v *volunteer) isInRound() bool { return v.seat != nil && v.seat.isMember() }

// lastThereAt is when a peer that is absent became so. One that has left, or hears no orders, may go on reporting.
func (v *volunteer) lastThereAt() time.Time {
	if v.last.GetLeaving() {
		return v.leftAt
	}
	return cmp.Or(v.behindAt, v.ReportedAt)
}

func (v *volunteer) dropped(reason pb.Drop_Reason, format string, args ...any) *pb.Drop {
	return &pb.Drop{Id: v.id, Name: v.name, Reason: reason, Detail: fmt.Sprintf(format, args...)}
}

// reminder is the order that repeats whatever the peer's reports show it to lack.
func (v *volunteer) reminder(now time.Time) *pb.Order {
	v.remindedAt = now
	if v.seat == nil || v.hello == nil {
		return &pb.Order{}
	}
	return v.seat.order(now)
}
