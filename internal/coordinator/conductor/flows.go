package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
)

// bytesOf weighs a flow's chunks.
func (s *stage) bytesOf(f *pacer.Flow) pacer.Bytes {
	missing := min(f.Missing, f.Size())
	parts := min(f.PartsMissing, missing)
	return pacer.Bytes{
		All: s.partsBytes(f, f.Parts) + s.resultsBytes(f.Results), Parts: s.partsBytes(f, f.PartsLeft()),
		Unsent:  s.partsBytes(f, f.Parts-f.PartsSent) + s.repliesBytes(f, f.Results-f.ResultsSent),
		Missing: s.partsBytes(f, parts) + s.repliesBytes(f, missing-parts),
	}
}

// route changes to a layout.
func (s *stage) route(now time.Time, layout forecast.Layout) {
	round := s.situation(now).Round
	s.pacer.Route(round, layout)
	for i, seat := range s.peers {
		seat.delivered = max(seat.delivered, seat.sentInVain+seat.arrived())
		seat.flows, seat.owed = s.pacer.From(i), backlog{}
		seat.sentInVain = max(0, seat.delivered-seat.arrived())
	}
	s.slices, s.mirrors = layout.Slices()
	s.outlook = round.Forecast(layout)
}

// reroute is for when the members' roles have changed, and the layout has not.
func (s *stage) reroute(now time.Time) { s.route(now, allreduce.Overlay(s.slices, s.mirrors)) }

// noteProgress takes in a report made under the current schedule.
func (s *stage) noteProgress(now time.Time, seat *seat) {
	p := seat.report().Progress
	if p.ResultsMissing < seat.progress.GetResultsMissing() {
		seat.download.advancedAt = now
	}
	if !s.round.IsRetrying() {
		seat.drafted = max(seat.drafted, 1-float64(p.ResultsMissing)/float64(s.layout.Chunks()))
	}
	if p.PartError != nil && seat.Coding().At(0).IsRate() && !s.isStale() && seat.sendsNamed() { // or else it may be of another coding, or another input
		seat.partError = p.PartError
	}
	if p.PartsFull && !seat.full {
		s.log.Warn("its disk is full, so it owns nothing more in this step", "stage", s.index, "step", s.step, "peer", seat.name)
	}
	seat.progress, seat.progressAt, seat.owing, seat.full = p, now, false, seat.full || p.PartsFull
	s.reported = slices.Grow(s.reported[:0], len(s.peers))[:len(s.peers)]
	reported := s.reported
	clear(reported)
	sound := p.Flows[:0] // one for each seat: the list is passed on to stand-ins
	for _, f := range p.Flows {
		if f != nil && int(f.Seat) < len(s.peers) && reported[f.Seat] == nil {
			reported[f.Seat], sound = f, append(sound, f)
			seat.owing = seat.owing || f.PartsMissing > 0
			s.changed = s.changed || (f.PartsMissing > 0 && s.isAwaitedForNothing(now, s.peers[f.Seat]))
		}
	}
	p.Flows = sound
	s.round.Report(seat.index, evidenceIn(p))
	if !seat.takesPart() {
		return
	}
	for _, f := range seat.flows {
		other := s.peers[f.To]
		other.margin.arrived += f.Back.HearReceiver(now, reported[f.To], other.awakeWith(now, seat), other.gone != nil)
		f.HearSender(reported[f.To])
		s.inherited = s.inherited || (s.hasTarget() && f.PartsSent > 0 && seat.contributes()) // it previews its input
	}
}

// awakeWith is for how long both this peer and one that has just reported have been heard.
func (s *seat) awakeWith(now time.Time, other *seat) time.Duration {
	if s.IsQuiet(now) {
		return 0
	}
	return now.Sub(latest(s.backAt, other.backAt))
}

// isAwaitedForNothing reports whether a member has handed in a weight of 0, and its word to the owners is overdue.
// The next schedule tells them as well, so that it need not depend on that member's uplink.
func (s *stage) isAwaitedForNothing(now time.Time, seat *seat) bool {
	unnamed := seat.index < len(s.schedule.Seats) && s.schedule.Seats[seat.index].HandIn == 0
	isOverdue := seat.gone != nil || now.Sub(latest(seat.handedInAt, s.announcedAt)) > commit.RoundTrips
	return unnamed && seat.isCounted() && !seat.contributes() && isOverdue
}
