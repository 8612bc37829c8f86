package core

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A peer reports at these beats, and at once when there is news.
const (
	BusyBeat = 250 * time.Millisecond
	IdleBeat = 500 * time.Millisecond
)

// A reporter numbers the reports, and times the beat.
type reporter struct {
	number uint64
	beatAt time.Time
}

// IsBusy reports whether a round or microbatches are under way.
func (c *Core) IsBusy() bool {
	s := c.Member.Schedule()
	return c.Member.IsBusy() || c.Station.IsBusy() || (s != nil && c.Member.HandedIn(s.Step) != 0)
}

// UntilBeat is how long the next Report may wait, if there is no news. It is 0 once the beat is due.
func (c *Core) UntilBeat(now time.Time) time.Duration {
	every := IdleBeat
	if c.IsBusy() && !c.pace.GetCrowded() && !c.Sender.Uplink.IsCruising() {
		every = BusyBeat
	}
	return max(0, every-now.Sub(c.beatAt))
}

// Report is the peer's clock, and returns what to tell the leader. A report on the beat has the traffic since the last.
// A stranded peer has nothing to say, and returns nil.
func (c *Core) Report(now time.Time) *pb.Report {
	if c.stranded {
		return nil
	}
	isBeat := c.UntilBeat(now) == 0
	report := c.account(now)
	c.host.Describe(now, report)
	if isBeat {
		report.Traffic = c.beat(now, report)
	}
	report.Work = c.Station.Report(now)
	return report
}

// account is all of a report but for the traffic and the microbatches.
func (c *Core) account(now time.Time) *pb.Report {
	c.number++
	report := &pb.Report{Life: c.config.Life, Number: c.number, Address: c.Address, Host: c.config.Computer, Seen: c.Seen.Latest(), SeenPlan: c.Seen.Plan()}
	report.Refusal = c.State.whyOut()
	report.Leaving = c.IsLeaving() || report.Refusal != ""
	c.Member.Report(now, report)
	if c.archive != nil {
		report.Archive = c.archive.Report(now)
	} else {
		report.Standing = c.State.Standing(now)
	}
	c.admitUnread(report)
	if c.introduce || c.Epoch() == 0 {
		report.Hello = pb.ShallowCopy(c.config.Hello)
		report.Hello.Estimate = c.pace.GetEstimate()
		if s := c.Member.Schedule(); s != nil {
			report.Hello.Schedule = s.Schedule
		}
	}
	return report
}

// admitUnread has a report say that the disk may have more, lest steps be given up on this peer's word.
func (c *Core) admitUnread(report *pb.Report) {
	unread := !c.State.IsChecked || c.State.Doubted > 0 || c.Member.HasSpoilt() || c.host.HasUnread()
	for _, standing := range append([]*pb.Standing{report.Standing}, report.Archive.GetStages()...) {
		if standing != nil {
			standing.Unread, standing.DiskLimitBytes = unread, c.config.DiskLimitBytes
		}
	}
}

// beat lets time pass for the member, and steers the uplink by the traffic, which it returns.
func (c *Core) beat(now time.Time, report *pb.Report) *pb.Traffic {
	c.Member.Tick(now)
	var archives []uint64
	if c.Address == "" { // or no archive could copy a stage that is wholly behind NAT
		archives = c.State.Archives()
	}
	c.Connect(now, archives)
	interval := min(now.Sub(c.beatAt), time.Hour)
	c.beatAt = now
	traffic, seen := c.links.Meter(now, interval, report)
	traffic.IntervalUs = uint32(interval.Microseconds())
	c.Sender.Observe(now, traffic, seen)
	c.Station.Measure(c.Sender.Access(c.pace.GetEstimate()))
	c.log.Debug("steered", "uplink", &c.Sender.Uplink)
	c.host.Wake(PumpDue)
	return traffic
}
