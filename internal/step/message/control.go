package message

import (
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
)

// FromAssignment leaves to the leader the fields that package step does not know.
func FromAssignment(a step.Assignment) *pb.Assignment {
	link := func(l step.Link) *pb.Assignment_Link {
		return &pb.Assignment_Link{Id: l.Seat.Peer, Life: l.Seat.Incarnation, Seat: uint32(l.Seat.Number), Cells: FromCells(l.Cells)}
	}
	return &pb.Assignment{
		Key: FromKey(a.Key), Shape: FromShape(a.Shape), Stage: uint32(a.Stage), Seat: uint32(a.Seat.Number), Granted: a.Granted,
		Holds: FromCells(a.Holds), Owes: FromCells(a.Owes), Before: each(a.Before, link), After: each(a.After, link),
		Shed: FromCells(a.Shed), KeepsBegun: a.KeepsBegun, Complete: a.Complete,
	}
}

// FromOrder does likewise.
func FromOrder(o step.Order) *pb.WorkOrder {
	return &pb.WorkOrder{Version: o.Version, Life: o.To.Incarnation, Steps: each(o.Steps, FromAssignment)}
}

// ToOrder has the steps in which a peer has a seat, and whose shapes make sense.
func ToOrder(m *pb.WorkOrder, peer uint64) step.Order {
	order := step.Order{To: step.Worker{Peer: peer, Incarnation: m.GetLife()}, Version: m.GetVersion()}
	for _, a := range m.GetSteps() {
		shape, stage := ToShape(a.Shape), int(a.Stage)
		if a.Seat == 0 || stage >= shape.Stages || shape.Microbatches < 1 || shape.Microbatches > mostCells {
			continue
		}
		cells := func(lengths []uint32) step.Set { return ToCells(lengths, shape.Width(stage)) }
		link := func(l *pb.Assignment_Link) step.Link {
			return step.Link{Seat: toSeat(l.Id, l.Life, l.Seat), Cells: cells(l.Cells)}
		}
		order.Steps = append(order.Steps, step.Assignment{
			Key: ToKey(a.Key), Shape: shape, Seat: toSeat(peer, m.Life, a.Seat), Stage: stage, Granted: a.Granted,
			Holds: cells(a.Holds), Owes: cells(a.Owes), Before: each(a.Before, link), After: each(a.After, link),
			Advice: step.Advice{Shed: cells(a.Shed), KeepsBegun: a.KeepsBegun, Complete: a.Complete},
		})
	}
	return order
}

func toSeat(peer, life uint64, number uint32) step.Seat {
	return step.Seat{Worker: step.Worker{Peer: peer, Incarnation: life}, Number: int(number)}
}

// FromReport leaves to the peer the fields that package worker does not know.
func FromReport(r step.Report) *pb.WorkReport {
	return &pb.WorkReport{Version: r.Version, Pulse: fromPulse(r.Pulse), Steps: each(r.Steps, func(a step.Account) *pb.SeatAccount {
		return &pb.SeatAccount{
			Key: FromKey(a.Key), Seat: uint32(a.Seat), Granted: a.Granted, Counted: FromCells(a.Counted),
			Contributions: each(a.Contributions, FromContribution), Yielded: FromCells(a.Yielded), LeftOut: FromCells(a.LeftOut),
			Rejected: each(a.Rejected, fromShare), Queued: uint32(a.Queued), OnOthers: uint32(a.OnOthers), Begun: uint32(a.Begun),
			PassedForth: uint32(a.Passed.Forth), PassedBack: uint32(a.Passed.Back), Outgoing: uint32(a.Outgoing), Reweighed: uint32(a.Reweighed),
			Closed: a.Closed, Failed: a.Failed, Refused: FromCells(a.Refused),
		}
	})}
}

func fromPulse(p step.Pulse) *pb.Pulse {
	return &pb.Pulse{Moves: p.Moves, Busy: p.IsBusy, Between: p.IsBetween, QuietMs: uint32(min(p.Quiet.Milliseconds(), math.MaxUint32))}
}

func toPulse(m *pb.Pulse) step.Pulse {
	return step.Pulse{Moves: m.GetMoves(), IsBusy: m.GetBusy(), IsBetween: m.GetBetween(), Quiet: time.Duration(m.GetQuietMs()) * time.Millisecond}
}

func toHad(m *pb.Sighting) step.Had {
	if m.GetBackward() {
		return step.Had{From: m.Id, Parcels: step.Parcels{Gradients: int(m.Microbatches)}}
	}
	return step.Had{From: m.GetId(), Parcels: step.Parcels{Activations: int(m.GetMicrobatches())}}
}

// A Width says how many cells a stage can have in a step. It is 0 for a key that is not known.
type Width func(step.Key) int

// ToReport takes the sender from the caller.
func ToReport(m *pb.WorkReport, from step.Worker, widthOf Width) step.Report {
	return step.Report{From: from, Version: m.GetVersion(), Pulse: toPulse(m.GetPulse()), Steps: each(m.GetSteps(), func(a *pb.SeatAccount) step.Account {
		key := ToKey(a.Key)
		width := widthOf(key)
		contribution := func(c *pb.Contribution) step.Contribution { return ToContribution(c, from.Peer, width) }
		return step.Account{
			Key: key, Seat: int(a.Seat), Granted: a.Granted, Counted: ToCells(a.Counted, width),
			Contributions: each(a.Contributions, contribution), Yielded: ToCells(a.Yielded, width), LeftOut: ToCells(a.LeftOut, width),
			Rejected: toShares(a.Rejected, width), Queued: int(a.Queued), OnOthers: int(a.OnOthers), Begun: int(a.Begun), Had: each(a.Sightings, toHad),
			Passed: step.Flow{Forth: int(a.PassedForth), Back: int(a.PassedBack)}, Outgoing: int(a.Outgoing), Reweighed: int(a.Reweighed),
			Closed: a.Closed, Failed: a.Failed, Refused: ToCells(a.Refused, width),
		}
	})}
}
