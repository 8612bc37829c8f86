package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
)

// If all downloads ended together, a death would be dangerous until the last moment, and a dead owner's heirs would
// have to serve everybody alone. So in a long download a few members get the whole result first. From then on no death
// changes the round, and they stand in for the owners.

// So many get a head start at a time: enough for a commit, and one to spare.
const headStartsAtOnce = commit.Copies + 1

// helpers lists the members that could pass the result on, the roomiest uplink first. It is empty until the parts are in.
func (s *stage) helpers(now time.Time, links links) (helpers []*seat) {
	if !s.started() || s.isLarge() || len(s.outlook.Loads) < 2*len(s.peers) || s.uploadsTake > time.Second || s.restTakes < commit.RoundTrips {
		return nil
	}
	for _, seat := range s.seats {
		if seat.isActive() && seat.aggregates() && !seat.IsQuiet(now) {
			helpers = append(helpers, seat)
		}
	}
	room := func(seat *seat) float64 { return s.spare(links, forecast.Uplink(seat.index)) }
	slices.SortStableFunc(helpers, func(a, b *seat) int { return cmp.Compare(room(b), room(a)) })
	return helpers
}

// headStarts goes on to further helpers only while the owners need them.
func (s *stage) headStarts(helpers []*seat) (wants []want) {
	if len(helpers) == 0 || (s.round.IsSettled() && !s.isOwnerBound()) {
		return nil
	}
	waiting := slices.DeleteFunc(slices.Clone(helpers), (*seat).holds)
	for _, helper := range waiting[:min(len(waiting), headStartsAtOnce)] {
		for _, f := range helper.flows {
			if left := s.left(f.back); left > 0 && s.peers[f.to].works() {
				wants = append(wants, want{f.back, left, left / paceEvery.Seconds()})
			}
		}
	}
	return wants
}

// isOwnerBound reports whether the owners need far longer for the results than any downlink does.
func (s *stage) isOwnerBound() bool {
	return s.count(func(seat *seat) bool {
		return seat.isActive() && !seat.download.lagging && s.downloadTakes(seat.index) > s.restTakes-commit.RoundTrips
	}) == 0
}

// cannotWait reports whether a member's downlink has too little room to make up for another's head start.
func (s *stage) cannotWait(seat int) bool { return s.downloadTakes(seat) > s.restTakes/2 }

func (s *stage) downloadTakes(seat int) time.Duration {
	return seconds(s.outlook.Loads[forecast.Downlink(seat)])
}
