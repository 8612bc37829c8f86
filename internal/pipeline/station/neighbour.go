package station

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/wire"
)

const (
	heartbeatEvery = 700 * time.Millisecond
	// A change of load is worth a note this long after the last one.
	loadEvery = 300 * time.Millisecond
	// A quiet neighbour gets no more microbatches.
	quietAfter = 1500 * time.Millisecond
	// The microbatches at a silent one are lost. A hiccup of 2 s, a heartbeat and TCP's next retry fit in this.
	silentAfter = 4 * time.Second
	// One that the dealer still hears has longer: on a full link, a connection can stall and have to be made anew.
	cutOffAfter = 10 * time.Second
	// A note written this long after a parcel's last chunk cannot overtake it.
	overtakeWithin = 500 * time.Millisecond
)

// A fate is what has become of a ticket at the later of its two stations.
type fate int

const (
	arrived fate = iota + 1
	kept
	returned
	lost
)

// A link is what a station knows of one neighbour in one step.
type link struct {
	id, hop    uint64
	hopAddress string
	after      bool // it is in the next stage

	heardAt   time.Time
	load      *pb.Load
	readyAt   time.Time // when its downlink has room for more
	pastLives []uint64
	session

	written   uint32
	writtenAt time.Time
	told      *pb.Load
	urgent    bool
}

// A session is the part of a link that ends with the neighbour's life.
type session struct {
	life              uint64
	read              uint32 // the number of its last note
	greeted           bool   // it knows this station's life, and so can take its frames
	arriving          map[uint32]*assembly
	timed, timedThere timing
	// Of a neighbour before: its tickets that have arrived, and its word on which are void.
	fates   map[uint32]fate
	awaited []uint32
	issued  uint32
}

// A timing is the last parcel that came in one direction, and how fast.
type timing struct {
	microbatch uint64
	rate       float32
}

func (l *link) isOpen(now time.Time) bool {
	return l.after && l.greeted && pipeline.IsOpen(l.load) && now.Sub(l.heardAt) < quietAfter
}

func (l *link) isVoid(ticket uint32) bool {
	return ticket <= l.issued && !slices.Contains(l.awaited, ticket)
}

// answer tells the sender of a microbatch, if it has one, what has become of it.
func (l *link) answer(ticket uint32, f fate) {
	if l != nil {
		l.fates[ticket], l.urgent = f, true
	}
}

// keep tells the sender of a microbatch, in passing, that it needs no copy any more.
func (l *link) keep(ticket uint32) {
	if l != nil {
		l.fates[ticket] = kept
	}
}

// isGone reports whether a neighbour in the next stage is given up.
func (s *Station) isGone(now time.Time, l *link) bool {
	if slices.ContainsFunc(s.course.After, func(n *pb.Course_Neighbour) bool { return n.Id == l.id }) {
		return now.Sub(l.heardAt) > cutOffAfter
	}
	return now.Sub(l.heardAt) > silentAfter
}

func (s *Station) link(id uint64) *link {
	if i := slices.IndexFunc(s.links, func(l *link) bool { return l.id == id }); i >= 0 {
		return s.links[i]
	}
	return nil
}

// wire adds neighbours. None is removed within a step, since gradients must go back the way they came.
func (s *Station) wire(now time.Time, neighbours []*pb.Course_Neighbour, after bool) {
	for _, n := range neighbours {
		l := s.link(n.Id)
		if l == nil {
			l = &link{id: n.Id, after: after, heardAt: now, urgent: true}
			s.links = append(s.links, l)
		}
		l.hop, l.hopAddress = n.Hop, n.HopAddress
	}
}

// backlog counts the gradients that have yet to leave for a neighbour.
func (s *Station) backlog(l *link) (count uint32) {
	for _, m := range s.held {
		if m.phase == returning && m.from == l && m.isUnsent() {
			count++
		}
	}
	return count
}

