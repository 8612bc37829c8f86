package station

import (
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	heartbeatEvery = 700 * time.Millisecond
	// A change of load is worth a note this long after the last one.
	loadEvery = 300 * time.Millisecond
	// A note written this long after a parcel's last chunk cannot overtake it.
	overtakeWithin = 500 * time.Millisecond
	// The Chunk of a note to a neighbour after.
	goesForward = 1
)

// writeNote sends the neighbour a note, if one is due.
func (s *Shift) writeNote(now time.Time, n *neighbour, load *pb.Load) {
	if backlog := s.backlog(n); backlog > 1 {
		// A gradient must go back the way its microbatch came, so a slow way should bring fewer.
		load = proto.CloneOf(load)
		load.Queued += backlog - 1
	}
	if !s.isNoteDue(now, n, load) {
		return
	}
	n.written, n.writtenAt, n.told, n.urgent = n.written+1, now, load, false
	for _, m := range s.held {
		if p := &m.parcel; m.destination() == n && m.isAllSent() && p.followedBy == 0 && now.Sub(p.sentAt) > overtakeWithin {
			p.followedBy = n.written
		}
	}
	n.window.mark(n.written)
	f := s.frame(wire.Note, n)
	if n.after {
		f.Chunk = goesForward
	}
	f.Payload, _ = proto.Marshal(s.noteFor(n)) // it has no strings, so it cannot fail
	s.letters = append(s.letters, Letter{n.hop, n.wrap(f)})
}

func (s *Shift) isNoteDue(now time.Time, n *neighbour, load *pb.Load) bool {
	since := now.Sub(n.writtenAt)
	changed := load.Open != n.told.GetOpen() || load.Held != n.told.GetHeld() || load.Queued != n.told.GetQueued()
	return n.urgent || (changed && !n.after && since >= loadEvery) || (s.isBusy() && since >= heartbeatEvery)
}

// noteFor says all that stands between the station and a neighbour, so that a lost note does no harm.
func (s *Shift) noteFor(n *neighbour) *pb.Note {
	note := &pb.Note{
		Life: s.life, YourLife: n.life, Number: n.written, Echo: n.read, Load: n.told, Issued: s.tickets,
		TimedMicrobatch: n.timed.microbatch, TimedRate: n.timed.rate,
	}
	for _, m := range s.held {
		if m.to == n {
			note.Awaited = append(note.Awaited, m.toTicket)
		}
	}
	lists := map[fate]*[]uint32{arrived: &note.Arrived, kept: &note.Kept, returned: &note.Returned, lost: &note.Lost}
	for _, ticket := range slices.Sorted(maps.Keys(n.fates)) {
		list := lists[n.fates[ticket]]
		*list = append(*list, ticket)
	}
	return note
}

// backlog counts the gradients that have yet to leave for a neighbour.
func (s *Shift) backlog(n *neighbour) (count uint32) {
	for _, m := range s.held {
		if m.phase == returning && m.from == n && m.isUnsent() {
			count++
		}
	}
	return count
}

// readNote takes a neighbour's note.
func (s *Shift) readNote(now time.Time, n *neighbour, payload []byte) {
	note := &pb.Note{}
	if proto.Unmarshal(payload, note) != nil || note.Life == 0 || slices.Contains(n.pastLives, note.Life) {
		return
	}
	if note.Life != n.life {
		s.meet(n, note.Life)
	}
	if !n.greeted {
		defer s.Tick(now) // the step's first microbatches wait for these greetings
	}
	if note.Number <= n.read {
		return
	}
	n.read, n.heardAt, n.load = note.Number, now, credible(note.Load)
	n.greeted = note.YourLife == s.life
	if !n.greeted {
		n.urgent = true // and its tickets are those of another life of this station
		return
	}
	n.window.echo(note.Echo)
	n.urgent, n.owesEcho = n.urgent || n.owesEcho, false
	if timed := (timing{note.TimedMicrobatch, note.TimedRate}); timed != n.timedThere && (timed.rate == 0 || pipeline.IsPositive(timed.rate)) {
		n.timedThere = timed
		s.access.sent(timed.microbatch, float64(timed.rate))
	}
	if n.after {
		s.readFates(n, note)
	} else {
		s.readAwaited(n, note)
	}
	for _, m := range s.held {
		if p := &m.parcel; m.destination() == n && p.followedBy != 0 && note.Echo >= p.followedBy {
			*p = parcel{exposed: true} // a later note has arrived and the parcel has not, so a connection broke
		}
	}
}

// credible returns a neighbour's load, or nil if its figures make no sense.
func credible(load *pb.Load) *pb.Load {
	if !pipeline.IsSound(load) {
		return nil
	}
	return load
}

// meet begins a session with a life of the neighbour. Whatever an earlier life had is gone.
func (s *Shift) meet(n *neighbour, life uint64) {
	s.withdraw(n, true)
	s.readAwaited(n, &pb.Note{Issued: math.MaxUint32}) // which makes every ticket void
	const livesKept = 16
	n.pastLives = append(n.pastLives[max(0, len(n.pastLives)-livesKept):], n.life)
	n.session, n.urgent = session{life: life, arriving: map[uint32]*assembly{}, fates: map[uint32]fate{}}, true
}

// readFates takes what a neighbour after says of the microbatches that were sent to it.
func (s *Shift) readFates(n *neighbour, note *pb.Note) {
	for _, m := range slices.Clone(s.held) {
		switch {
		case m.to != n:
		case slices.Contains(note.Returned, m.toTicket) && !m.kept:
			m.reroute()
		case slices.Contains(note.Returned, m.toTicket) || slices.Contains(note.Lost, m.toTicket):
			m.to = nil // which answers for it from here on
			s.lose(m)
		case slices.Contains(note.Kept, m.toTicket):
			m.phase, m.data, m.kept, m.parcel.exposed = ahead, nil, true, true
			m.from.keep(m.ticket)
		case slices.Contains(note.Arrived, m.toTicket):
			m.phase = ahead
			m.from.keep(m.ticket)
		}
	}
}

// readAwaited takes which of its microbatches a neighbour before still waits for, and forgets the others.
func (s *Shift) readAwaited(n *neighbour, note *pb.Note) {
	n.awaited, n.issued = note.Awaited, note.Issued
	maps.DeleteFunc(n.fates, func(ticket uint32, _ fate) bool { return n.isVoid(ticket) })
	maps.DeleteFunc(n.arriving, func(ticket uint32, _ *assembly) bool { return n.isVoid(ticket) })
	for _, m := range slices.Clone(s.held) {
		if m.from != n || !n.isVoid(m.ticket) {
			continue
		}
		// If it is unfinished, it can still count here and in the later stages.
		m.from = nil
		if m.phase == returning {
			s.release(m)
		}
	}
}
