package sim

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// wiring is a core's Links and Lines. Whoever can be dialled is connected, so nobody needs an address.
type wiring struct{ *peer }

func (p wiring) Post(to uint64, f wire.Frame) { p.transmit(to, f) }

// Write takes one frame, as a lane's window counts those. Only its payload is charged to the flow, as a real frame's head is
// next to nothing beside it.
func (p wiring) Write(to uint64, _ int, next func([]byte) (wire.Frame, bool)) (bytes int) {
	f, ok := next(nil)
	if !ok {
		return 0
	}
	payload, head := p.w.sizes(f)
	bytes = max(1, payload)
	p.core.Sender.Charge(p.clock(), float64(head+payload-bytes))
	p.transmit(to, f)
	return bytes
}

func (p wiring) WriteAll(to uint64, frames []wire.Frame) (bytes int) {
	for _, f := range frames {
		payload, head := p.w.sizes(f)
		bytes += payload + head
		p.transmit(to, f)
	}
	return bytes
}

func (p wiring) Meter(_ time.Time, interval time.Duration, _ *pb.Report) (*pb.Traffic, pacing.Seen) {
	p.fill(min(interval, reportIdle))
	return p.traffic()
}

func (p wiring) CanSend(to uint64) bool                { return p.canSend(to) }
func (p wiring) IsConnected(to uint64) bool            { return p.isConnected(p.w.running(to)) }
func (p wiring) Reset(to uint64)                       { p.flush(p.w.running(to)) }
func (wiring) Drip(float64) time.Duration              { return 0 }
func (wiring) Locate([]*pb.Source_Holder)              {}
func (wiring) CallBack(time.Time, []*pb.Source_Holder) {}
func (wiring) Connect(time.Time, []uint64)             {}
func (wiring) IsLedgerOld() bool                       { return false }

func (p wiring) LastOrderAt() time.Time {
	if p.term == nil {
		return time.Time{}
	}
	return p.clockZero.Add(p.orderedAt)
}

// LastHeardAt has some coordinator's heartbeats arrive unless the peer is cut off. It is only asked while a peer leaves.
func (p wiring) LastHeardAt() time.Time {
	if !p.w.isCut(coordinators, p.index) {
		p.heardAt = p.w.now
	}
	return p.clockZero.Add(max(p.heardAt, p.orderedAt))
}

// housing is a core's Host.
type housing struct{ *peer }

func (p housing) Wake(signal core.Signal) {
	switch signal {
	case core.ReportDue:
		p.ring()
	case core.PumpDue:
		p.wake()
	case core.CallsDue:
		p.stir(true)
		p.noteHolding()
	case core.TasksDue:
		p.stir(false)
	case core.StationDue:
		if !p.stationTicks {
			p.stationTicks = true
			p.soon(station.TickEvery, p.tickStation)
		}
	}
}

func (p housing) Obeying(order *pb.Order)               { p.noteOrder(order) }
func (p housing) Followed(previous *allreduce.Schedule) { p.w.judge.followed(p.peer, previous) }
func (housing) Witness(*pb.Receipt)                     {}

func (p housing) Describe(_ time.Time, report *pb.Report) {
	if report.Hello != nil {
		report.LandmarksUs = map[string]uint32{"coordinator": uint32(2 * p.delay.Microseconds())}
	}
}

func (p housing) Sync(r *member.Result) {
	p.soon(max(0, p.unsyncedUntil-p.w.now)+p.w.upTo(100*time.Millisecond), func() {
		isOnDisk := r.File.(*file).keep()
		p.core.Synced(r, isOnDisk, isOnDisk)
	})
}

func (p housing) Check(check *member.Check) {
	p.soon(0, func() { p.core.Checked(p.clock(), check, check.Run()) })
}

func (p housing) HasUnread() bool {
	return !p.restored || slices.ContainsFunc(p.files, func(f *file) bool { return f.doubted && !f.removed })
}

func (p housing) NoRoom() error {
	if p.isFull() {
		return errDiskFull
	}
	return nil
}
