package member

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/wire"
)

const (
	// A receiver that waits this long for a neighbour reminds it of what it has.
	remindAfter = 2 * time.Second
	// A sender that has been done for this long takes a reminder to mean that the rest was lost.
	lostAfter = 1500 * time.Millisecond
	// A reminder has a bit for each chunk. For a large vector, frequent ones would fill a slow link.
	reminderBytesPerSecond = 2000
)

// A stream is what this peer and one neighbour owe each other.
type stream struct {
	seat int

	// What the neighbour has, or will have once the bytes in flight arrive.
	parts     vector.Set
	results   vector.Set
	means     map[int]vector.Set // by group
	abstained bool               // it knows that this peer's weight is 0

	theirs     vector.Set         // the chunks that it owns for this peer's group
	shared     vector.Set         // the chunks that both own, for different groups
	theirMeans map[int]vector.Set // the same, by the group for which it owns them
	bequest    vector.Set         // as this peer's heir: the chunks that this peer owns for its own group
	partQueue  []int
	replyQueue []task // means and results, in the order in which they became ready

	standInQueue []int // other owners' results, to be sent from the end
	standsIn     bool  // it does the same for this peer

	sentAt, heardAt, remindedAt time.Time
	reminders                   int
}

func (t *stream) owes() bool { return len(t.partQueue)+len(t.replyQueue)+len(t.standInQueue) > 0 }

func (s *step) stream(seat int) *stream {
	if s.streams[seat] == nil {
		s.streams[seat] = &stream{seat: seat, heardAt: s.begun}
	}
	return s.streams[seat]
}

