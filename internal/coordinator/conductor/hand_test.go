package conductor

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
)

// A Hand is a worker that needs no parcels. It contributes all that it owes as soon as it may, and weighs each microbatch as 1.
type Hand struct {
	Order *pb.WorkOrder

	// Its trainer does not ask; takes no microbatches; only waits for the step; counts nothing; asks for the next step too.
	IsAbsent, IsIdle, Waits, Stalls, WorksAhead bool
	ComputeS                                    float32
	Base                                        *uint64
	Sketch                                      *pb.Sketch
	ExtraWeight                                 float64
	Sightings                                   []*pb.Sighting

	account *pb.SeatAccount
}

// Obey takes any order.
func (h *Hand) Obey(order *pb.Order) { h.Order = cmp.Or(order.Work, h.Order) }

// Owes counts its cells in the oldest step.
func (h *Hand) Owes() int {
	if len(h.Order.GetSteps()) == 0 {
		return 0
	}
	return message.CountCells(h.Order.Steps[0].Owes)
}

// Fill adds the work to a report, and makes any hand-in that of its contributions.
func (h *Hand) Fill(r *pb.Report) {
	r.Work = &pb.WorkReport{Version: h.Order.GetVersion(), Idle: h.IsIdle, ComputeS: cmp.Or(h.ComputeS, 0.1)}
	ask := &pb.Ask{Step: r.Step, Base: h.Base, Stage: r.Stage, Serves: !h.IsIdle && !h.Waits, Waits: h.Waits, Sketch: h.Sketch}
	if h.Sketch != nil {
		ask.Showing = uint64(h.Sketch.Parts[0].Values[0]) + 1
	}
	if !h.IsAbsent {
		r.Work.Asks = []*pb.Ask{ask}
	}
	if h.WorksAhead {
		r.Work.Asks = append(r.Work.Asks, &pb.Ask{Step: r.Step + 1, Serves: true})
	}
	handIn := r.HandIn
	if r.HandIn = nil; len(h.Order.GetSteps()) == 0 || h.Order.Life != r.Life || h.Order.Steps[0].Key.Step != r.Step {
		return
	}
	a := h.Order.Steps[0]
	if h.account.GetSeat() != a.Seat || h.account.GetKey().GetEntry() != a.Key.Entry {
		h.account = &pb.SeatAccount{Key: a.Key, Seat: a.Seat}
	}
	if a.Seat != 0 {
		h.work(a, r.Life, handIn != nil && !h.Stalls && !h.IsAbsent && a.Cleared == ask.Showing)
		r.Work.Steps = []*pb.SeatAccount{h.account}
	}
	if made := h.account.Contributions; handIn != nil && (made != nil || (h.Owes() == 0 && !h.IsAbsent)) {
		r.HandIn, handIn.Id, handIn.Weight, handIn.Entry, handIn.Contributions = handIn, allreduce.NoData, 0, a.Key.Entry, made
		for _, c := range made {
			handIn.Id, handIn.Weight = 100*uint64(c.Seat)+c.Serial, handIn.Weight+c.Weight
		}
	}
}

func (h *Hand) work(a *pb.Assignment, life uint64, mayCount bool) {
	shape, account := message.ToShape(a.Shape), pb.ShallowCopy(h.account)
	cells := func(list []uint32) step.Set { return message.ToCells(list, shape.Width(0)) }
	counted, yielded, fresh := cells(account.Counted), cells(a.Shed), cells(a.Owes)
	if account.Granted == a.Granted {
		yielded.AddAll(cells(account.Yielded))
	}
	yielded.RemoveAll(counted)
	for _, c := range account.Contributions {
		fresh.RemoveAll(cells(c.Cells))
	}
	fresh.RemoveAll(yielded)
	if count := fresh.CountWithout(); count > 0 && mayCount {
		counted.AddAll(fresh)
		account.Contributions = append(slices.Clip(account.Contributions), &pb.Contribution{
			Life: life, Seat: a.Seat, Serial: uint64(len(account.Contributions)) + 1, Cells: message.FromCells(fresh),
			Weight: float64(count*shape.Microbatches)/float64(shape.Width(int(a.Stage))) + h.ExtraWeight,
		})
	}
	account.Granted, account.Counted, account.Yielded, account.Sightings = a.Granted, message.FromCells(counted), message.FromCells(yielded), h.Sightings
	h.account = account
}

// Keep does to a config what the ledger does with a pipeline's write, and tells the conductor.
func (c *Conductor) Keep(config *Config, write *Write) {
	config.Entries = slices.DeleteFunc(append(slices.Clone(config.Entries), write.Entry), func(e *pb.Entry) bool { return e.Number < write.Needed })
	if write.Receipts != nil {
		config.LastReceipts = write.Receipts
	}
	c.Entered(c.tickedAt, write)
	c.Resume(c.tickedAt)
}

// TagOf is the tag of the result that a schedule's peers would make, if it is the stage's latest.
func (c *Conductor) TagOf(schedule *pb.Schedule) uint64 {
	if s := c.stages[schedule.Stage]; s.schedule == schedule {
		return s.round.Tag()
	}
	return 1
}
