package pacing

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Level is a trial. It gives each flow that has a level its rate from what it has left now.
func (s *Sender) Level(now, pacedAt time.Time, schedule *allreduce.Schedule, pace *pb.Pace, progress *pb.Progress) {
	left, sum := map[uint32]float64{}, 1.0
	for _, f := range progress.GetFlows() {
		left[f.Seat] = float64(f.PartsUnsent+f.ResultsUnsent) * float64(schedule.Layout.Size(0))
		sum += left[f.Seat]
	}
	for i, f := range pace.GetFlows() {
		if f.EndsInS > 0 && i < len(s.planned) {
			bytes := max(left[f.Seat], float64(schedule.Layout.Size(0)))
			ceiling := bytes / max(0.25, float64(f.EndsInS)-now.Sub(pacedAt).Seconds())
			s.planned[i].Rate, s.planned[i].Ceiling = bytes/sum*min(s.Budget(), 8*sum), ceiling
		}
	}
	s.set(now)
}