// write sends the neighbour a note, if one is due.
func (s *Station) write(now time.Time, l *link, load *pb.Load) {
	since := now.Sub(l.writtenAt)
	if backlog := s.backlog(l); backlog > 1 {
		// A gradient must go back the way its microbatch came, so a slow way should bring fewer.
		load = proto.CloneOf(load)
		load.Queued += backlog - 1
	}
	news := !l.after && since >= loadEvery && (load.Open != l.told.GetOpen() || load.Held != l.told.GetHeld() || load.Queued != l.told.GetQueued())
	if !l.urgent && !news && (since < heartbeatEvery || !s.IsBusy()) {
		return
	}
	l.written, l.writtenAt, l.told, l.urgent = l.written+1, now, load, false
	note := &pb.Note{Life: s.life, YourLife: l.life, Number: l.written, Echo: l.read, Load: load, Issued: s.tickets}
	note.TimedMicrobatch, note.TimedRate = l.timed.microbatch, l.timed.rate
	for _, m := range s.held {
		if m.to == l {
			note.Awaited = append(note.Awaited, m.toTicket)
		}
		if p := &m.parcel; m.destination() == l && p.isSent(m) && p.followedBy == 0 && now.Sub(p.sentAt) > overtakeWithin {
			p.followedBy = l.written
		}
	}
	lists := map[fate]*[]uint32{arrived: &note.Arrived, kept: &note.Kept, returned: &note.Returned, lost: &note.Lost}
	for _, ticket := range slices.Sorted(maps.Keys(l.fates)) {
		*lists[l.fates[ticket]] = append(*lists[l.fates[ticket]], ticket)
	}
	f := s.frame(wire.Note, l)
	f.Payload, _ = proto.Marshal(note) // it has no strings, so it cannot fail
	s.letters = append(s.letters, Letter{l.hop, f})
}

func (s *Station) frame(kind wire.Kind, l *link) wire.Frame {
	return wire.Frame{Kind: kind, Plan: s.course.Plan, Step: s.course.Step, Name: s.life ^ l.life, Routing: wire.Routing{From: s.id, To: l.id}}
}

// read takes a neighbour's note.
func (s *Station) read(now time.Time, l *link, payload []byte) {
	note := &pb.Note{}
	if proto.Unmarshal(payload, note) != nil || slices.Contains(l.pastLives, note.Life) {
		return
	}
	if note.Life != l.life {
		s.meet(l, note.Life)
	}
	if !l.greeted {
		defer s.Tick(now) // the step's first microbatches wait for these greetings
	}
	if note.Number <= l.read {
		return
	}
	l.read, l.heardAt, l.load = note.Number, now, note.Load
	if l.greeted = note.YourLife == s.life; !l.greeted {
		l.urgent = true // and its tickets are those of another life of this station
		return
	}
	if timed := (timing{note.TimedMicrobatch, note.TimedRate}); timed != l.timedThere {
		l.timedThere = timed
		s.access.sent(timed.microbatch, float64(timed.rate))
	}
	if l.after {
		s.readFates(l, note)
	} else {
		s.readAwaited(l, note)
	}
	for _, m := range s.held {
		if p := &m.parcel; m.destination() == l && p.followedBy != 0 && note.Echo >= p.followedBy {
			*p = parcel{exposed: true} // a later note has arrived and the parcel has not, so a connection broke
		}
	}
}

// meet begins a session with a life of the neighbour. Whatever an earlier life had is gone.
func (s *Station) meet(l *link, life uint64) {
	s.withdraw(l, true)
	s.readAwaited(l, &pb.Note{Issued: ^uint32(0)})
	const livesKept = 16
	l.pastLives = append(l.pastLives[max(0, len(l.pastLives)-livesKept):], l.life)
	l.session, l.urgent = session{life: life, arriving: map[uint32]*assembly{}, fates: map[uint32]fate{}}, true
}

func (s *Station) readFates(l *link, note *pb.Note) {
	for _, m := range slices.Clone(s.held) {
		switch {
		case m.to != l:
		case slices.Contains(note.Returned, m.toTicket):
			m.reroute()
		case slices.Contains(note.Lost, m.toTicket):
			s.lose(m)
		case slices.Contains(note.Kept, m.toTicket):
			m.phase, m.data = ahead, nil
			m.from.keep(m.ticket)
		case slices.Contains(note.Arrived, m.toTicket):
			m.phase = ahead
			m.from.keep(m.ticket)
		}
	}
}

func (s *Station) readAwaited(l *link, note *pb.Note) {
	l.awaited, l.issued = note.Awaited, note.Issued
	maps.DeleteFunc(l.fates, func(ticket uint32, _ fate) bool { return l.isVoid(ticket) })
	maps.DeleteFunc(l.arriving, func(ticket uint32, _ *assembly) bool { return l.isVoid(ticket) })
	for _, m := range slices.Clone(s.held) {
		if m.from != l || !l.isVoid(m.ticket) {
			continue
		}
		// If it is unfinished, it can still count here and in the later stages.
		if m.from = nil; m.phase == returning {
			s.release(m)
		}
	}
}
