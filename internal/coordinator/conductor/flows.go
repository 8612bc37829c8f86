package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

// A flow has stalled when none of what it has sent arrives for this long.
const stalledAfter = 1500 * time.Millisecond

// A flow is what one seat owes another in the current attempt, in chunks.
type flow struct {
	ends
	back                 *flow // the other way, if there is one
	parts, partsSent     int
	results, resultsSent int       // means for a co-owner count as results
	means                int       // how many of the results are such
	copies               int       // others' parts that wait to go to a mirror
	missing              int       // what the receiver last said that it lacks
	partsMissing         int       // the parts among that
	arrivedAt            time.Time // when something last arrived, or nothing was under way
	stalled              bool      // at some time in this step, nothing arrived for a while though both ends were awake
	standsInFor          []uint32  // the seats whose results it carries too
	filler               bool
	rate, ownRate        float64 // with and without what it is given of the spare room
}

func (f *flow) size() int   { return f.parts + f.results }
func (f *flow) unsent() int { return f.size() - f.partsSent - f.resultsSent }

// partsLeft counts those that wait in the sender's sockets too, which can hold all of a small vector.
func (f *flow) partsLeft() int { return max(f.parts-f.partsSent, f.partsMissing) }

// left is what the flow has yet to move. A sender's buffers can hold all of a small flow, so what the receiver
// lacks counts too, beyond what could be under way.
func (s *stage) left(f *flow) float64 {
	const underWay = 0.75 // seconds, with the age of the reports
	return max(s.bytes(f.unsent()), s.bytes(min(f.missing, f.size()))-underWay*f.rate)
}

func (s *stage) route() { s.flows = s.flowsFor(s.slices, s.mirrors) }

// flowsFor works out the flows that some slices call for, and how much of each has been sent already.
func (s *stage) flowsFor(cut, mirrors []allreduce.Slice) []*flow {
	flows := newPairs[flow](len(s.seats))
	between := func(from, to int) *flow {
		f := flows.find(from, to)
		if f == nil {
			if f = flows.add(from, to, flow{ends: ends{from, to}, back: flows.find(to, from)}); f.back != nil {
				f.back.back = f
			}
		}
		return f
	}
	members := make([][]*seat, s.groups)
	for _, seat := range s.seats {
		if seat.isMember() {
			members[seat.group] = append(members[seat.group], seat)
		}
	}
	for _, slice := range cut {
		for _, seat := range members[slice.Group] {
			if seat.index != slice.Owner {
				between(slice.Owner, seat.index).results += slice.To - slice.From
				if f := between(seat.index, slice.Owner); seat.contributes() {
					f.parts += slice.To - slice.From
				}
			}
		}
		for _, other := range cut {
			if shared := min(slice.To, other.To) - max(slice.From, other.From); shared > 0 && other.Owner != slice.Owner {
				f := between(slice.Owner, other.Owner)
				f.results, f.means = f.results+shared, f.means+shared
			}
		}
	}
	for _, piece := range allreduce.Overlay(cut, mirrors) {
		if owner, mirror := s.seats[piece.Owner], s.mirrorOf(piece); mirror != nil {
			between(mirror.index, owner.index) // flows come in pairs
			if f := between(owner.index, mirror.index); owner.group == piece.Group && owner.contributes() {
				f.parts += piece.Chunks()
			}
		}
	}
	for _, old := range s.flows {
		if f := flows.find(old.from, old.to); f != nil {
			// Chunks go out evenly over a slice, so a slice that shrinks loses sent and unsent ones alike.
			f.partsSent = old.partsSent * min(f.parts, old.parts) / max(1, old.parts)
			f.rate, f.ownRate, f.stalled, f.copies = old.rate, old.ownRate, old.stalled, old.copies
			f.missing = old.missing * min(f.size(), old.size()) / max(1, old.size())
			f.partsMissing = old.partsMissing * min(f.parts, old.parts) / max(1, old.parts)
			if !s.round.IsRetrying() {
				f.resultsSent = old.resultsSent * min(f.results, old.results) / max(1, old.results)
			}
		}
	}
	s.creditCopies(cut, flows)
	return flows.sorted()
}

