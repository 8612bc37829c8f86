package conductor

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/alarm"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/coordinator/warrant"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/step"
)

// warrant.Weigh says on which weights a step may rest. This file shows it the replicas, and keeps those from work that it would object to.

// findingOn takes the state on which a replica would begin. Where no vote could outweigh it, nothing is gained by a wait.
func (s *stage) findingOn(id uint64, shown crew.State) alarm.Finding {
	if shown.Sketch == nil || s.last.GetSketch() == nil {
		return alarm.BorneOut
	}
	if shown.After+1 < s.step { // an earlier step's hand-ins have shown that state
		won := s.last.Sketch
		if shown.After+2 < s.step {
			won = s.last.SketchBefore
		}
		if won != nil && drift.Between(shown.Sketch, won).Diverged() {
			return alarm.Outvoted
		}
		return alarm.BorneOut
	}
	switch finding := s.ballot.Find(id, shown.Sketch, s.audit.sketch); {
	case (s.audit.sketch != nil || s.scriptFollows()) && len(s.seats) > 1, finding == alarm.Outvoted:
		return finding
	case finding == alarm.BorneOut || len(s.seats) < 3:
		return alarm.BorneOut
	}
	return alarm.Alone
}

// sketchBefore is what a commit must pass on, so that any leader can judge the next step's passes on the earliest state.
func (s *stage) sketchBefore() *pb.Sketch {
	if s.depth() < step.MostDepth || !s.oldest().isAhead() {
		return nil
	}
	return s.last.GetSketch()
}

// weights are as of the last count, and list no replicas.
func (s *stage) weights() warrant.Weights {
	return warrant.Weights{Tally: s.tally, Before: s.last.GetSketch(), Earlier: s.last.GetSketchBefore(), LacksSecond: s.isProduction() && !s.isSeconded()}
}

// allWeights go by the very latest votes.
func (s *stage) allWeights() warrant.Weights {
	s.countVotes()
	weights := s.weights()
	weights.Replicas = each(s.seats, (*seat).replica)
	return weights
}

func (s *seat) replica() warrant.Replica {
	stint, latest := s.stint(), s.stage.step-1
	return warrant.Replica{
		ID: s.id, Name: s.name, Vote: s.stage.ballot.Of(s.id), Counts: s.isMember() && s.Weight() > 0, IsUnsketched: s.withholdsSketch(),
		Passes: warrant.Passes{
			OnLatest: stint.UsedAfter(latest), OnBefore: stint.UsedAfter(latest - 1), OnEarlier: stint.UsedAfter(latest - 2),
			AreRevoked:  s.revoked && stint.HasWorked,
			MayBeOnVote: slices.ContainsFunc(s.stage.crews(), func(c *crew.Crew) bool { return c.MayHaveUsed(s.id, latest) }),
			AreUnshown:  stint.NeverShowed() && s.sketch() == nil && !s.isExpected(),
		},
	}
}

// whyTainted says why no stage of a pipeline may apply the step, or is empty.
func (s *stage) whyTainted() string {
	if !s.isPipelined() {
		return ""
	}
	if objection := warrant.Weigh(s.allWeights()); objection != nil && objection.IsFinal {
		return objection.Why
	}
	return ""
}
