package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Peers report a cut after seconds already. This lets all of them do so before anyone is blamed.
const cutPatience = 500 * time.Millisecond

// settleCuts deals with peers that the conductor hears but that do not hear each other. Those that the planner would
// rather do without count as gone, which drops only the ones whose parts are still needed.
func (s *stage) settleCuts(now time.Time) {
	s.findCuts(now)
	if !s.cutsAreRipe || s.round.IsSettled() {
		return
	}
	for _, i := range s.sparingTheLastOwner(s.situation(now).Severs()) {
		seat := s.peers[i]
		seat.cutOff = seat.dropped(pb.Drop_REASON_CUT_OFF, "it cannot reach %d peers of its stage: check its firewall and route", seat.cuts)
		// A link that has just slowed leaves pings unanswered too. But a cut that has outlasted its appeal gets no second.
		seat.gone = seat.cutOff
		if s.last.DropOf(seat.id).GetReason() != pb.Drop_REASON_CUT_OFF {
			seat.appealUntil = now.Add(commit.SilentAfter)
		}
	}
}

// sparingTheLastOwner goes without those who are cut from the run's only owner, in place of that one, if half are left,
// or several that are enough to commit.
func (s *stage) sparingTheLastOwner(severed []int) []int {
	owners := those(s.peers, s.mayOwn)
	if len(s.stages) > 1 || len(owners) != 1 || !slices.Contains(severed, owners[0].index) {
		return severed
	}
	var others []int
	without := s.admission()
	for _, seat := range s.seats {
		if seat.works() && s.areCut(seat, owners[0]) {
			others, without.Seats[seat.index].Drop = append(others, seat.index), &pb.Drop{Reason: pb.Drop_REASON_CUT_OFF}
		}
	}
	// Cuts are found one by one, so one that has gone for them already may be on the owner's side.
	reached := s.count(func(seat *seat) bool { return (seat.works() || seat.cutOff != nil) && !s.areCut(seat, owners[0]) })
	if reached < len(others) && (reached == 1 || without.Shortfall() != nil) {
		return severed
	}
	return others
}

// areCut reports whether the way between two peers is cut in either direction, or is remembered to be.
func (s *stage) areCut(a, b *seat) bool {
	isCut := func(from, to *seat) bool {
		for id, path := range s.paths(from) {
			if id == to.id {
				return path.Likely == 0
			}
		}
		return false
	}
	return isCut(a, b) || isCut(b, a)
}

func (s *stage) isCutFromAnyAtWork(peer *seat) bool {
	return slices.ContainsFunc(s.peers, func(other *seat) bool { return other.works() && s.areCut(peer, other) })
}

// findCuts notes who is cut from whom. Cuts are ripe once they have stopped spreading, or have had long enough to.
func (s *stage) findCuts(now time.Time) {
	found, ripe, overripe := false, true, false
	for _, seat := range s.peers {
		seat.cutFromWorker, seat.cuts = false, 0
		for id, path := range s.paths(seat) {
			other := s.seatOf[id]
			if path.Likely > 0 || other == nil {
				continue
			}
			since := now.Add(-path.Age)
			if path.Full { // one that is only remembered bars slices, but keeps nobody out
				seat.cuts, seat.cutFromWorker = seat.cuts+1, seat.cutFromWorker || other.works()
			}
			if seat.works() && other.works() && seat.index < other.index {
				alive := seat.ReportedAt.After(since) && other.ReportedAt.After(since) // or it is a death
				found, ripe = true, ripe && alive && path.Age >= cutPatience
				overripe = overripe || (alive && path.Age >= 3*cutPatience)
			}
		}
		if !seat.cutFromWorker && !seat.IsQuiet(now) {
			seat.cutOff = nil
		}
	}
	s.cutsAreRipe = (ripe || overripe) && found
}

// isCut reports whether some flow has a cut in its way.
func (s *stage) isCut() bool {
	if !s.cutsAreRipe {
		return false
	}
	network := s.links()
	return slices.ContainsFunc(s.pacer.Flows, func(f *pacer.Flow) bool {
		return network.IsCut(f.From, f.To) && s.peers[f.From].works() && s.peers[f.To].works()
	})
}
