package planner

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
)

// Revise plans the rest of a round whose bytes are moving. An owner keeps what it has unless it cannot, or the round
// gains enough to pay for the parts that are sent again. The plan has no layout if nobody can own.
func (s Situation) Revise() Plan {
	plan := s.Mend()
	if plan.Layout == nil || (s.Equal && plan.End <= s.Deadline) || s.willDo(plan) {
		return plan
	}
	hopeful := s.Hopeful()
	atBest := hopeful.price(plan.Layout)
	if better := s.lighten(atBest); better.Beats(plan) && hopeful.price(better.Layout).Beats(atBest) {
		return better
	}
	return plan
}

// Hopeful takes each link that has never been full to be boundless. Bytes are not sent again on the strength of a guess.
func (s Situation) Hopeful() Situation {
	s.Rates = slices.Clone(s.Rates)
	for link, guessed := range s.Guessed {
		if guessed {
			s.Rates[link] = math.Inf(1)
		}
	}
	return s
}

// Mend is Revise, but moves only the pieces whose owners cannot keep them: to their mirrors, or to whoever has room.
func (s Situation) Mend() Plan {
	inherited, dealt := s.covered(s.Layout), s.covered(s.Layout)
	for i := range inherited {
		piece := &inherited[i]
		if piece.Mirror != forecast.Nobody && (s.Owning[piece.Mirror] == Cannot || s.IsCut(piece.Owner, piece.Mirror)) {
			piece.Mirror = forecast.Nobody
		}
		dealt[i] = *piece
		if piece.Owner != forecast.Nobody && s.Owning[piece.Owner] == Cannot {
			dealt[i], piece.Owner, piece.Mirror = free(piece.Slice), piece.Mirror, forecast.Nobody
		}
	}
	if len(dealt) > 0 && slices.Equal(dealt, s.Layout) && !s.Retrying {
		return s.Keep()
	}
	plan := s.bestDeal(inherited)
	if !slices.Equal(inherited, dealt) {
		plan = cheaper(plan, s.bestDeal(dealt))
	}
	return plan
}

// lighten returns the best of some plans in which the owners that hold the round up give away what they cannot
// finish by an earlier time. It has no layout if there are no such owners.
func (s *Situation) lighten(plan Plan) (best Plan) {
	const step = 0.8
	if math.IsInf(plan.End, 1) {
		best = s.best(s.linked(slicing.Solve))
	}
	own, latest, sent := s.Forecast(plan.Layout.Unowned()), 0.0, 0.0
	for _, m := range plan.Members {
		latest, sent = max(latest, min(m.Served, 2*s.LastCall)), max(sent, m.Sent)
	}
	if s.Large { // it has time for one level, and goes halfway
		return cheaper(best, s.bestDeal(shed(plan, own.Loads, math.Sqrt(latest*max(sent, worthSeconds)))))
	}
	last := math.Inf(1)
	for level := latest * step; level > max(sent*step, worthSeconds); level *= step {
		candidate := s.bestDeal(shed(plan, own.Loads, level))
		if candidate.Cost > last {
			break
		}
		best, last = cheaper(best, candidate), candidate.Cost
	}
	return best
}

// shed frees the end of each piece whose owner would not be done by some time. Its links have their own loads besides.
func shed(plan Plan, own []float64, level float64) (next forecast.Layout) {
	for _, piece := range plan.Layout {
		freed := free(piece.Slice)
		if served := plan.Members[piece.Owner].Served; served > level {
			busy := min(level, max(own[forecast.Uplink(piece.Owner)], own[forecast.Downlink(piece.Owner)]))
			piece.To = piece.From + int(float64(piece.Chunks())*(level-busy)/(served-busy))
		}
		freed.From = piece.To
		next = append(next, slices.DeleteFunc([]allreduce.Piece{piece, freed}, func(p allreduce.Piece) bool { return p.Chunks() == 0 })...)
	}
	return next
}
