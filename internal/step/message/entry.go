package message

import (
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
)

// FromEntry leaves out what a committed step is made of, which the stages' receipts have.
func FromEntry(e step.Entry) *pb.Entry {
	return &pb.Entry{Number: e.Number, Records: each(e.Records, func(r step.Record) *pb.Entry_Record {
		m := &pb.Entry_Record{
			Key: FromKey(r.Key), Seats: each(r.Seats, fromSeating), Fences: each(r.Fences, fromFence), Yields: each(r.Yields, fromShare),
			Skipped: FromCells(r.Skipped), Grants: each(r.Grants, fromShare), Commits: r.Commit != nil, Abort: fromAbort(r.Abort), Doom: fromAbort(r.Doom),
		}
		if r.Entry == e.Number {
			m.Shape = FromShape(r.Shape)
		}
		return m
	})}
}

// ToEntry gives a committed step an empty receipt.
func ToEntry(m *pb.Entry) step.Entry {
	return step.Entry{Number: m.Number, Records: each(m.Records, func(m *pb.Entry_Record) step.Record {
		r := step.Record{
			Key: ToKey(m.Key), Shape: ToShape(m.Shape), Seats: each(m.Seats, toSeating), Fences: each(m.Fences, toFence),
			Yields: toShares(m.Yields, mostCells), Skipped: ToCells(m.Skipped, mostCells), Grants: toShares(m.Grants, mostCells),
			Abort: toAbort(m.Abort), Doom: toAbort(m.Doom),
		}
		if m.Commits {
			r.Commit = &step.Receipt{}
		}
		return r
	})}
}

func fromSeating(s step.Seating) *pb.Entry_Seating {
	return &pb.Entry_Seating{Id: s.Peer, Life: s.Incarnation, Stage: uint32(s.Stage)}
}

func toSeating(m *pb.Entry_Seating) step.Seating {
	return step.Seating{Worker: step.Worker{Peer: m.Id, Incarnation: m.Life}, Stage: int(m.Stage)}
}

func fromFence(f step.Fence) *pb.Entry_Fence {
	m := &pb.Entry_Fence{
		Seat: uint32(f.Seat), Fault: pb.Fault(f.Fault), Spared: each(f.Spared, FromContribution), Refused: FromCells(f.Refused), Forgone: FromCells(f.Forgone),
	}
	if len(f.Spared) > 0 {
		m.Id = f.Spared[0].Peer
	}
	return m
}

func toFence(m *pb.Entry_Fence) step.Fence {
	spared := func(c *pb.Contribution) step.Contribution { return ToContribution(c, m.Id, mostCells) }
	return step.Fence{
		Seat: int(m.Seat), Fault: step.Fault(m.Fault), Spared: each(m.Spared, spared),
		Refused: ToCells(m.Refused, mostCells), Forgone: ToCells(m.Forgone, mostCells),
	}
}

func fromAbort(a *step.Abort) *pb.Entry_Abort {
	if a == nil {
		return nil
	}
	return &pb.Entry_Abort{Cause: string(a.Cause), Stage: uint32(a.Stage), Detail: a.Detail}
}

func toAbort(m *pb.Entry_Abort) *step.Abort {
	if m == nil {
		return nil
	}
	return &step.Abort{Cause: step.Cause(m.Cause), Stage: int(m.Stage), Detail: m.Detail}
}
