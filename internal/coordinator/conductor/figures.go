package conductor

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// noteFigures adds to a commit what only the run's chronicle needs. They are medians, so no one member sets them.
func (s *stage) noteFigures(now time.Time, receipt *pb.Receipt) {
	receipt.AtMs, receipt.ResultNorm = now.UnixMilli(), float32(min(s.measuredNorm(), math.MaxFloat32))
	var rates, weightsLeft voice.Words
	for _, seat := range s.seats {
		course := seat.handIn().GetCourse()
		if course == nil || !seat.isMember() || seat.Weight() == 0 {
			continue
		}
		if rate := course.LearningRate; rate != nil {
			rates.Add(seat.person, float64(*rate))
		}
		if left := course.WeightLeft; left != nil {
			weightsLeft.Add(seat.person, *left)
		}
	}
	if rates.Voices()+weightsLeft.Voices() > 0 {
		receipt.Course = &pb.Course{}
	}
	if rates.Voices() > 0 {
		receipt.Course.LearningRate = new(float32(rates.Upper()))
	}
	if weightsLeft.Voices() > 0 {
		receipt.Course.WeightLeft = new(weightsLeft.Upper())
	}
}
