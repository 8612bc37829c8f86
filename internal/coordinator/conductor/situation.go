package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// A link that is not in the way carries this much.
const boundless = 1e15

// situation is the stage as the planner sees it. Its peers are the seats, in their order.
func (s *stage) situation(now time.Time) planner.Situation {
	links := s.links()
	situation := planner.Situation{
		Round: forecast.Round{
			Network: links.Network, Chunks: s.layout.Chunks(), ChunkBytes: s.resultsBytes(1), Notice: commit.SilentAfter.Seconds(),
			Spared: s.spared(), Layout: allreduce.Overlay(s.slices, s.mirrors), Retrying: s.round.IsRetrying(),
		},
		MostOwners: max(int(s.settings.GroupMax), mostOwners), Equal: s.settings.EqualSlices, Large: s.isCostly(),
		Begun: s.hasBytesMoving(), LastCall: boundless, Deadline: boundless,
	}
	situation.Guessed = each(links.All, func(link bandwidth.Link) bool { return !link.Limited })
	var elapsed time.Duration // on the round's clock
	if s.round.IsTimed() {
		elapsed = s.elapsed(now)
	}
	if s.started() {
		situation.LastCall, situation.Deadline = s.round.LastCall().Sub(now).Seconds(), (s.deadline - s.elapsed(now)).Seconds()
		situation.Overdue = s.isDisturbed() && situation.Deadline < 0
	}
	hazard := s.churn.Hazard()
	for _, seat := range s.peers {
		peer := forecast.Peer{
			Group: seat.group, Sends: seat.sends(), Receives: seat.receives(), Gone: seat.gone != nil,
			Lagging: s.isHopeless(seat, inbound), Copied: seat.mirrored || s.mirroredAll, Hazard: hazard * s.allChurn.Frailty(now, &seat.life),
			PartBytes: seat.Coding().Sum(0, s.frameBytes), Drafted: seat.drafted,
		}
		if seat.isExpected() {
			peer.ReadyIn = max(0, seat.lateBy-elapsed).Seconds()
		}
		situation.Peers, situation.Owning = append(situation.Peers, peer), append(situation.Owning, s.owning(now, seat))
	}
	situation.Flows = make([]forecast.Flow, len(s.pacer.Flows))
	for i, f := range s.pacer.Flows {
		situation.Flows[i] = forecast.Flow{
			Path:    forecast.Path{From: f.From, To: f.To},
			Parts:   forecast.Amount{All: s.partsBytes(f, f.Parts), Left: s.partsBytes(f, min(f.Parts, f.PartsLeft()))},
			Replies: forecast.Amount{All: s.resultsBytes(f.Results), Left: s.resultsBytes(min(f.Results, f.ResultsLeft()))},
		}
	}
	return situation
}

// besideParcels leaves a round what the next step's microbatches leave of each link. That counts for the bits: a line that is
// too slow for many microbatches has nearly all of its link, and one that they fill has half.
func (s *stage) besideParcels(situation planner.Situation) planner.Situation {
	if !s.overlaps() || !s.boundsNoise() {
		return situation
	}
	situation.Rates = slices.Clone(situation.Rates)
	for i, seat := range s.seats {
		for _, link := range [...]int{forecast.Uplink(i), forecast.Downlink(i)} {
			situation.Rates[link] *= pipeline.RoundsShare(s.settings.Pipeline, s.index, len(s.stages), seat.last.GetWork().GetRate(), situation.Rates[link])
		}
	}
	return situation
}

func (c *commons) overlaps() bool { return c.isPipelined() && c.settings.Pipeline.Overlap }

// However small the groups are, a member may send to this many owners.
const mostOwners = 64

func (s *stage) owning(now time.Time, seat *seat) planner.Owning {
	switch {
	case !s.mayOwn(seat):
		return planner.Cannot
	case !seat.aggregates() || seat.IsUnheard(now):
		return planner.Keeps
	}
	return planner.Takes
}

// mayOwn reports whether a seat can keep the slices that it has.
func (s *stage) mayOwn(seat *seat) bool {
	return seat.isAbleToOwn() && !seat.isBenched()
}

func (s *seat) isAbleToOwn() bool { return s.works() && s.role != witness && s.isSoundOwner() }

// isFitToOwn reports whether a seat could own if it were let in.
func (s *seat) isFitToOwn() bool { return s.isSoundOwner() && !s.isBenched() }

func (s *seat) isSoundOwner() bool {
	if s.full || s.relieved || s.isKeptApart() {
		return false
	}
	return !s.isElsewhere() && (s.aggregates() || s.hello == nil)
}

// neededRate is the slowest link that moves the vector within the deadline.
func (s *stage) neededRate(way way) float64 { return s.leastBytes(way) / s.deadline.Seconds() }

// isHopeless reports whether a link is known to be far too slow for the deadline.
func (s *stage) isHopeless(seat *seat, way way) bool {
	link := s.access(seat, way)
	return link.Limited && doomMargin*link.Likely < s.neededRate(way)
}

// foretell keeps the forecast that the receipt will show, so that it can be held against the outcome.
func (s *stage) foretell(now time.Time) {
	dead := s.count(func(seat *seat) bool { return seat.gone != nil || (!seat.isMember() && seat.wasDroppedInRound()) })
	isOutdated := s.foretold == 0 || dead > s.foretoldAfter
	if isOutdated && s.round.IsTimed() && len(s.slices) > 0 {
		situation := s.besideParcels(s.situation(now))
		outlook := situation.Forecast(situation.Layout)
		s.foretold, s.foretoldAfter = s.elapsed(now)+seconds(outlook.Answered()), dead
	}
}
