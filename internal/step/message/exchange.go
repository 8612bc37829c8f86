package message

import (
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// FromRequest converts a request.
func FromRequest(r worker.Request) *pb.ParcelRequest {
	gradient := func(w worker.Wanted) *pb.ParcelRequest_Gradient {
		return &pb.ParcelRequest_Gradient{Cell: uint32(w.Cell), Trace: fromTrace(w.Trace)}
	}
	return &pb.ParcelRequest{Route: fromRoute(r.Route), Version: r.Version, Outputs: FromCells(r.Outputs), Gradients: each(r.Gradients, gradient)}
}

// ToRequest takes the two peers from the caller. A request may come before its order, so the width is that of the widest
// stage that the caller expects.
func ToRequest(m *pb.ParcelRequest, from, to uint64, width int) worker.Request {
	gradient := func(g *pb.ParcelRequest_Gradient) worker.Wanted {
		return worker.Wanted{Cell: int(g.Cell), Trace: toTrace(g.Trace)}
	}
	return worker.Request{
		Route: toRoute(m.Route, from, to), Version: m.Version, Outputs: ToCells(m.Outputs, width),
		Gradients: each(m.Gradients[:min(len(m.Gradients), width)], gradient),
	}
}

// FromParcel leaves the data out.
func FromParcel(p worker.Parcel) *pb.ParcelHead {
	return &pb.ParcelHead{Route: fromRoute(p.Route), Cell: uint32(p.Cell), Gradient: p.IsGradient, Awaits: p.Awaits, Trace: fromTrace(p.Trace)}
}

// ToParcel takes the two peers from the caller, and keeps the data.
func ToParcel(m *pb.ParcelHead, from, to uint64, data []byte) worker.Parcel {
	return worker.Parcel{
		Route: toRoute(m.Route, from, to), Cell: int(m.Cell), IsGradient: m.Gradient, Awaits: m.Awaits, Trace: toTrace(m.Trace), Data: data,
	}
}

func fromRoute(r worker.Route) *pb.Route {
	return &pb.Route{
		Key: FromKey(r.Key), FromLife: r.From.Incarnation, FromSeat: uint32(r.From.Number), ToLife: r.To.Incarnation, ToSeat: uint32(r.To.Number),
	}
}

func toRoute(m *pb.Route, from, to uint64) worker.Route {
	return worker.Route{Key: ToKey(m.GetKey()), From: toSeat(from, m.GetFromLife(), m.GetFromSeat()), To: toSeat(to, m.GetToLife(), m.GetToSeat())}
}

func fromTrace(t worker.Trace) *pb.Trace { return &pb.Trace{Seat: uint32(t.Seat), Draw: t.Draw} }

func toTrace(m *pb.Trace) worker.Trace {
	return worker.Trace{Seat: int(m.GetSeat()), Draw: m.GetDraw()}
}
