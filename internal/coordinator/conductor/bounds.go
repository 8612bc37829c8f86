package conductor

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/pb"
)

// outOfBounds says why a seat's hand-in cannot count, whatever its own peer thinks of it, or is nil.
func (s *seat) outOfBounds() *pb.Drop {
	if err := allreduce.CheckWeight(s.stage.settings.Bounds, s.handIn().GetWeight()); err != nil && !s.Known() {
		return s.dropped(pb.Drop_REASON_BAD_INPUT, "%v", err)
	}
	return s.rejected
}

// enforceBounds reports whether a result that is ready to commit is finite, and keeps within the run's bound on norms.
// If not, it has seen to a retry or an abort, or waits a little for guests.
func (s *stage) enforceBounds(now time.Time) bool {
	s.ripeAt = cmp.Or(s.ripeAt, now)
	// A guest that has restarted may never have its parts again. The members have measured the result in any case.
	mayWait := s.settings.Bounds.GetNorm() > 0 && now.Sub(s.ripeAt) < commit.RoundTrips && now.Before(s.round.LastCall())
	var reporters []*seat
	for _, seat := range s.peers {
		if seat.works() && len(seat.progress.GetNorms().GetPartSquares()) == len(s.peers) {
			reporters = append(reporters, seat)
		} else if mayWait && !seat.isMember() && s.canReceive(now, seat) && s.owns(seat) && seat.progress.GetResultsMissing() < uint32(s.layout.Chunks()) {
			return false // its report of what it has measured is on its way
		}
	}
	if !s.enforceNoise(now) { // noise adds to the norms
		return false
	}
	for _, member := range those(s.seats, (*seat).isMember) {
		if isDropped := s.enforceBound(now, member, reporters); isDropped {
			return false
		}
	}
	return s.enforceResultBound(now)
}

// enforceResultBound hears those who have measured the result. An average of vectors within the bound is within it
// too, unless some part went unseen or an owner lied.
func (s *stage) enforceResultBound(now time.Time) bool {
	var objectors []*seat
	content, noise := 0, s.resultNoise()
	for _, seat := range s.peers {
		if seat.works() && s.checkNorm(noise, seat.progress.GetNorms().GetResultSquares()) != nil {
			objectors = append(objectors, seat)
		} else if seat.isActive() && seat.holds() {
			content++
		}
	}
	switch {
	case len(objectors) == 0:
		return true
	case len(objectors) == 1 && content >= 2: // they have the same bytes
		if !objectors[0].isMember() {
			return true
		}
		s.reject(now, objectors[0], "it alone found the average too large: check its memory and version")
	case !s.remeasured:
		for _, owner := range s.ownersOfLargest(objectors[0]) {
			s.relieve(s.peers[owner])
		}
		s.round.Dispute(objectors[0].index)
		s.remeasured = true
	default:
		s.abort(now, fmt.Sprintf("%s finds the average not finite, or over the run's bound on norms, most of all in a slice of %s: "+
			"one of them is broken or hostile, so consider `swarmweave revoke`", objectors[0].name,
			guard.NamesOf(s.guarded(), s.ownersOfLargest(objectors[0]))))
	}
	return false
}

// ownersOfLargest own the chunk of the result that a seat has found the largest.
func (s *stage) ownersOfLargest(objector *seat) []int {
	chunk := int(objector.progress.Norms.LargestChunk)
	return guard.OwnersOf(s.slices, chunk, chunk+1)
}

// enforceBound adds up what the owners saw of one member's vector, and reports whether anyone was dropped for it.
// An owner may lie too, so in one step its word alone is good against one member only.
func (s *stage) enforceBound(now time.Time, member *seat, reporters []*seat) bool {
	var chief *seat
	largest, rest := 0.0, 0.0
	for _, reporter := range reporters {
		seen := max(0, reporter.progress.Norms.PartSquares[member.index])
		if largest >= 0 && !(seen <= largest) { // the first NaN stands
			chief, largest, seen = reporter, seen, largest
		}
		rest += seen
	}
	noise := member.Coding().MostNoise()
	owned := member.creditedError()
	largest, rest = max(0, largest-max(0, owned-rest)), max(0, rest-owned)
	err := s.checkNorm(noise, largest+rest)
	if err == nil {
		return false
	}
	why := fmt.Sprintf("as its owners measured it, %s above all, %v", chief.name, err)
	if alone := s.checkNorm(noise, rest) == nil; alone && chief.reportedAlone {
		member, why = chief, "it alone found two members' norms too large: check its memory and version"
	} else if alone {
		chief.reportedAlone = true
	}
	s.reject(now, member, why)
	return true
}

// creditedError is how much of its parts' squares a member may put down to their coding, and so could hide there.
// A bound on the noise limits that. A target does not, so there it is limited to the hardest values that were found.
func (s *seat) creditedError() float64 {
	const mostHardness = 8 // journal/584-one-coder.md
	if s.stage.boundsNoise() {
		return s.toldError()
	}
	return min(s.toldError(), mostHardness*s.Coding().MostNoise()*math.Pow(s.stage.settings.Bounds.GetNorm(), 2))
}

// toldError is the error of its parts' coding, or 0 if it has told nothing that could be one.
func (s *seat) toldError() float64 {
	if s.partError != nil && *s.partError > 0 {
		return *s.partError
	}
	return 0
}

func (s *stage) checkNorm(noise, squares float64) error {
	return allreduce.CheckNorm(s.settings.Bounds, noise, squares)
}

// resultNoise allows for an average that is all its noisiest member's.
func (s *stage) resultNoise() (noise float64) {
	for _, seat := range s.seats {
		if seat.isMember() && s.hasTarget() {
			noise = max(noise, s.noiseBound(), seat.Coding().MostNoise()+2*s.round.ResultBits().Noise())
		}
	}
	return noise
}
