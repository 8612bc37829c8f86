package step

import (
	"cmp"
	"slices"
)

// A worker may swallow microbatches, and say that it only waits, as all its neighbours do. The table cannot tell them apart,
// but the neighbours' counts of the parcels that they have had can.

// findSwallower names the seat that is to be timed though it admits no backlog, if nothing else explains why the step is not done.
// A neighbour may be denying what that one has sent, so after each such fence it is the neighbour's turn.
func (s *Step) findSwallower(w watch) {
	s.swallower = nil
	isReady := map[Worker]bool{}
	for _, c := range slices.Concat(w.rosters[0]...) {
		isReady[c.Worker] = c.works() && !c.IsUnready && !w.paces[c.Worker].isUnheard()
	}
	explains := func(seat *seat) bool {
		return !seat.isFenced() && (seat.queued > 0 || (seat.left() > 0 && !isReady[seat.Worker]))
	}
	if s.phase != Computing || s.unmannedStage >= 0 || (slices.ContainsFunc(s.seats, explains) && s.barren < s.patience) {
		return
	}
	if s.swallower = s.whoKeepsMost(); s.swallower != nil && s.swallowers%2 == 1 {
		s.swallower = s.whoDenies(s.swallower)
	}
}

// WhoHoldsUp returns the seat that has had the most parcels for which no neighbour has had one from it, if any has.
func (s *Step) WhoHoldsUp() (view SeatView, isFound bool) {
	if suspect := s.whoKeepsMost(); suspect != nil {
		return suspect.view(), true
	}
	return view, false
}

func (s *Step) whoKeepsMost() (suspect *seat) {
	sent, isHeard := map[uint64]Parcels{}, map[Worker]bool{}
	for _, witness := range slices.Backward(s.seats) { // a worker's last seat has the counts of all
		if !isHeard[witness.Worker] {
			for _, had := range witness.had {
				sent[had.From] = sent[had.From].plus(had.Parcels)
			}
		}
		isHeard[witness.Worker] = true
	}
	most := 0.0
	for _, seat := range s.seats {
		if kept := seat.keeps(sent[seat.Peer]); !seat.isFenced() && !isEmpty(seat.owes) && kept > most {
			suspect, most = seat, kept
		}
	}
	return suspect
}

func (p Parcels) plus(other Parcels) Parcels {
	return Parcels{p.Activations + other.Activations, p.Gradients + other.Gradients}
}

func (p Parcels) count() int { return p.Activations + p.Gradients }

// hadFrom counts a seat's parcels from some neighbours.
func (s *seat) hadFrom(is func(peer uint64) bool) (sum Parcels) {
	for _, had := range s.had {
		if is(had.From) {
			sum = sum.plus(had.Parcels)
		}
	}
	return sum
}

func anybody(uint64) bool { return true }

// keeps counts what has gone into a seat and not come out. A first stage's gradients end in its sum. It needs no parcel to
// begin, so to have nothing under way is held against it too, but for less, as in a ring it may wait for losses.
func (s *seat) keeps(sent Parcels) float64 {
	had := s.hadFrom(anybody)
	if s.stage > 0 {
		return float64(had.count() - sent.count())
	}
	kept := float64(max(had.Activations-sent.Gradients, had.count()-(s.owes.CountWithout()-s.left())))
	if s.left() > 0 && sent.Activations <= had.Gradients {
		return max(kept, 0.5)
	}
	return kept
}

// whoDenies returns the neighbour that says it has had the least of its parcels from a seat, or nil. Either may be the liar.
func (s *Step) whoDenies(sender *seat) *seat {
	links := slices.Concat(s.links(sender, 1), s.links(sender, -1))
	if len(links) == 0 {
		return nil
	}
	share := func(link Link) float64 {
		had := s.seat(link.Seat.Number).hadFrom(func(peer uint64) bool { return peer == sender.Peer })
		return float64(had.count()) / float64(link.Cells.CountWithout())
	}
	return s.seat(slices.MinFunc(links, func(a, b Link) int { return cmp.Compare(share(a), share(b)) }).Seat.Number)
}
