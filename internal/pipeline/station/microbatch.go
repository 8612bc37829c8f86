package station

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

const (
	// A station that has become this many times slower hands back what it has not begun.
	slowdown = 2
	// That takes about this long, so it is not done for one slow pass.
	resendingS = 1
	// No more than this and a second's work is on its way to one neighbour, so that little has to be taken back.
	mostUnseen = 4
)

// A phase is how far a microbatch has come at this station.
type phase int

const (
	forward   phase = iota // it waits for the trainer, or is with it
	unrouted               // its activation waits for the uplink
	leaving                // a neighbour is chosen, and has not said that it arrived
	ahead                  // it is in the later stages
	backward               // its gradient waits for the trainer, or is with it
	returning              // it is counted here, and its gradient is on its way back
)

// A microbatch is one that the station holds. Each sending of it has a ticket, by which the two ends speak of it.
type microbatch struct {
	number uint64
	phase  phase
	// again is set if it has come round a ring. Its one task, the loss, takes it from forward to returning.
	again bool
	// countedIn has a bit for each stage that counted it before it was dealt again.
	countedIn   uint64
	withTrainer bool
	// urgent is set if it has passed a peer that is to hand in early. It then goes first, there and back.
	urgent bool
	// kept is set once the next stage has said that it will not hand it back. No copy is left here then.
	kept bool
	// data is what the phase needs: the trainer's next input, or its last output.
	data     []byte
	sighting *pb.Sighting // of the neighbour that has sent the trainer's next input
	takenAt  float64      // the station's rate then
	from     *neighbour   // nil in the first stage, and when the sender no longer waits
	ticket   uint32       // the sender's
	to       *neighbour   // nil unless it is leaving or ahead
	toTicket uint32       // this station's
	parcel   parcel
}

// needsTrainer reports whether the microbatch waits for the trainer.
func (m *microbatch) needsTrainer() bool {
	return (m.phase == forward || m.phase == backward) && !m.withTrainer
}

// priority is least for the urgent. Then come activations: the later stages wait for them, while gradients can wait for the end.
func (m *microbatch) priority() int {
	if m.urgent {
		return int(m.phase)
	}
	return int(returning + 1 + m.phase)
}

// pass is the one that a microbatch needs the trainer for.
func (m *microbatch) pass() Pass {
	switch {
	case m.again:
		return Loss
	case m.phase == backward:
		return Backward
	}
	return Forward
}

func (s *Shift) take(m *microbatch) {
	m.urgent = m.urgent || s.course.Leads
	m.takenAt, _ = s.capacity(s.tickedAt)
	if m.countedIn != 0 {
		s.enter(&s.repeats, m.number)
	}
	if s.held = append(s.held, m); m.again {
		s.takenAgain++
	} else {
		s.taken++
	}
}

func (s *Shift) release(m *microbatch) {
	s.held = slices.DeleteFunc(s.held, func(other *microbatch) bool { return other == m })
	if m.phase > forward && m.phase < returning {
		s.desk.forget(m.number)
	}
	if m.phase == returning && !m.again {
		s.settled++
	}
}

// lose gives a microbatch up for good. The earlier stages will not count it, but later ones may have.
func (s *Shift) lose(m *microbatch) {
	if m.phase != returning && !m.again { // the peer that it was dealt to accounts for it
		s.lost++
		if !s.isRepeat(m) {
			s.desk.lose(m.number)
		}
	}
	if m.to != nil {
		s.doubts = append(s.doubts, doubt{m.number, m.to.id})
	}
	m.from.answer(m.ticket, lost)
	s.release(m)
}

// canGoBack reports whether the microbatch's sender still has a copy, and waits.
func (m *microbatch) canGoBack() bool { return m.from != nil && m.from.fates[m.ticket] == arrived }

// handBack is for a microbatch that no later stage can have.
func (s *Shift) handBack(m *microbatch) {
	if !m.canGoBack() {
		s.lose(m)
		return
	}
	m.from.answer(m.ticket, returned)
	s.release(m)
}

// reroute is for a microbatch that its neighbour cannot have, or has handed back.
func (m *microbatch) reroute() {
	delete(m.to.arriving, m.toTicket)
	m.to.urgent = true
	m.phase, m.to = unrouted, nil
}

// withdraw takes back what a quiet neighbour cannot have yet. If it is barred or has restarted, the rest is lost.
func (s *Shift) withdraw(n *neighbour, gone bool) {
	for _, m := range slices.Clone(s.held) {
		switch {
		case m.to != n:
		case !m.parcel.exposed:
			m.reroute()
		case gone:
			s.noteLossAt(m)
			s.lose(m)
		}
	}
}

// noteLossAt is for a microbatch that the station gives up by itself, and not on its neighbour's word.
func (s *Shift) noteLossAt(m *microbatch) {
	if s.lostAt == 0 && m.to != nil && m.parcel.exposed {
		s.lostAt = m.to.id
	}
}

// shed hands back the microbatches that would do better elsewhere.
func (s *Shift) shed(now time.Time, load *pb.Load) {
	stranded := s.early || now.Sub(s.openAt) > quietAfter
	isBacklogged := float64(load.Queued) > resendingS*float64(load.Rate) && !s.course.Pipeline.EqualMicrobatches
	for _, m := range slices.Clone(s.held) {
		switch {
		case m.phase > unrouted || m.withTrainer:
		case !s.canCompute(m):
			s.lose(m)
		case !m.canGoBack():
			if !s.desk.serves() && now.Sub(s.openAt) > silentAfter {
				s.lose(m) // no later stage has it, so the dealer can give it to a peer that has a trainer
			}
		case stranded || (m.phase == forward && isBacklogged && slowdown*float64(load.Rate) < m.takenAt):
			s.handBack(m)
		}
	}
}

func (s *Shift) shuns(n *neighbour) bool { return slices.Contains(s.course.Shunned, n.id) }

// waitsForAnother gives the other neighbours a moment to open. In a short step, the first to do so would get all.
func (s *Shift) waitsForAnother(now time.Time, n *neighbour) bool {
	isOther := func(other *neighbour) bool { return other.after && !s.shuns(other) }
	return s.shuns(n) && now.Sub(s.begunAt) < quietAfter && slices.ContainsFunc(s.neighbours, isOther)
}

// route chooses a neighbour for a microbatch, and reports whether there was one. It is called as late as can be,
// when the uplink is free.
func (s *Shift) route(now time.Time, m *microbatch) bool {
	var best *neighbour
	var bestUnseen int
	var least float64
	rate, _ := s.capacity(now)
	rate = min(rate, float64(s.course.Rate))
	for _, n := range s.neighbours {
		if !n.isOpen(now) || s.waitsForAnother(now, n) {
			continue
		}
		candidate := pipeline.Candidate{Load: n.load, Owed: n.owed, OwedS: float64(n.owed) / rate}
		for _, other := range s.held {
			if other.to == n && other.phase == leaving {
				candidate.Unseen++
			}
		}
		cost := candidate.Cost(s.course, m.number)
		if s.shuns(n) {
			cost = math.Inf(1)
		}
		if candidate.HasRoom() && (best == nil || cost < least) {
			best, bestUnseen, least = n, candidate.Unseen, cost
		}
	}
	if best == nil || float64(bestUnseen) >= mostUnseen+float64(best.load.Rate) {
		return false
	}
	s.tickets++
	best.owed++
	m.phase, m.to, m.toTicket, m.parcel = leaving, best, s.tickets, parcel{}
	return true
}
