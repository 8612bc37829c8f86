package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/pb"
)

// The deadline ends stragglers, and the last call ends repairs. The chunks that have arrived say which a member is.
// An estimate of its link cannot, as a household's upload makes a sound line look fallen.

// A margin is how far a member is ahead of the pace that the deadline asks, in the time in which nobody held it up.
// It outlasts every layout, so churn shelters no straggler. It is at most a hiccup, so neither does a quick start.
type margin struct {
	by      time.Duration
	at      time.Time
	arrived int // parts, since then
}

func (m *margin) add(by time.Duration) { m.by = min(m.by+by, longestHiccup) }

// A backlog is what a member has yet to deliver, in chunks.
type backlog struct {
	parts int
	held  int // those of the parts that wait for somebody else
	known int // those that a fit owner has said that it lacks
	all   int // the parts, and the results that share the uplink with them
	done  int // the parts for the owners that have all of theirs
}

// arrived counts a member's parts that are with their present owners.
func (s *seat) arrived() (parts int) {
	for _, f := range s.flows {
		parts += f.Parts - f.PartsLeft()
	}
	return parts
}

func (s *stage) backlogOf(seat *seat, owns, unfit []bool) (b backlog) {
	results := 0
	for _, f := range seat.flows {
		b.parts, results = b.parts+f.PartsLeft(), results+f.ResultsLeft()
		if unfit[f.To] {
			b.held += f.PartsLeft()
		} else if f.IsReported() {
			b.known += f.PartsLeft()
		}
		if owns[f.To] && f.PartsLeft() == 0 && s.peers[f.To].progress != nil {
			b.done += f.Parts
		}
	}
	// The owners may have to hear of a weight of 0 from a schedule.
	if times := s.outlook.Members[seat.index]; !seat.contributes() || times.Arrives-times.Sent > commit.RoundTrips.Seconds()/2 {
		b.held, b.known = b.parts, 0
	}
	if b.parts > 0 {
		b.all = b.parts + results
	}
	return b
}

// countUploads takes in what each member has delivered, and proposes when it is due: at the last call if others have
// made work for it and it has a margin, and otherwise at the deadline.
func (s *stage) countUploads(now time.Time) {
	unfit := each(s.peers, func(owner *seat) bool { return !s.canReceive(now, owner) || s.holdsPartsUp(owner) })
	owns, working := make([]bool, len(s.peers)), s.count((*seat).works)
	for _, slice := range s.slices {
		owns[slice.Owner] = true
	}
	for _, seat := range s.seats {
		owed := s.backlogOf(seat, owns, unfit)
		if owed.held > 0 || owed.all == 0 || seat.owed.all == 0 { // and so whenever its flows are new
			seat.upload.restart()
		}
		seat.upload.note(now, owed.all, s.timePerChunk())
		seat.upload.lagging = seat.upload.isOverdue(now)
		if seat.upload.lagging && seat.isActive() && seat.Unheard(now) < presumeAfter {
			seat.trailedAt = now
		}
		if seat.Known() {
			s.updateMargin(now, seat, owed)
		}
		seat.wasHeld, seat.owed = seat.wasHeld || owed.held > 0, owed
		mayCount := !seat.margin.at.IsZero() && (seat.isMember() || seat.isOutFor(pb.Drop_REASON_SILENT))
		seat.repairs = mayCount && (seat.wasHeld || s.isDisturbed()) && !s.causesRepairs(seat, working) && seat.margin.by >= 0 && !s.straggles(now, seat)
		s.round.Propose(seat.index, s.terms(seat))
	}
}

// straggles reports whether a member has not delivered one vector in all when the reports of the deadline are in, and owes
// an owner that has proved sound. That is no retry, whatever its margin says: a margin rests on forecasts of who held it up.
func (s *stage) straggles(now time.Time, seat *seat) bool {
	owesASoundOwner := func(f *pacer.Flow) bool {
		return f.PartsLeft() > 0 && s.isSound(now, s.peers[f.To]) && s.canReceive(now, s.peers[f.To])
	}
	vector := seat.arrived() + seat.owed.parts
	isShort := max(seat.delivered, seat.sentInVain+seat.arrived()) < vector && s.legacy.clock == nil // a new leader has missed what went in vain
	return isShort && s.elapsed(now) > s.deadline+commit.RoundTrips && slices.ContainsFunc(seat.flows, owesASoundOwner)
}

func (s *stage) updateMargin(now time.Time, seat *seat, owed backlog) {
	from := latest(seat.handedInAt, s.round.StartedAt())
	passed := max(0, now.Sub(latest(seat.margin.at, from)))
	parts := seat.margin.arrived
	if seat.margin.at.IsZero() { // a new leader has missed the arrivals so far
		if owed.known+owed.held < owed.parts {
			return
		}
		parts = max(0, seat.arrived())
	}
	seat.margin.at, seat.margin.arrived = now, 0
	switch {
	case !seat.isMember():
		seat.margin.add(-passed)
	case owed.parts > 0:
		perChunk := max(0, s.deadline-s.elapsed(from)) / time.Duration(s.layout.Chunks())
		results := max(0, (seat.owed.all-seat.owed.parts)-(owed.all-owed.parts))
		serving := min(paceEvery, time.Duration(results)*perChunk) // results cost it nothing, and earn it nothing
		free := passed * time.Duration(owed.known) / time.Duration(owed.parts)
		seat.margin.add(time.Duration(parts)*perChunk + serving - free)
	case !s.isStale(): // or it may only have no flows yet
		seat.margin.by = longestHiccup
	}
}

// acquitSenders is for an owner that is found to have held parts up. Their senders had only seemed slow.
func (s *stage) acquitSenders(owner *seat) {
	for _, out := range owner.flows {
		if from, left := s.peers[out.To], out.Back.PartsLeft(); left > 0 && left == from.owed.parts {
			from.margin.by = max(from.margin.by, commit.RoundTrips)
		}
	}
}

// causesRepairs reports whether a member is cut from most of those that work, or has lost slices by its own fall. A late
// fall is forgiven if its upload has never lagged, as it has had no time to make up for it.
// In a pipeline, one that has failed as an owner and now lags must leave others the time to compute its cells.
func (s *stage) causesRepairs(seat *seat, working int) bool {
	if s.isPipelined() && seat.relieved && seat.upload.lagging {
		return true
	}
	return 2*seat.cuts > max(working, 2) || (seat.wasLightened && (!seat.trailedAt.IsZero() || s.elapsed(s.disturbedAt) < s.deadline/2))
}