// creditCopies counts as sent the parts that a mirror has of the chunks that it takes over.
func (s *stage) creditCopies(cut []allreduce.Slice, flows *pairs[flow]) {
	for _, was := range allreduce.Overlay(s.slices, s.mirrors) {
		for _, is := range cut {
			chunks := min(was.To, is.To) - max(was.From, is.From)
			if is.Group != was.Group || is.Owner != was.Mirror || is.Owner == was.Owner || chunks <= 0 {
				continue
			}
			for _, seat := range s.seats {
				if f, old := flows.find(seat.index, is.Owner), s.flowBetween(seat.index, was.Owner); f != nil && old != nil && (seat.mirrored || s.mirroredAll) && seat.group == is.Group {
					f.partsSent = min(f.parts, f.partsSent+chunks*max(0, old.parts-old.partsLeft())/max(1, old.parts))
				}
			}
		}
	}
}

// flowsFrom returns one seat's flows.
func (s *stage) flowsFrom(seat int) []*flow {
	byFrom := func(f *flow, from int) int { return f.from - from }
	first, _ := slices.BinarySearchFunc(s.flows, seat, byFrom)
	end, _ := slices.BinarySearchFunc(s.flows, seat+1, byFrom)
	return s.flows[first:end]
}

func (s *stage) flowBetween(from, to int) *flow {
	flows := s.flowsFrom(from)
	if i := slices.IndexFunc(flows, func(f *flow) bool { return f.to == to }); i >= 0 {
		return flows[i]
	}
	return nil
}

// noteProgress takes in a report made under the current schedule.
func (s *stage) noteProgress(now time.Time, seat *seat) {
	p, first := seat.last.Progress, seat.progress == nil
	if p.ResultsMissing < seat.progress.GetResultsMissing() {
		seat.download.advancedAt = now
	}
	seat.progress, seat.progressAt, seat.owing, seat.full = p, now, false, seat.full || p.PartsFull
	s.reported = slices.Grow(s.reported[:0], len(s.seats))[:len(s.seats)]
	reported := s.reported
	clear(reported)
	sound := p.Flows[:0] // one for each seat: the list is passed on to stand-ins
	for _, f := range p.Flows {
		if f != nil && int(f.Seat) < len(s.seats) && reported[f.Seat] == nil {
			reported[f.Seat], sound = f, append(sound, f)
			seat.owing = seat.owing || f.PartsMissing > 0
		}
	}
	p.Flows = sound
	if s.round.Report(seat.index, evidenceIn(p)); !seat.isMember() {
		return
	}
	again := 0
	for _, f := range s.flowsFrom(seat.index) {
		// Flows come in pairs, so this finds every one that ends here.
		if back := f.back; back != nil {
			r := reported[f.to]
			missing := int(r.GetPartsMissing() + max(r.GetResultsMissing(), r.GetMeansMissing()))
			if missing <= back.unsent() || missing < back.missing || back.arrivedAt.IsZero() {
				back.arrivedAt = now
			}
			if from := s.seats[back.from]; !from.IsQuiet(now) && now.Sub(latest(back.arrivedAt, from.backAt, seat.backAt)) > stalledAfter {
				back.stalled = true
			}
			back.missing, back.partsMissing = missing, int(r.GetPartsMissing())
		}
		sent := max(0, f.parts-int(reported[f.to].GetPartsUnsent()))
		f.partsSent, again = sent, again+f.partsSent-sent
		f.resultsSent = max(0, f.results-int(reported[f.to].GetResultsUnsent()))
		f.copies = int(reported[f.to].GetCopiesUnsent())
	}
	if first && again > 0 && s.started() && seat.Known() {
		s.extend(now, seat, again, seat.doomedAt.IsZero()) // parts that a finished result had spared it, until the retry
	}
}

// unsentParts counts, by seat, the chunks of its own that it has yet to send.
func (s *stage) unsentParts() []int {
	unsent := make([]int, len(s.seats))
	for _, f := range s.flows {
		unsent[f.from] += f.parts - f.partsSent
	}
	return unsent
}

// owedParts counts, by seat, the chunks of its own that have yet to arrive.
func (s *stage) owedParts() []int {
	owed := make([]int, len(s.seats))
	for _, f := range s.flows {
		owed[f.from] += f.partsLeft()
	}
	return owed
}
