package member

import (
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A stream is what this peer and one neighbour owe each other.
type stream struct {
	seat int

	// What the neighbour has, or will have once the bytes in flight arrive.
	parts     vector.Set
	results   vector.Set
	drafts    map[uint64]vector.Set // by tag
	means     map[int]vector.Set    // by group
	abstained bool                  // it knows that this peer's weight is 0
	previewed vector.Set            // its parts, once it is told their name

	previews previews // from the neighbour

	theirs     vector.Set         // the chunks that it owns for this peer's group
	shared     vector.Set         // the chunks that both own, for different groups
	theirMeans map[int]vector.Set // the same, by the group for which it owns them
	// The chunks for which it gets this peer's own parts as a mirror, and the reverse.
	ownCopies, theirCopies vector.Set
	mirroring
	partQueue  []int
	partsAhead int    // how many of those have been offered to jobs
	replyQueue []task // means and results, in the order in which they became ready

	standInQueue []int    // other owners' results, to be sent from the end
	standInFor   []uint32 // those owners
	standsIn     bool     // it does the same for this peer

	sentAt, heardAt, remindedAt time.Time
	reminders                   int
}

func (s *step) canSend(t *stream) bool {
	return s.hasPartReady(t) || len(t.replyQueue)+len(t.standInQueue)+t.copiesWaiting() > 0
}

// has reports whether the neighbour needs no part of a chunk.
func (t *stream) has(chunk int) bool { return t.parts.Has(chunk) || t.results.Has(chunk) }

// owesRound leaves out the copies, for which nobody waits.
func (t *stream) owesRound() bool { return len(t.partQueue)+len(t.replyQueue)+len(t.standInQueue) > 0 }

func (s *step) stream(seat int) *stream {
	if s.streams[seat] == nil {
		s.streams[seat] = &stream{seat: seat, heardAt: s.begun}
	}
	return s.streams[seat]
}

// routeAll works out afresh who is owed what.
func (s *step) routeAll() {
	clear(s.ahead)
	for _, stream := range s.streams {
		if stream != nil {
			stream.theirs, stream.shared, stream.theirMeans, stream.ownCopies, stream.theirCopies = nil, nil, nil, nil, nil
			stream.partQueue, stream.replyQueue, stream.standInQueue, stream.standInFor, stream.partsAhead = nil, nil, nil, nil, 0
			stream.given, stream.taken = nil, nil
			stream.unqueueCopies()
		}
	}
	s.routeMirrors()
	if !s.Works(s.me) {
		return
	}
	for _, slice := range s.Owners[s.GroupOf(s.me)] {
		if slice.Owner != s.me {
			s.stream(slice.Owner).theirs.AddRange(slice.From, slice.To)
		}
	}
	for group, duty := range s.duty {
		for _, seat := range s.Receivers[group] {
			if len(duty) > 0 && seat != s.me {
				s.stream(seat) // it will be owed results
			}
		}
	}
	for _, t := range s.dutyOrder {
		s.eachCoOwner(t, func(stream *stream, group int) {
			stream.shared.Add(t.chunk)
			addTo(&stream.theirMeans, group, t.chunk)
		})
	}
	for _, stream := range s.streams {
		if stream != nil {
			s.route(stream)
		}
	}
}

// route queues all that is ready for one neighbour. What it already has is skipped when its turn comes.
func (s *step) route(stream *stream) {
	stream.partQueue, stream.replyQueue, s.member.stirred = nil, nil, true
	stream.partsAhead, s.mayCodeMore = 0, true
	if !s.Works(s.me) || !s.Works(stream.seat) {
		return
	}
	for _, slice := range s.Owners[s.GroupOf(s.me)] {
		due := s.IsMember(s.me) && (slice.Owner == stream.seat || (slice.Owner == s.me && stream.ownCopies != nil))
		for chunk := slice.From; (s.input != nil || s.isPreviewing()) && due && chunk < slice.To; chunk++ {
			if slice.Owner == stream.seat || stream.ownCopies.Has(chunk) {
				stream.partQueue = append(stream.partQueue, chunk)
			}
		}
	}
	s.queueCopies(stream)
	if len(stream.partQueue) > 0 && s.input != nil && s.input.Weight == 0 {
		s.abstain(stream)
	}
	s.SortByTurn(stream.partQueue)
	for _, t := range s.dutyOrder {
		finished, shared := s.finished().Has(t.chunk), stream.shared.Has(t.chunk)
		if (finished && (shared || t.group == s.GroupOf(stream.seat))) || (shared && s.means[t.group].chunks.Has(t.chunk)) {
			stream.replyQueue = append(stream.replyQueue, t)
		}
	}
}

// abstain tells an owner that this peer's weight is 0. It is a letter: a flow with nothing to carry has next to no pace.
func (s *step) abstain(stream *stream) {
	if !stream.abstained {
		s.member.post(s.Seats[stream.seat].Id, wire.Frame{
			Kind: wire.Part, Plan: s.Plan, Stage: s.Stage, Step: s.Step, Attempt: s.Attempt, Chunk: uint32(stream.partQueue[0]), Name: s.input.HandIn,
		})
	}
	stream.abstained, stream.partQueue = true, nil
}

func addTo(sets *map[int]vector.Set, key, chunk int) {
	if *sets == nil {
		*sets = map[int]vector.Set{}
	}
	set := (*sets)[key]
	set.Add(chunk)
	(*sets)[key] = set
}

func (s *step) eachCoOwner(t task, do func(stream *stream, group int)) {
	for group := range s.Owners {
		if owner := s.Owner(group, t.chunk); group != t.group && owner >= 0 && owner != s.me {
			do(s.stream(owner), group)
		}
	}
}

func (s *step) offerToCoOwners(t task) {
	s.eachCoOwner(t, func(stream *stream, _ int) { stream.replyQueue = append(stream.replyQueue, t) })
}

func (s *step) offerToGroup(t task) {
	for _, seat := range s.Receivers[t.group] {
		if seat != s.me {
			stream := s.stream(seat)
			stream.replyQueue = append(stream.replyQueue, t)
		}
	}
}
