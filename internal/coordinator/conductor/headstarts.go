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

// seeders lists the members that could pass the result on, the roomiest uplink first. It is empty until the parts are in.
func (s *stage) seeders(now time.Time, links links) (seeders []*seat) {
	if !s.started() || s.isLarge() || len(s.outlook.Loads) < 2*len(s.peers) || s.uploadsTake > time.Second || s.restTakes < commit.RoundTrips {
		return nil
	}
	for _, seat := range s.seats {
		if seat.isActive() && seat.aggregates() && !seat.IsQuiet(now) {
			seeders = append(seeders, seat)
		}
	}
	room := func(seat *seat) float64 { return s.spare(links, forecast.Uplink(seat.index)) }
	slices.SortStableFunc(seeders, func(a, b *seat) int { return cmp.Compare(room(b), room(a)) })
	return seeders
}

// headStarts goes on to further seeders only while the owners need them.
func (s *stage) headStarts(seeders []*seat) (wants []want) {
	if len(seeders) == 0 || (s.round.IsSettled() && !s.isOwnerBound()) {
		return nil
	}
	waiting := slices.DeleteFunc(slices.Clone(seeders), (*seat).holds)
	for _, seeder := range waiting[:min(len(waiting), headStartsAtOnce)] {
		for _, f := range seeder.flows {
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
