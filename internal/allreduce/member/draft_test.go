package member_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// retry begins an attempt in which the first seat sends more coarsely.
func (s *garbledStage) retry() *garbledStage {
	s.schedule.Attempt++
	s.recode(allreduce.Uniform(quantize.Rate(4)), allreduce.Uniform(quantize.MaxRate), allreduce.Uniform(quantize.MaxRate), allreduce.Uniform(quantize.MaxRate))
	for _, m := range s.members {
		s.follow(m, proto.CloneOf(s.schedule))
	}
	return s
}

func TestASecondResultTravelsAsCorrectionsAndWholeIfTheyDoNotFit(t *testing.T) {
	for _, spoilt := range []bool{false, true} {
		s, frames := newQuantizedStage(t, allreduce.Uniform(quantize.MaxRate)).handIn(0, 1, 2, 3), map[wire.Kind]int{}
		s.settle(func(_, _ int, f wire.Frame) bool { return f.Chunk != 5 || f.Kind != wire.Result })
		s.retry().settle(func(_, to int, f wire.Frame) bool {
			if to == 3 { // it owns nothing
				frames[f.Kind]++
			}
			if spoilt && f.Kind == wire.Correction {
				f.Payload[0] ^= 1
			}
			return true
		})
		if whole := frames[wire.Result]; frames[wire.Correction] < 5 || (!spoilt && whole != 1) || (spoilt && whole < 6) {
			t.Errorf("spoilt %v: got these kinds of frame: %v", spoilt, frames)
		}
		s.wantSameAs(newQuantizedStage(t, allreduce.Uniform(quantize.MaxRate)).retry().handIn(0, 1, 2, 3))
	}
}
