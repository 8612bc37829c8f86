package pipeline_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

func (p *peer) restartTrainer() {
	if p.shift != nil {
		p.shift.Rise()
	}
	p.seated, p.sitting = false, p.sitting+1
}

// lagBy has the dealer see a peer as it was so many reports ago.
func (p *peer) lagBy(reports int) {
	var past []*pb.Shift
	p.lie = func(shift *pb.Shift) {
		past = append(past, proto.CloneOf(shift))
		proto.Reset(shift)
		proto.Merge(shift, past[max(0, len(past)-1-reports)])
	}
}

// The later stages answer before a microbatch reaches them, and the first after it has been told that it is lost.
func TestAMicrobatchThatSlipsBetweenTheAnswersToACensusIsNotDealtAgain(t *testing.T) {
	t.Parallel()
	for at := 8500 * time.Millisecond; at < 9500*time.Millisecond; at += 250 * time.Millisecond {
		s := uneven(t)
		s.repeats = true
		s.after(2*time.Second, func() { s.stages[0][3].dead = true })
		s.after(4*time.Second, func() {
			for _, p := range s.peers {
				if p.stage > 0 {
					p.lagBy(6)
				}
			}
		})
		s.after(at-time.Second, func() { s.stages[2][0].computeS *= 30 })
		s.after(at, s.stages[1][0].restartTrainer)
		s.run()
	}
}

func TestAPeerThatDiedBeforeAStepDoesNotHoldItOpen(t *testing.T) {
	t.Parallel()
	quick := func() *peer { return &peer{up: 1e6, down: 4e6, computeS: 0.01} }
	s := newSwarm(t, &pb.Pipeline{Microbatches: 8, ActivationBytes: 1000}, [][]*peer{{quick(), quick()}, {quick(), quick()}})
	s.repeats = true
	s.stages[0][1].dead, s.stages[0][1].seenAt = true, s.now.Add(-2*goneAfter)
	if tookS := s.run(); tookS > goneAfter.Seconds() {
		t.Errorf("the step took %.1f s of made-up time", tookS)
	}
}
