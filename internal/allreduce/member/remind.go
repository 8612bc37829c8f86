package member

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// A receiver that waits this long for a neighbour reminds it of what it has.
	remindAfter = 2 * time.Second
	// A sender that has been done for this long takes a reminder to mean that the rest was lost.
	lostAfter = 1500 * time.Millisecond
	// A reminder has a bit for each chunk. For a large vector, frequent ones would fill a slow link.
	reminderBytesPerSecond = 2000
)

// tell posts a Have or a Lost.
func (s *step) tell(seat int, kind wire.Kind) { s.tellOf(seat, kind, 0) }

// tellOf is tell with a Group, which may be wire.OnlySums.
func (s *step) tellOf(seat int, kind wire.Kind, group uint32) {
	if seat == s.me || !s.Lists(seat) {
		return
	}
	if kind == wire.Lost && group != wire.OnlySums {
		s.toldLost.Add(seat)
	}
	held := s.parts[seat]
	s.member.post(s.Seats[seat].Id, wire.Frame{
		Kind: kind, Plan: s.Plan, Stage: s.Stage, Step: s.Step, Attempt: s.Attempt, Group: group, Name: held.HandIn, Coding: s.CodingsTag(),
		Payload: s.appendDrafts(s.finished().Append(held.chunks.Append(nil))),
	})
}

// hear takes a neighbour's word for what it has.
func (s *step) hear(now time.Time, stream *stream, f wire.Frame) {
	parts, rest, _ := vector.ParseSet(f.Payload)
	results, rest, ok := vector.ParseSet(rest)
	if !ok {
		return
	}
	stream.drafts = parseDrafts(rest)
	if f.Coding != s.CodingsTag() { // if its codings are the newer, those chunks are struck off when they arrive here
		parts.RemoveAll(s.recodedOwn)
		results.RemoveAll(s.recoded)
	}
	onlySums := f.Group == wire.OnlySums
	if f.Kind == wire.Lost && !onlySums {
		stream.firstCopies, stream.otherCopies, stream.copied = nil, nil, nil
		// A broken connection loses frames both ways, but only one end knows of it if the other has restarted.
		if !s.toldLost.Has(stream.seat) {
			s.tell(stream.seat, wire.Lost)
		}
	}
	if f.Kind == wire.Lost || (!stream.owesRound() && now.Sub(stream.sentAt) > lostAfter) {
		if !onlySums {
			stream.parts, stream.previewed, stream.abstained = nil, nil, false
		}
		if f.Attempt == s.Attempt || f.Kind == wire.Lost {
			stream.results, stream.means, stream.standInFor = nil, nil, nil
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

// remindOf tells a neighbour what is here, unless it was told too lately.
func (s *step) remindOf(now time.Time, stream *stream) {
	reminderBytes := (1+len(s.drafts))*s.finished().Bytes() + s.parts[stream.seat].chunks.Bytes()
	if now.Sub(stream.remindedAt).Seconds() >= float64(reminderBytes)/reminderBytesPerSecond {
		s.tell(stream.seat, wire.Have)
		stream.remindedAt = now
		stream.reminders++
	}
}

// remind is the net under every other recovery: whatever was lost, wherever, its receiver asks again.
func (s *step) remind(now time.Time) {
	s.tasks, s.lostTasks = append(s.tasks, s.lostTasks...), nil
	s.dropDrafts(func(d *draft) bool { return d.layout.IsPlain() && now.Sub(d.endedAt) > plainDraftLasts })
	if !s.Works(s.me) || !s.hasBegun() {
		s.begun = now
		return
	}
	for seat, stream := range s.streams {
		if stream == nil || !s.Works(seat) {
			continue
		}
		patience := remindAfter << min(stream.reminders, 1)
		quietSince := slices.MaxFunc([]time.Time{stream.heardAt, stream.remindedAt, s.begun}, time.Time.Compare)
		if now.Sub(quietSince) >= patience && s.partsMissing(seat)+stream.theirs.CountWithout(s.finished())+stream.shared.CountWithout(s.finished()) > 0 {
			s.remindOf(now, stream)
		}
	}
	if len(s.tasks) == 0 && now.Sub(s.sweptAt) > remindAfter {
		s.tasks, s.sweptAt = slices.Clone(s.dutyOrder), now // chunks that storage failed are tried again
	}
}

// hasBegun reports whether this peer should be hearing from its neighbours. One that is no member has no hand-in to go by.
func (s *step) hasBegun() bool {
	if !s.IsMember(s.me) {
		return s.member.pace.GetBusy()
	}
	return s.member.handIns[s.Step] != nil || s.Seats[s.me].HandIn == allreduce.NoData
}
