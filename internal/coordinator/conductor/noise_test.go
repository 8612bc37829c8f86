package conductor

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const noisyMembers = 5

func newNoisyScript(t *testing.T, change func(*Config)) *script {
	s := newScript(t, slices.Repeat([]float32{slowLink}, noisyMembers)...)
	for _, p := range s.peers {
		p.norm = 1
	}
	s.peers[0].address, s.config.Settings.Noise = "", 0.05
	change(&s.config)
	s.takeOver()
	return s
}

// coded is the progress of independent vectors of norm 1, whose parts have so many times their usual error.
func (s *script) coded(hardness float64, isKept bool) func(int) *pb.Progress {
	return func(seat int) *pb.Progress {
		p := s.holding(seat)
		p.OnDisk, p.PartError = isKept, new(hardness*s.seats[seat].Coding().Noise())
		p.Norms = &pb.Norms{ResultSquares: 1.0 / noisyMembers, PartSquares: make([]float64, noisyMembers)}
		for i, other := range s.seats {
			p.Norms.PartSquares[i] = (1 + hardness*other.Coding().Noise()) / noisyMembers
			p.Norms.ResultSquares += hardness * other.Coding().Noise() / (noisyMembers * noisyMembers)
		}
		return p
	}
}

func TestADeadMemberCountsOnlyIfItHasToldItsError(t *testing.T) {
	for _, hasTold := range []bool{true, false} {
		s := newNoisyScript(t, func(*Config) {})
		s.play(3*time.Second, func(seat int) *pb.Progress {
			p := s.coded(0.9, false)(seat)
			if seat == 0 && !hasTold {
				p.PartError = nil
			}
			return p
		})
		s.peers[0].dead = true
		s.play(5*time.Second, s.coded(0.9, false))
		s.takeOver()
		if s.play(scriptedDeadline, s.coded(0.9, true)); !s.hasMember(1) || s.hasMember(0) != hasTold {
			t.Errorf("it has told: %v, and the outcome is %v", hasTold, s.outcome)
		}
	}
}

// Both cannot be had: journal/585-a-safe-member-and-the-noise.md. The test above keeps one whose error is within the bound.
func TestASafeMemberWhoseErrorIsOverTheBoundIsDroppedAlone(t *testing.T) {
	s := newNoisyScript(t, func(*Config) {})
	s.play(3*time.Second, s.coded(40, false))
	s.peers[0].dead = true
	s.play(scriptedDeadline, s.coded(1, true))
	if r := s.outcome; r.GetAborted() != "" || s.hasMember(0) || len(r.GetMembers()) != noisyMembers-1 || len(r.Dropped) != 1 {
		t.Errorf("the outcome is %v", r)
	}
}

func TestVectorsThatAreHardToCodeAreNotTakenToBeOverTheBoundOnNorms(t *testing.T) {
	s := newNoisyScript(t, func(c *Config) { c.Settings.Bounds = &pb.Bounds{Norm: 1} })
	if s.play(scriptedDeadline, s.coded(40, true)); len(s.outcome.GetMembers()) != noisyMembers {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

// With a target, no bound on the noise limits what a member may put down to its coding.
func TestWithATargetAMembersErrorExcusesOnlyWhatHardValuesCanHave(t *testing.T) {
	for hardness, isMember := range map[float64]bool{6: true, 40: false} {
		s := newNoisyScript(t, func(c *Config) { c.Settings.Noise, c.Settings.TargetMs, c.Settings.Bounds = 0, 1, &pb.Bounds{Norm: 1} })
		s.play(scriptedDeadline, func(seat int) *pb.Progress {
			p, its := s.coded(1, true)(seat), hardness*s.seats[0].Coding().Noise()
			if p.Norms.PartSquares[0] = (1 + its) / noisyMembers; seat == 0 {
				p.PartError = &its
			}
			return p
		})
		if !s.hasMember(1) || s.hasMember(0) != isMember {
			t.Errorf("with %g times the usual error, the outcome is %v", hardness, s.outcome)
		}
	}
}

func TestARoundThatAnEarlierReleaseLeftInWholeBitsIsNotTakenUp(t *testing.T) {
	for _, inWholeBits := range []func(*pb.Schedule){
		func(m *pb.Schedule) { m.ResultBits = 4 },
		func(m *pb.Schedule) { m.Seats[1].Coding = []*pb.Range{{Bits: 2}} },
	} {
		s := newNoisyScript(t, func(c *Config) { c.Settings.Noise, c.Settings.TargetMs = 0, 1 })
		s.play(time.Second, s.coded(1, false))
		left := proto.CloneOf(s.schedule)
		inWholeBits(left)
		if _, err := allreduce.Read(s.schedule, s.chunkValues); err != nil {
			t.Fatal(err)
		}
		if _, err := allreduce.Read(left, s.chunkValues); err == nil {
			t.Errorf("a leader would take %v up", left)
		}
	}
}

func TestTheErrorOfTheGroupsMeansCountsTowardsTheNoise(t *testing.T) {
	for noise, isLossless := range map[float64]bool{1e-4: false, 0.2: true} {
		s := newNoisyScript(t, func(c *Config) {
			c.Plans[0].Stages[0].Groups = []*pb.Plan_Group{{Peers: []uint64{1, 2, 3}}, {Peers: []uint64{4, 5}}}
		})
		var all vector.Set
		all.AddRange(0, s.layout.Chunks())
		s.play(scriptedDeadline, func(seat int) *pb.Progress {
			p := s.coded(1, true)(seat)
			p.MeansError, p.MeansChunks = noise/noisyMembers, all.Append(nil)
			return p
		})
		if !s.hasMember(0) || (quantize.Bits(s.outcome.ResultBits) == quantize.Lossless) != isLossless {
			t.Errorf("the means add %g, and the outcome is %v", noise, s.outcome)
		}
	}
}

func TestTheSurvivorOfTwoLosesNothingToATarget(t *testing.T) {
	s := newScript(t, slowLink, slowLink)
	s.config.Settings.TargetMs = 1000
	s.takeOver()
	s.peers[0].idle, s.peers[1].dead = true, true
	s.play(6*time.Second, waiting)
	s.peers[0].idle, s.peers[0].handedInAt = false, s.now
	if s.play(scriptedDeadline, s.holding); quantize.Bits(s.outcome.GetResultBits()) != quantize.Lossless {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestAMembersLossOutlivesItsPeerAndTheLeader(t *testing.T) {
	s := newScript(t, slices.Repeat([]float32{fastLink}, 4)...)
	s.peers[0].loss = new(float32(9))
	s.play(2*time.Second, s.keptBy())
	s.peers[0].restarts, s.peers[0].idle = 1, true
	s.play(2*time.Second, s.keptBy())
	s.takeOver()
	if s.play(scriptedDeadline, s.holding); !s.hasMember(0) || s.outcome.Members[0].GetLoss() != 9 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}
