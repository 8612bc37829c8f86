package peer

import (
	"context"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/traffic"
)

const (
	// Round trips rarely change, so they go in only one report of so many.
	roundTripsEvery = 40
	// Those to the coordinators go in all of the first, while its lines are still coming up.
	firstReadings = 6
	// The trainer needs the machine's memory between rounds.
	releaseAfter = 5 * time.Second
	// Pings and letters make less than this in one report.
	chatterBytes = 2048
)

// A reporter is what the peer's clock keeps.
type reporter struct {
	readings     uint64
	busyAt       time.Time
	outOfFilesAt time.Time
	wake         func() // set while the peer rests
}

// report is the peer's clock. It reports at a steady beat, with traffic, and at once when there is news.
func (p *Peer) report(ctx context.Context) {
	select { // so that the conductor learns at once of the snapshots of an earlier life
	case <-p.traced:
	case <-time.After(tracePatience):
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.reportBell:
		case <-timer.C:
		}
		p.mu.Lock()
		now, isBusy := time.Now(), p.core.IsBusy()
		report := p.core.Report(now)
		p.spareMachine(now, isBusy, report.GetTraffic() != nil)
		timer.Reset(p.core.UntilBeat(now))
		p.mu.Unlock()
		if report == nil {
			return
		}
		p.lines.Send(report)
	}
}

// spareMachine has a keeper's result reach the disk while it arrives, and gives memory back between rounds.
func (p *Peer) spareMachine(now time.Time, isBusy, isBeat bool) {
	if isBusy {
		p.busyAt = now
	}
	if !isBeat || p.busyAt.IsZero() {
		return
	}
	if isBusy && p.core.Pace().GetKeeper() {
		p.results.Flush()
	}
	if now.Sub(p.busyAt) > releaseAfter {
		p.busyAt, p.wake = time.Time{}, quick.Rest()
	} else if p.wake != nil {
		p.wake()
		p.wake = nil
	}
}

func (p shell) Describe(now time.Time, report *pb.Report) {
	report.AddressSeal, report.Detour, report.RelayedNeighbours = p.proof, p.detour, uint32(p.mesh.Relayed())
	report.Testimonies, report.Sparing = p.dossier.show(), traffic.IsSparing()
	p.explainLackOfRoom(now, report)
	if refusal := p.results.Quota.Refused(); refusal != nil {
		report.OverLimitWithAside = new(uint64(refusal.AsideBytes))
	}
	if report.Hello != nil {
		report.LandmarksUs, p.readings = p.lines.RoundTripsUs(), 0
	}
}

func (p shell) Meter(now time.Time, _ time.Duration, report *pb.Report) (*pb.Traffic, pacing.Seen) {
	p.readings++
	roundTrips := p.readings%roundTripsEvery == 2
	if roundTrips || p.readings <= firstReadings {
		report.LandmarksUs = p.lines.RoundTripsUs()
	}
	traffic := &pb.Traffic{}
	var seen pacing.Seen
	for id, r := range p.mesh.Read(now, roundTrips) {
		traffic.DeliveredBytes += r.DeliveredBytes + r.AckBytes
		seen.AckBytes += r.AckBytes
		traffic.ReceivedBytes += r.ReceivedBytes
		if r.DeliveredBytes > chatterBytes {
			seen.Queues = append(seen.Queues, r.Queue)
		} else if r.OfferedBytes <= chatterBytes && r.Waited < bandwidth.LongestQueue {
			r.Reading = bandwidth.Reading{} // so few bytes say nothing of any rate
		}
		r.Queue, r.AckBytes = 0, 0
		if r == (link.Reading{}) {
			continue
		}
		n := &pb.Traffic_Neighbour{
			Id: id, ReceivedBytes: uint32(r.ReceivedBytes), OfferedBytes: uint32(r.OfferedBytes), DeliveredBytes: uint32(r.DeliveredBytes),
			WaitedMs: uint32(r.Waited.Milliseconds()), Unheard: r.Unheard, RoundTripUs: uint32(r.RoundTrip.Microseconds()),
			LostBytes: uint32(r.LostBytes), Lossy: r.Lossy,
		}
		if r.Timed {
			n.LagMs = new(uint32(r.Lag.Milliseconds()))
		}
		traffic.Neighbours = append(traffic.Neighbours, n)
	}
	seen.BacklogBytes, _ = p.mesh.Backlog()
	return traffic, seen
}
