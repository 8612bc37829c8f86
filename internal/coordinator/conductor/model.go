package conductor

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Policy reads what the estimator believes of the links here, and never changes it. It may only ask for a probe.

func (s *stage) up(seat *seat) bandwidth.Link   { return s.estimator.Up(seat.id) }
func (s *stage) down(seat *seat) bandwidth.Link { return s.estimator.Down(seat.id) }

// paths lists the paths from a peer that have a limit of their own, by the ID at their other end.
func (s *stage) paths(seat *seat) iter.Seq2[uint64, bandwidth.Link] {
	return s.estimator.Paths(seat.id)
}

// estimate lets the estimator weigh the reports, as often as they come.
func (c *Conductor) estimate(now time.Time) {
	if now.Sub(c.estimatedAt) >= c.beat().report-TickEvery/2 {
		c.estimatedAt = now
		c.estimator.Tick(now)
		if c.log.Enabled(context.Background(), slog.LevelDebug) {
			c.logEstimates()
		}
	}
}

func (c *Conductor) logEstimates() {
	for _, id := range slices.Sorted(maps.Keys(c.volunteers)) {
		if v := c.volunteers[id]; v.traffic.GetDeliveredBytes()+v.traffic.GetReceivedBytes() > 0 {
			var paths []any
			for to, path := range c.estimator.Paths(id) {
				if other := c.volunteers[to]; other != nil {
					paths = append(paths, other.name, path)
				}
			}
			up, down, _ := c.estimator.Shared(id)
			c.log.Debug("estimated", "peer", v.name, "up", c.estimator.Up(id), "down", c.estimator.Down(id), "site_up", up, "site_down", down, slog.Group("to", paths...))
		}
	}
}

// noteTraffic passes on what a peer has seen of its neighbours.
func (c *Conductor) noteTraffic(now time.Time, v *volunteer, traffic *pb.Traffic) {
	c.estimator.Hear(now, v.id, traffic)
	v.pursuit.Receive(traffic)
	for _, n := range traffic.GetNeighbours() {
		if n.GetReceivedBytes() == 0 && n.GetRoundTripUs() == 0 {
			continue
		}
		other := c.volunteers[n.Id]
		if other != nil && n.ReceivedBytes > 0 {
			other.OverheardAt = latest(other.OverheardAt, now.Add(-paceEvery))
		}
		if other != nil && other != v && n.RoundTripUs > 0 {
			v.roundTrip[n.Id] = time.Duration(n.RoundTripUs) * time.Microsecond
		}
	}
}

// recall takes what an earlier conductor knew of a peer's links.
func (c *Conductor) recall(now time.Time, v *volunteer) {
	if e := v.hello.Estimate; e != nil && e.Site != nil && v.site < 0 {
		c.place(v, int(*e.Site))
	}
	v.measured = v.measured || v.hello.Estimate.GetMeasured()
	c.estimator.Introduce(now, v.id, v.hello)
}

// remember returns what a peer is to keep for the next.
func (c *commons) remember(v *volunteer) *pb.Estimate {
	e := c.estimator.Remember(v.id)
	e.Measured = v.measured
	if v.site >= 0 {
		e.Site = new(uint32(v.site))
	}
	return e
}

func (c *Conductor) place(v *volunteer, site int) {
	v.site = site
	c.estimator.Place(v.id, site)
}
