package conductor

import (
	"math"
	"os"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A trial: each link beyond the senders' uplinks has one level, the time by which its flows are to end. A sender works
// out its flows' rates from those and from what it has left. A level stands until it is off by a twentieth.
var trialLevels = os.Getenv("TRIAL_LEVELS") != ""

type levels struct {
	endsAt           []time.Time // by link
	weighed, changed int
}

func (s *stage) setLevels(now time.Time, links links, demand []bandwidth.Flow) {
	d := bandwidth.Division{Capacities: s.allowances(now, links), Used: make([]float64, len(links.all))}
	rest := min(s.restTakes.Seconds(), s.deadline.Seconds()/2)
	for i := range demand {
		demand[i].Most = demand[i].Bytes / rest
	}
	rates := d.Give(demand, func(int) float64 { return 1 }, 0)
	for i := range demand {
		demand[i].Most /= 4
	}
	fastest := make([]float64, len(links.all))
	for i, more := range d.Give(demand, func(int) float64 { return eagerPart }, 0) {
		for _, link := range demand[i].Links {
			fastest[link] = max(fastest[link], (rates[i]+more)/max(1, demand[i].Bytes))
		}
	}
	if len(s.levels.endsAt) != len(fastest) {
		s.levels.endsAt = make([]time.Time, len(fastest))
	}
	for link, level := range fastest {
		if link < 2*len(s.peers) && link == forecast.Uplink(link/2) {
			continue
		}
		takes := 1 / max(level*min(1.25, d.Capacities[link]/max(1, d.Used[link])), 1e-3)
		if s.levels.weighed++; !s.started() || math.Abs(s.levels.endsAt[link].Sub(now).Seconds()-takes) > takes/20 {
			s.levels.endsAt[link] = now.Add(seconds(takes))
			s.levels.changed++
		}
	}
	paced := map[ends]*pb.Pace_Flow{}
	for _, seat := range s.peers {
		for _, f := range seat.pace.Flows {
			paced[ends{seat.index, int(f.Seat)}] = f
		}
	}
	for i, f := range s.flows {
		if p := paced[f.ends]; !f.filler && f.copies == 0 && f.standsInFor == nil && s.started() {
			for _, link := range demand[i].Links[1:] {
				p.EndsInS = max(p.EndsInS, 1e-3, float32(s.levels.endsAt[link].Sub(now).Seconds()))
			}
		}
	}
	if s.started() && s.levels.weighed > 2000 {
		s.log.Info("levels", "weighed", s.levels.weighed, "changed", s.levels.changed, "step", s.step)
		s.levels.weighed, s.levels.changed = 0, 0
	}
}
