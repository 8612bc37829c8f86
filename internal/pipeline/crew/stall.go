package crew

import (
	"cmp"
	"slices"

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

// WhoStalls returns the seat that has had the most parcels for which no neighbour has had one from it, if any has.
func WhoStalls(holders []Holder) (suspect Holder, isFound bool) {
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
	most := 0.0
	for _, h := range holders {
		if kept := h.keeps(sent[h.Peer]); h.Fault == 0 && h.Owed > 0 && kept > most {
			suspect, most = h, kept
		}
	}
	return suspect, most > 0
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
