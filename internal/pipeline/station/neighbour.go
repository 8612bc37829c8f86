package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	// A quiet neighbour gets no more microbatches.
	quietAfter = 1500 * time.Millisecond
	// The dealer is told of a silent one. A hiccup of 2 s, a heartbeat and TCP's next retry fit in this.
	silentAfter = 4 * time.Second
	// One that the dealer still hears has longer: on a full link, a connection can stall and have to be made anew.
	cutOffAfter = 10 * time.Second
)

// A fate is what has become of a ticket at the later of its two stations.
type fate int

const (
	arrived  fate = iota + 1 // it is here, and may still be handed back
	kept                     // it has gone on, so the sender needs no copy
	returned                 // it is handed back, for the sender to route anew
	lost                     // it is given up for good
)

// A neighbour is what a station knows of one peer of the stage before or after, in one step.
type neighbour struct {
	id, hop    uint64 // the hop is the neighbour itself, or a relay
	hopAddress string
	after      bool // it is in the next stage
	// windowBytes is the most that may be on its way to it through a relay.
	windowBytes int
	seal        seal // it has one if it is relayed

	heardAt   time.Time
	load      *pb.Load
	readyAt   time.Time // when its downlink has room for more
	pastLives []uint64
	// In all its lives: the microbatches that were routed to it and brought no gradient yet, and those that came from it.
	owed, brought int
	session

	written   uint32 // the number of the last note to it
	writtenAt time.Time
	told      *pb.Load // in that note
	urgent    bool     // the next note must not wait
}

// A session is the part of a neighbour that ends with its life.
type session struct {
	life              uint64
	read              uint32 // the number of its last note
	greeted           bool   // it knows this station's life, and so can take its frames
	arriving          map[uint32]*assembly
	timed, timedThere timing
	window            window
	owesEcho          bool // chunks have come through a relay, and their sender waits to hear of the note after them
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

func (n *neighbour) isOpen(now time.Time) bool {
	return n.after && n.greeted && pipeline.IsOpen(n.load) && now.Sub(n.heardAt) < quietAfter
}

// isVoid reports whether the sender of a ticket has said that it no longer waits for it.
func (n *neighbour) isVoid(ticket uint32) bool {
	return ticket <= n.issued && !slices.Contains(n.awaited, ticket)
}

// answer tells the sender of a microbatch, if it has one, what has become of it.
func (n *neighbour) answer(ticket uint32, f fate) {
	if n != nil {
		n.fates[ticket], n.urgent = f, true
	}
}

// keep tells the sender of a microbatch, in passing, that it needs no copy any more.
func (n *neighbour) keep(ticket uint32) {
	if n != nil {
		n.fates[ticket] = kept
	}
}

// waitsFor is as in pb.Shift. Only the dealer can say that a neighbour will not count what it has had.
func (s *Shift) waitsFor(now time.Time) uint64 {
	isStuck := now.Sub(s.openAt) > silentAfter
	for _, listed := range s.course.After {
		n := s.neighbour(listed.Id, true)
		waits := func(m *microbatch) bool { return m.to == n || (isStuck && m.phase == unrouted) }
		if n != nil && now.Sub(n.heardAt) > silentAfter && slices.ContainsFunc(s.held, waits) {
			return n.id
		}
	}
	return 0
}

// isSilent reports whether a neighbour in the next stage has been unheard for longer than a full link explains.
func (s *Shift) isSilent(now time.Time, n *neighbour) bool {
	if slices.ContainsFunc(s.course.After, func(listed *pb.Course_Neighbour) bool { return listed.Id == n.id }) {
		return now.Sub(n.heardAt) > cutOffAfter
	}
	return now.Sub(n.heardAt) > silentAfter
}

func (s *Shift) neighbour(id uint64, after bool) *neighbour {
	if i := slices.IndexFunc(s.neighbours, func(n *neighbour) bool { return n.id == id && n.after == after }); i >= 0 {
		return s.neighbours[i]
	}
	return nil
}

// addNeighbours has no opposite within a step, since gradients must go back the way they came.
func (s *Shift) addNeighbours(now time.Time, neighbours []*pb.Course_Neighbour, after bool) {
	for _, given := range neighbours {
		if s.isBarred(given.Id) {
			continue
		}
		known := s.neighbour(given.Id, after)
		n := cmp.Or(known, &neighbour{id: given.Id, after: after, heardAt: now, urgent: true})
		if given.Hop != given.Id && !n.seal.agree(s.sealKey, given.SealKey) {
			continue // a later course has the key, once the neighbour has reported it
		}
		if known == nil {
			s.neighbours = append(s.neighbours, n)
		}
		n.hop, n.hopAddress, n.windowBytes = given.Hop, given.HopAddress, max(int(given.WindowBytes), leastWindowBytes)
	}
}

// aheadMark is the Stage of a frame whose key is ahead.
const aheadMark = 1

func (s *Shift) frame(kind wire.Kind, n *neighbour) wire.Frame {
	f := wire.Frame{Kind: kind, Plan: s.course.Plan, Step: s.course.Step, Name: s.life ^ n.life, Routing: wire.Routing{From: s.id, To: n.id}}
	if s.course.Ahead {
		f.Stage = aheadMark
	}
	return f
}
