package conductor

import (
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	heartbeatEvery = 500 * time.Millisecond
	// After this a peer loses its place in the plan.
	forgetAfter = 30 * time.Second

	// What a link is taken to carry until anything is known: 8 Mbit/s.
	firstGuess = 1e6
)

// A volunteer is what the conductor knows of one peer, across steps and plans.
type volunteer struct {
	id    uint64
	name  string
	hello *pb.Hello  // nil until it has introduced itself in this life
	last  *pb.Report // nil until it has reported
	seat  *seat      // nil until a plan in force places it
	// lastWords has the last report of each of its latest lives before this one. One that comes late is no new restart.
	lastWords []*pb.Report
	// seatedIn is one of the stages in which it has a seat, even one that it has left behind.
	seatedIn *stage

	commit.Detector
	health    health
	backAt    time.Time // when its last quiet spell ended
	wokeAt    time.Time // when the last one ended in which no peer heard it either
	behindAt  time.Time // since when it has reported one and the same old schedule; zero if it does not
	orderedAt time.Time

	up, down  *bandwidth.Gauge
	measured  bool
	askedAt   time.Time    // when a probe was last asked for
	probes    [2]probe     // by way: the link's last
	jammedAt  [2]time.Time // by way: when many flows were last held up in the link
	traffic   *pb.Traffic  // its latest
	trafficAt time.Time
	unseen    pb.Traffic // the totals that the gauges have not seen yet
	site      int
	roundTrip map[uint64]time.Duration
	landmarks map[string]uint32
	pursuit   pursuit

	surveyedLandmarks int // how many landmarks its site was inferred from

	overdue     bool          // it was dropped as slow, and has not finished a step since
	missedStep  uint64        // the last for which it handed in too late
	lateBy      time.Duration // its last hand-in, after the stage's first
	wasAwayFor  time.Duration // the length of its last quiet spell
	patient     bool          // it is one of many that the conductor has lost
	returning   bool          // it was away when the last result was committed
	weightless  bool          // its last weight was 0
	absent      bool          // it let a deadline pass, and has not handed in on time since
	revoked     bool
	quarantined bool // its link cannot meet the deadline
}

func (c *Conductor) volunteer(now time.Time, id uint64) *volunteer {
	v := c.volunteers[id]
	if v == nil {
		// After a takeover, peers need a moment to find the new conductor.
		v = &volunteer{id: id, revoked: c.revoked[id], site: -1, roundTrip: map[uint64]time.Duration{}}
		v.ExcusedAt, v.ReportedAt = now.Add(commit.QuietAfter), now
		v.up, v.down = bandwidth.Guess(firstGuess, 0), bandwidth.Guess(firstGuess, 0)
		c.volunteers[id] = v
	}
	return v
}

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
		v.hello, v.lastWords = nil, append(v.lastWords[max(0, len(v.lastWords)+1-livesKept):], v.last)
	}
	if v.hello == nil && report.Hello != nil {
		v.introduce(report.Hello)
	}
	if now.Sub(v.ReportedAt) > commit.QuietAfter {
		v.backAt, v.wasAwayFor = now, v.Unreported(now)
	}
	if v.hello == nil || v.seat == nil || report.Epoch != v.last.GetEpoch() || report.Serial != v.last.GetSerial() {
		v.behindAt = time.Time{}
	}
	if v.traffic != nil && (report.Plan != v.last.Plan || report.Stage != v.last.Stage) {
		v.traffic.Neighbours = nil // they are named by their seats in another plan
	}
	v.overhear(now)
	v.last, v.ReportedAt = report, now
	if len(report.LandmarksUs) > 0 {
		v.landmarks = report.LandmarksUs
	}
	if t := report.Traffic; t != nil {
		v.traffic, v.trafficAt = t, now
		v.unseen.IntervalUs += t.IntervalUs
		v.unseen.DeliveredBytes += t.DeliveredBytes
		v.unseen.ReceivedBytes += t.ReceivedBytes
	}
	return true
}

// overhear notes that somebody had bytes from the peer at that time.
func (v *volunteer) overhear(at time.Time) {
	if at.Sub(v.OverheardAt) > commit.QuietAfter {
		v.wokeAt = at
	}
	v.OverheardAt = latest(v.OverheardAt, at)
}

func (v *volunteer) introduce(hello *pb.Hello) {
	v.hello = hello
	upLimit, downLimit := float64(hello.UpLimit), float64(hello.DownLimit)
	switch e, declared := hello.Estimate, float64(hello.GetDeclared()); {
	case e.GetMeasured():
		v.up, v.down = recall(float64(e.Up), float64(e.ProvenUp), upLimit, e.UpFilled), recall(float64(e.Down), float64(e.ProvenDown), downLimit, e.DownFilled)
		v.measured = true
	case v.measured:
		v.up, v.down = recall(v.up.Rate(), v.up.Proven(), upLimit, v.up.Found()), recall(v.down.Rate(), v.down.Proven(), downLimit, v.down.Found())
	default:
		v.up, v.down = bandwidth.Guess(max(declared, firstGuess), upLimit), bandwidth.Guess(max(declared, firstGuess), downLimit)
	}
}

// recall restores a gauge. The little that a link was asked to carry is no reason to think less of it than of an unknown one.
func recall(rate, proven, limit float64, filled bool) *bandwidth.Gauge {
	if guess := min(rate, firstGuess); !filled && proven < guess/2 {
		return bandwidth.Guess(guess, limit)
	}
	return bandwidth.Recall(rate, proven, limit, filled)
}

func (v *volunteer) address() string { return v.last.GetAddress() }

// isUnproven reports whether the peer's link may well be much faster than is believed.
func (v *volunteer) isUnproven() bool { return !v.measured || v.up.IsFallen() || v.down.IsFallen() }

// aggregates reports whether the peer can own slices at all.
func (v *volunteer) aggregates() bool {
	return v.hello != nil && v.address() != "" && (v.hello.Declared == nil || *v.hello.Declared > 0)
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// silence says why the peer counts as gone, or is nil.
func (v *volunteer) silence(now time.Time) *pb.Drop {
	switch {
	case v.revoked:
		return v.dropped(pb.Drop_REASON_REVOKED, "the organiser revoked it")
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

func (v *volunteer) dropped(reason pb.Drop_Reason, format string, args ...any) *pb.Drop {
	return &pb.Drop{Id: v.id, Name: v.name, Reason: reason, Detail: fmt.Sprintf(format, args...)}
}

// reminder is the order that repeats whatever the peer's reports show it to lack.
func (v *volunteer) reminder(now time.Time) *pb.Order {
	if v.seat == nil || v.hello == nil {
		return &pb.Order{}
	}
	return v.seat.order(now)
}

// isWaking reports whether the peer is just back from a hiccup, so that its flows lag by the hiccup's length.
func (v *volunteer) isWaking(now time.Time) bool { return now.Sub(v.wokeAt) < commit.QuietAfter }

// isShaken reports whether the peer has lately had trouble that would explain any of its flows'.
func (v *volunteer) isShaken(now time.Time) bool {
	return v.IsQuiet(now) || now.Sub(latest(v.backAt, v.up.FellAt(), v.down.FellAt())) < commit.SilentAfter
}
