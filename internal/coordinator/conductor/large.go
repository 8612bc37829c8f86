package conductor

import (
	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
)

// What a large stage tells a peer does not grow with the stage. Schedules and receipts come as excerpts.

func (s *stage) isLarge() bool { return len(s.seats) > s.largeStage }

// isCostly reports whether the stage is planned as a large one. Its flows burden the conductor sooner than its schedules do the peers.
func (s *stage) isCostly() bool { return s.isLarge() || len(s.seats) > 2*mostOwners }

// excerpts are those that a large stage has made in this step.
type excerpts struct {
	ofSchedule *allreduce.Excerpts // nil in a stage that is not large
	ofReceipts map[groupsReceipt]*pb.Receipt
}

type groupsReceipt struct {
	group   int
	receipt *pb.Receipt
}

func (s *stage) excerptSchedule() {
	s.excerpts.ofSchedule = nil
	if !s.isLarge() {
		return
	}
	if whole, err := allreduce.Read(s.schedule, s.chunkValues); err == nil {
		s.excerpts.ofSchedule = allreduce.NewExcerpts(whole)
	}
}

// scheduleFor gives the whole to guests, and to a fixed number of witnesses, who will show it to the next conductor.
func (s *stage) scheduleFor(seat *seat) *pb.Schedule {
	const witnessesPart = 4 // of the seats that make a stage large
	if s.excerpts.ofSchedule == nil || seat.guest || seat.index%(witnessesPart*len(s.seats)/s.largeStage) == 0 {
		return s.schedule
	}
	return s.excerpts.ofSchedule.For(seat.index)
}

// receiptFor cuts a receipt by the groups of its own step. If those are not known, it gives the whole.
func (s *stage) receiptFor(to *seat, receipt *pb.Receipt) *pb.Receipt {
	seatOf := s.seatOf
	if receipt.Plan != s.plan.GetVersion() {
		seatOf = s.lastSeatOf
	}
	seat := seatOf[to.id]
	if !s.isLarge() || seat == nil {
		return receipt
	}
	if s.excerpts.ofReceipts == nil {
		s.excerpts.ofReceipts = map[groupsReceipt]*pb.Receipt{}
	}
	key := groupsReceipt{seat.group, receipt}
	if s.excerpts.ofReceipts[key] == nil {
		s.excerpts.ofReceipts[key] = allreduce.ExcerptReceipt(receipt, seat.group, func(id uint64) bool {
			return seatOf[id] != nil && seatOf[id].group == seat.group
		})
	}
	return s.excerpts.ofReceipts[key]
}
