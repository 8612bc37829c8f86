package crew

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
)

// A worker may swallow microbatches, and say that it only waits, as all its neighbours do. The table cannot tell them apart,
// but the neighbours' counts of the parcels that they have had can.

// A Holder is a seat, with what its peer says that it has had.
type Holder struct {
	step.SeatView
	Sightings []*pb.Sighting
}

type parcels struct{ activations, gradients int }

func (p *parcels) add(s *pb.Sighting) {
	if s.Backward {
		p.gradients += int(s.Microbatches)
	} else {
		p.activations += int(s.Microbatches)
	}
}

// sentBy counts, by peer, the parcels that its neighbours have had from it.
func sentBy(holders []Holder) map[uint64]parcels {
	sent, isHeard := map[uint64]parcels{}, map[step.Worker]bool{}
	for _, witness := range holders {
		for _, sighting := range witness.Sightings {
			if count := sent[sighting.Id]; !isHeard[witness.Worker] {
				count.add(sighting)
				sent[sighting.Id] = count
			}
		}
		isHeard[witness.Worker] = true
	}
	return sent
}

// WhoStalls returns the seat that has had the most parcels for which no neighbour has had one from it, if any has.
func WhoStalls(holders []Holder) (suspect Holder, isFound bool) {
	sent, most := sentBy(holders), 0.0
	for _, h := range holders {
		if kept := h.keeps(sent[h.Peer]); h.Fault == 0 && h.Owed > 0 && kept > most {
			suspect, most = h, kept
		}
	}
	return suspect, most > 0
}

// A Backlog times the seat that keeps the most parcels, while others of its stage have nothing left to do or to send.
// Its cells may all be counted, so that it has none to shed, while their parcels trickle through an uplink that has collapsed.
type Backlog struct {
	seat, sent int // as the timing began
	since      time.Time
}

// WhoTrickles returns that seat if its parcels would take longer than some time, and than the others would for all its cells.
func (b *Backlog) WhoTrickles(now, openedAt time.Time, holders []Holder, least time.Duration) (suspect Holder, isFound bool) {
	suspect, isFound = WhoStalls(holders)
	sent, idleCells := sentBy(holders), 0
	for _, h := range holders {
		if h.Stage == suspect.Stage && h.Fault == 0 && h.Left+h.Queued == 0 && h.keeps(sent[h.Peer]) <= 0 {
			idleCells += h.Owed
		}
	}
	own := sent[suspect.Peer]
	if !isFound || idleCells == 0 || b.seat != suspect.Number {
		*b = Backlog{suspect.Number, own.activations + own.gradients, now}
		return suspect, false
	}
	timed, passedOn := now.Sub(b.since), max(0.5, float64(own.activations+own.gradients-b.sent))
	repairS := b.since.Sub(openedAt).Seconds() * float64(suspect.Owed) / float64(idleCells)
	// One whose receiver holds it back has nothing queued.
	return suspect, suspect.Queued > 1 && timed > least/2 && timed.Seconds()*suspect.keeps(own)/passedOn > max(least.Seconds(), repairS)
}

// keeps counts what has gone into a seat and not come out. A first stage's gradients end in its sum. It needs no parcel to
// begin, so to have nothing under way is held against it too, but for less, as in a ring it may wait for losses.
func (h Holder) keeps(sent parcels) float64 {
	var had parcels
	for _, sighting := range h.Sightings {
		had.add(sighting)
	}
	if h.Stage > 0 {
		return float64(had.activations + had.gradients - sent.activations - sent.gradients)
	}
	kept := float64(max(had.activations-sent.gradients, had.activations+had.gradients-(h.Owed-h.Left)))
	if h.Left > 0 && sent.activations <= had.gradients {
		return max(kept, 0.5)
	}
	return kept
}

// WhoDenies returns the neighbour that says it has had the least of its parcels from a seat. Either may be the liar.
func WhoDenies(holders []Holder, sender step.Assignment) (suspect Holder, isFound bool) {
	links := slices.Concat(sender.After, sender.Before)
	if len(links) == 0 {
		return suspect, false
	}
	share := func(link step.Link) float64 {
		had := 0
		for _, sighting := range holders[link.Seat.Number-1].Sightings {
			if sighting.Id == sender.Seat.Peer {
				had += int(sighting.Microbatches)
			}
		}
		return float64(had) / float64(link.Cells.CountWithout())
	}
	least := slices.MinFunc(links, func(a, b step.Link) int { return cmp.Compare(share(a), share(b)) })
	return holders[least.Seat.Number-1], true
}