// routeAll works out afresh who is owed what.
func (s *step) routeAll() {
	for _, stream := range s.streams {
		if stream != nil {
			stream.theirs, stream.shared, stream.theirMeans, stream.bequest = nil, nil, nil, nil
			stream.partQueue, stream.replyQueue, stream.standInQueue = nil, nil, nil
		}
	}
	if !s.IsMember(s.me) {
		return
	}
	for _, slice := range s.Owners[s.GroupOf(s.me)] {
		for chunk := slice.From; slice.Owner != s.me && chunk < slice.To; chunk++ {
			s.stream(slice.Owner).theirs.Add(chunk)
		}
	}
	if heir, ok := s.Seat(s.Seats[s.me].Heir); ok && heir != s.me {
		s.stream(heir).bequest = s.duty[s.GroupOf(s.me)]
	}
	for group, duty := range s.duty {
		for _, seat := range s.Members[group] {
			if len(duty) > 0 && seat != s.me {
				s.stream(seat)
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
	if !s.IsMember(s.me) || !s.IsMember(stream.seat) {
		return
	}
	for _, slice := range s.Owners[s.GroupOf(s.me)] {
		due := slice.Owner == stream.seat || (slice.Owner == s.me && stream.bequest != nil)
		for chunk := slice.From; s.input != nil && due && chunk < slice.To; chunk++ {
			stream.partQueue = append(stream.partQueue, chunk)
		}
	}
	if len(stream.partQueue) > 0 && s.input.Weight == 0 {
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
			Kind: wire.Part, Plan: s.Plan, Step: s.Step, Attempt: s.Attempt, Chunk: uint32(stream.partQueue[0]), Name: s.input.HandIn,
		})
	}
	stream.abstained, stream.partQueue = true, nil
}

func addTo(sets *map[int]vector.Set, group, chunk int) {
	if *sets == nil {
		*sets = map[int]vector.Set{}
	}
	set := (*sets)[group]
	set.Add(chunk)
	(*sets)[group] = set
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
	for _, seat := range s.Members[t.group] {
		if seat != s.me {
			stream := s.stream(seat)
			stream.replyQueue = append(stream.replyQueue, t)
		}
	}
}

// unsent counts the chunks that the neighbour is still owed, ready or not.
func (s *step) unsent(stream *stream) (parts, results int) {
	if own := s.parts[s.me]; !own.Known() || own.Weight > 0 {
		parts = stream.theirs.CountWithout(stream.parts, stream.results) + stream.bequest.CountWithout(stream.parts, stream.results)
	}
	for group, duty := range s.duty {
		if group == s.GroupOf(stream.seat) {
			results += duty.CountWithout(stream.results)
		} else {
			results += duty.Intersect(stream.shared).CountWithout(stream.results, stream.means[group])
		}
	}
	return parts, results
}

// awaited counts the chunks that have yet to come from the neighbour, other than its parts.
func (s *step) awaited(stream *stream) (means, results int) {
	for group, chunks := range stream.theirMeans {
		means += chunks.CountWithout(s.means[group].chunks, s.finished())
	}
	return means, stream.theirs.CountWithout(s.finished())
}

// next takes the neighbour's next frame from its queues.
func (s *step) next(now time.Time, stream *stream, buffer []byte) (f wire.Frame, ok bool) {
	for !ok && stream.owes() {
		switch {
		case s.isPartsTurn(stream):
			f, ok = s.partFrame(stream, stream.partQueue[0], buffer)
			stream.partQueue = stream.partQueue[1:]
		case len(stream.replyQueue) > 0:
			f, ok = s.replyFrame(stream, stream.replyQueue[0], buffer)
			stream.replyQueue = stream.replyQueue[1:]
		default:
			last := len(stream.standInQueue) - 1
			if chunk := stream.standInQueue[last]; !stream.results.Has(chunk) {
				f, ok = s.resultFrame(stream, chunk, buffer)
			}
			stream.standInQueue = stream.standInQueue[:last]
		}
	}
	if ok {
		f.Plan, f.Step, f.Attempt, stream.sentAt = s.Plan, s.Step, s.Attempt, now
	}
	return f, ok
}

// isPartsTurn keeps the parts somewhat ahead of the replies, which cannot exist before them.
func (s *step) isPartsTurn(stream *stream) bool {
	const lead = 0.1
	if len(stream.partQueue) == 0 || len(stream.replyQueue) == 0 {
		return len(stream.partQueue) > 0
	}
	return s.TurnOf(stream.partQueue[0]) < s.TurnOf(stream.replyQueue[0].chunk)+lead
}

func (s *step) partFrame(stream *stream, chunk int, buffer []byte) (wire.Frame, bool) {
	f := wire.Frame{Kind: wire.Part, Chunk: uint32(chunk), Name: s.input.HandIn, Weight: s.input.Weight}
	switch {
	case stream.parts.Has(chunk) || stream.results.Has(chunk):
		return f, false
	case s.finished().Has(chunk) && s.Moved.Has(chunk):
		// The chunk has a new owner. The same bytes can spare it the work, and a dead member's part.
		return s.resultFrame(stream, chunk, buffer)
	}
	part, ok := s.ownPart(chunk, buffer)
	if ok {
		stream.parts.Add(chunk)
		f.Payload, f.Checksum = part, s.input.fingerprint.Checksum(chunk)
	}
	return f, ok
}

func (s *step) replyFrame(stream *stream, t task, buffer []byte) (wire.Frame, bool) {
	held, sent := s.means[t.group], stream.means[t.group]
	switch {
	case stream.results.Has(t.chunk):
		return wire.Frame{}, false
	case sent.Has(t.chunk) && t.group != s.GroupOf(stream.seat):
		return wire.Frame{}, false
	case s.finished().Has(t.chunk):
		return s.resultFrame(stream, t.chunk, buffer)
	case sent.Has(t.chunk) || !held.chunks.Has(t.chunk) || !stream.shared.Has(t.chunk):
		return wire.Frame{}, false
	}
	mean, ok := s.groupMean(t.group, t.chunk)
	if !ok {
		return wire.Frame{}, false
	}
	addTo(&stream.means, t.group, t.chunk)
	return wire.Frame{
		Kind: wire.Mean, Group: uint32(t.group), Chunk: uint32(t.chunk), Name: held.HandIn, Weight: held.Weight,
		Payload: append(buffer, mean...)[len(buffer):], Checksum: vector.Checksum(mean),
	}, true
}

func (s *step) resultFrame(stream *stream, chunk int, buffer []byte) (wire.Frame, bool) {
	data, ok := s.result.chunk(chunk, buffer)
	if !ok {
		return wire.Frame{}, false
	}
	stream.results.Add(chunk)
	return wire.Frame{
		Kind: wire.Result, Chunk: uint32(chunk), Name: s.result.tag, Payload: data, Checksum: s.result.fingerprint.Checksum(chunk),
	}, true
}

// tell posts a Have or a Lost.
func (s *step) tell(seat int, kind wire.Kind) {
	if seat == s.me {
		return
	}
	held := s.parts[seat]
	s.member.post(s.Seats[seat].Id, wire.Frame{
		Kind: kind, Plan: s.Plan, Step: s.Step, Attempt: s.Attempt, Name: held.HandIn,
		Payload: s.finished().Append(held.chunks.Append(nil)),
	})
}

// hear takes a neighbour's word for what it has.
func (s *step) hear(now time.Time, stream *stream, f wire.Frame) {
	parts, rest, _ := vector.ParseSet(f.Payload)
	results, _, ok := vector.ParseSet(rest)
	if !ok {
		return
	}
	if f.Kind == wire.Lost || (!stream.owes() && now.Sub(stream.sentAt) > lostAfter) {
		stream.parts, stream.abstained = nil, false
		if f.Attempt == s.Attempt || f.Kind == wire.Lost {
			stream.results, stream.means = nil, nil
		}
		s.route(stream)
	}
	if f.Name == s.parts[s.me].HandIn {
		stream.parts.AddAll(parts)
	}
	if f.Attempt == s.Attempt {
		stream.results.AddAll(results)
	}
}

// remind is the net under every other recovery: whatever was lost, wherever, its receiver asks again.
func (s *step) remind(now time.Time) {
	s.tasks, s.lostTasks = append(s.tasks, s.lostTasks...), nil
	if !s.IsMember(s.me) || s.member.handIns[s.Step] == nil {
		s.begun = now
		return
	}
	for seat, stream := range s.streams {
		if stream == nil || !s.IsMember(seat) {
			continue
		}
		patience := remindAfter << min(stream.reminders, 1)
		quietSince := slices.MaxFunc([]time.Time{stream.heardAt, stream.remindedAt, s.begun}, time.Time.Compare)
		reminderBytes := s.finished().Bytes() + s.parts[seat].chunks.Bytes()
		if now.Sub(quietSince) < patience || now.Sub(stream.remindedAt).Seconds() < float64(reminderBytes)/reminderBytesPerSecond {
			continue
		}
		if s.partsMissing(seat)+stream.theirs.CountWithout(s.finished())+stream.shared.CountWithout(s.finished()) > 0 {
			s.tell(seat, wire.Have)
			stream.remindedAt = now
			stream.reminders++
		}
	}
	if len(s.tasks) == 0 && now.Sub(s.sweptAt) > remindAfter {
		s.tasks, s.sweptAt = slices.Clone(s.dutyOrder), now // chunks that storage failed are tried again
	}
}
