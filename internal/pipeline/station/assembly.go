package station

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/activation"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// mostWaitingBytes bounds what one neighbour can make a station hold for its trainer. An honest one sends far less.
const mostWaitingBytes = 256 << 20

// An assembly is a parcel that is arriving.
type assembly struct {
	size    int
	chunks  [][]byte // only what has come takes memory
	missing int
	begunAt time.Time
}

// add reports whether a chunk was the last one missing.
func (a *assembly) add(chunk int, payload []byte) (whole bool) {
	if a.chunks[chunk] != nil {
		return false
	}
	a.chunks[chunk] = append([]byte{}, payload...)
	a.missing--
	return a.missing == 0
}

// assemble takes a chunk of a parcel, and the parcel once it is whole.
func (s *Shift) assemble(now time.Time, n *neighbour, f wire.Frame) {
	ticket, size, chunk := f.Attempt, int(f.Group), int(f.Chunk)
	awaiting := slices.IndexFunc(s.held, func(m *microbatch) bool { return m.to == n && m.toTicket == ticket })
	wanted := awaiting >= 0 || (s.takesFrom(n) && n.fates[ticket] == 0 && !n.isVoid(ticket))
	fits := size <= activation.MostBytes(s.course.Pipeline.RoomBytes()) && chunk < chunks(size) && len(f.Payload) == min(chunkBytes, size-chunk*chunkBytes)
	if !wanted || !fits {
		return
	}
	a := n.arriving[ticket]
	if a == nil {
		if !n.after && s.isSwampedBy(n) {
			return
		}
		a = &assembly{size: size, chunks: make([][]byte, chunks(size)), missing: chunks(size), begunAt: now}
		n.arriving[ticket] = a
		s.countWaiting()
	}
	if a.size != size || !a.add(chunk, f.Payload) {
		return
	}
	delete(n.arriving, ticket)
	data := slices.Concat(a.chunks...)
	n.timed = timing{f.Microbatch, float32(s.access.received(size, now.Sub(a.begunAt)))}
	sighting := s.sightingOf(n)
	if sighting.Microbatches++; n.after {
		m := s.held[awaiting]
		m.phase, m.data, m.sighting, m.to, n.urgent = backward, data, sighting, nil, true
		n.owed--
	} else {
		s.take(&microbatch{
			number: f.Microbatch, countedIn: f.Coding, data: data, sighting: sighting, from: n, ticket: ticket, again: s.closesRing(), urgent: f.Weight > 0,
		})
		n.answer(ticket, arrived)
		n.brought++
		s.broughtBelow = max(s.broughtBelow, f.Microbatch+1)
	}
}

// takesFrom reports whether a neighbour may bring microbatches. Those of a dead life may have been dealt again.
func (s *Shift) takesFrom(n *neighbour) bool {
	life, named := s.lives[n.id]
	return !n.after && (!named || life == n.life)
}

func (s *Shift) sightingOf(n *neighbour) *pb.Sighting {
	if i := slices.IndexFunc(s.sightings, func(of *pb.Sighting) bool { return of.Id == n.id && of.Backward == n.after }); i >= 0 {
		return s.sightings[i]
	}
	s.sightings = append(s.sightings, &pb.Sighting{Id: n.id, Backward: n.after})
	return s.sightings[len(s.sightings)-1]
}

// isSwampedBy also counts the microbatches that their sender has disowned, and the gradients that it does not take.
func (s *Shift) isSwampedBy(n *neighbour) bool {
	const fewest, dealers = 8, 4
	waiting, untaken := len(n.arriving), 0
	for _, m := range s.held {
		if m.phase == returning && m.from == n {
			untaken++
		}
		if m.phase < ahead && (m.from == n || m.from == nil) && m.again == s.closesRing() {
			waiting++
		}
	}
	most := max(fewest, mostWaitingBytes/max(chunkBytes, s.course.Pipeline.RoomBytes()))
	return max(waiting, untaken) >= most || !s.hasRoomBeside(max(waiting, untaken)) || len(n.fates) >= fewest+dealers*int(s.course.Pipeline.Microbatches)
}

// However large a run's activations are, a station must hold some. So many are outside the budget.
const freeActivations = 17

// countWaiting charges the activations and gradients that are here or arriving, and returns how many they are.
func (s *Shift) countWaiting() (count int) {
	for _, shift := range s.shifts {
		for _, n := range shift.neighbours {
			count += len(n.arriving)
		}
		for _, m := range shift.held {
			if m.data != nil {
				count++
			}
		}
	}
	s.waiting.Set(int64(max(0, count-freeActivations)) * int64(s.course.GetPipeline().RoomBytes()))
	return count
}

// hasRoomBeside reports whether a neighbour that has some activations waiting may send one more. It must leave as many to the others.
func (s *Shift) hasRoomBeside(waiting int) bool {
	free, size := max(0, freeActivations-s.countWaiting()), int64(s.course.Pipeline.RoomBytes())
	return s.waiting.Admits(int64(waiting-free)*size, size)
}
