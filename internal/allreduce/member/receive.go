package member

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// earlyBudgetBytes bounds the frames, of all stages, that wait for a schedule which their sender got first.
const earlyBudgetBytes = 16 << 20

// An earlyFrame came before the order that explains it.
type earlyFrame struct {
	from  uint64
	frame wire.Frame
}

// Receive takes a frame from another peer. It does not keep the payload.
func (m *Member) Receive(now time.Time, from uint64, f wire.Frame) {
	switch f.Kind {
	case wire.Filler:
	case wire.Want, wire.Kept, wire.Lack:
		m.receiveFetch(now, from, f)
	default:
		switch s, g := m.step, m.guestIn(f.Stage); {
		case g != nil && f.Plan == g.step.Plan && f.Step == g.step.Step:
			g.Receive(now, from, f)
		case s == nil || s.isBefore(f):
			m.keepEarly(from, f)
		case !s.over && f.Plan == s.Plan && f.Stage == s.Stage && f.Step == s.Step:
			s.receive(now, from, f)
		}
	}
}

// heldBytes is the memory that a frame takes while it waits.
func heldBytes(f wire.Frame) int {
	const overheadBytes = 128
	return len(f.Payload) + overheadBytes
}

// keepEarly makes room in the stage that has the most.
func (m *Member) keepEarly(from uint64, f wire.Frame) {
	f.Payload = bytes.Clone(f.Payload)
	m.early = append(m.early, earlyFrame{from, f})
	m.earlyBytes += heldBytes(f)
	for {
		fullest, held := m.host.countEarly(), &m.host.earlyHeld
		if held.Bytes() <= max(0, min(earlyBudgetBytes, 3*held.SpareBytes())) { // which leaves some for the relays
			return
		}
		oldest := &fullest.early[0]
		fullest.lostFrom[oldest.from] = true
		fullest.earlyBytes -= heldBytes(oldest.frame)
		*oldest, fullest.early = earlyFrame{}, fullest.early[1:]
	}
}

// countEarly brings the host's account up to date, and returns the stage that has the most.
func (m *Member) countEarly() (fullest *Member) {
	fullest, bytes := m, m.earlyBytes
	for _, g := range m.guests {
		bytes += g.earlyBytes
		if g.earlyBytes > fullest.earlyBytes {
			fullest = g.Member
		}
	}
	m.earlyHeld.Set(int64(bytes))
	return fullest
}

// receiveEarly looks again at the early frames, after an order.
func (m *Member) receiveEarly(now time.Time) {
	early := m.early
	m.early, m.earlyBytes = nil, 0
	for _, e := range early {
		m.Receive(now, e.from, e.frame)
	}
}

// isBefore reports whether a frame belongs to a schedule that has not arrived yet.
func (s *step) isBefore(f wire.Frame) bool {
	if f.Stage != s.Stage {
		return f.Step+recentSteps > s.Step // the peer is about to be moved there, or to be its guest
	}
	if f.Plan != s.Plan || f.Step != s.Step {
		return f.Plan >= s.Plan && f.Step >= s.Step
	}
	return f.Kind != wire.Part && f.Kind != wire.Copy && f.Kind != wire.Preview && f.Attempt > s.Attempt
}

func (s *step) receive(now time.Time, from uint64, f wire.Frame) {
	seat, seated := s.Seat(from)
	if !seated && s.Excerpt != nil {
		s.member.keepEarly(from, f) // the next may list it
	}
	if !seated || seat == s.me {
		return
	}
	if f.Kind == wire.Correction {
		if f.Attempt != s.Attempt {
			return
		}
		s.correct(&f)
	}
	if vector.Checksum(f.Payload) != f.Checksum {
		s.tell(seat, wire.Lost)
		return
	}
	stream := s.stream(seat)
	if f.Kind == wire.Have || f.Kind == wire.Lost {
		s.hear(now, stream, f)
		return
	}
	if f.Kind != wire.Copy {
		stream.heardAt, stream.reminders = now, 0
	}
	chunk := int(f.Chunk)
	// A frame without a name would leave its chunk to pass for one of the next name heard.
	if chunk >= s.Layout.Chunks() || f.Name == 0 {
		return
	}
	coding, sizeBytes := s.shape(seat, &f)
	isPart, current := f.Kind == wire.Part || f.Kind == wire.Copy, f.Attempt == s.Attempt && s.Works(seat) && s.Works(s.me)
	switch group := int(f.Group); {
	case f.Kind == wire.Preview && !s.isQuantized() && len(f.Payload) == s.Layout.Size(chunk):
		s.receivePreview(stream, f)
	case f.Kind == wire.Alias && !s.isQuantized() && f.Weight > 0 && allreduce.CheckWeight(s.Bounds, f.Weight) == nil:
		s.receiveAlias(stream, f)
	case f.Coding != coding && (isPart || current):
		s.member.keepEarly(from, f) // its sender may have had a new coding first
	case len(f.Payload) != sizeBytes || (isPart && allreduce.CheckWeight(s.Bounds, f.Weight) != nil):
	case f.Kind == wire.Part:
		s.receivePart(seat, chunk, f)
	case f.Kind == wire.Copy:
		s.receiveCopy(stream, f)
	case current && s.isUnauthorised(seat, f):
		s.member.keepEarly(from, f) // the next schedule may bear it out
	case f.Kind == wire.Mean && current && group < len(s.means) && f.Weight >= 0 && !math.IsInf(f.Weight, 0):
		s.receiveMean(group, chunk, f)
	case f.Kind == wire.Result && current:
		stream.results.Add(chunk)
		s.receiveResult(chunk, f)
	}
}

func (s *step) receivePart(seat, chunk int, f wire.Frame) {
	held, named := &s.parts[seat], allreduce.Contribution{HandIn: f.Name, Weight: f.Weight}
	if !held.Known() {
		held.Contribution = named
		if f.Weight == 0 {
			s.tasks = slices.Clone(s.dutyOrder)
		}
	}
	if held.Contribution != named {
		// A restarted trainer. If the conductor has not said which hand-in counts, it must.
		s.conflict = s.conflict || (s.Seats[seat].HandIn == 0 && s.IsMember(seat))
		return
	}
	if held.has(chunk) {
		return
	}
	if !s.put(Key{seat, chunk}, f.Payload, f.Checksum) {
		return
	}
	held.chunks.Add(chunk)
	s.offerToMirror(Key{seat, chunk})
	if s.isReady(s.GroupOf(seat), chunk) {
		s.tasks = append(s.tasks, task{s.GroupOf(seat), chunk})
	}
}

func (s *step) receiveMean(group, chunk int, f wire.Frame) {
	if !s.keepMean(group, chunk, allreduce.Contribution{HandIn: f.Name, Weight: f.Weight}, f.Payload) {
		return
	}
	for mine, duty := range s.duty {
		if duty.Has(chunk) {
			s.tasks = append(s.tasks, task{mine, chunk})
		}
	}
}
