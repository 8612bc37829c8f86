package peer

import (
	"context"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// piping is the peer's part in a pipeline. In a run that only averages, nothing of it ever stirs.
type piping struct {
	rest    *pb.Rest // nil unless the plan idles the peer
	station *station.Station
	// taskBells wake the trainer's calls, by the parity of their steps, and clockBell the station's clock.
	taskBells [2]chan struct{}
	clockBell chan struct{}
	// tasked has, likewise, the stage whose microbatches the trainer was last given.
	tasked [2]*pb.Position
}

func newPiping(id, life uint64) piping {
	return piping{station: station.New(id, life), taskBells: [...]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}, clockBell: make(chan struct{}, 1)}
}

// tickStation is the station's clock, which stops between steps.
func (p *Peer) tickStation(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.clockBell:
		}
		for busy := true; busy && sleep(ctx, station.TickEvery); {
			p.mu.Lock()
			p.station.Tick(time.Now())
			p.settleStation()
			busy = p.station.IsBusy()
			p.mu.Unlock()
		}
	}
}

// settleStation does what the station's last event calls for.
func (p *Peer) settleStation() {
	for _, letter := range p.station.Letters() {
		p.mesh.Post(letter.Hop, letter.Frame)
	}
	if p.station.HasTask() {
		ring(p.taskBells[0])
		ring(p.taskBells[1])
	}
	if p.station.HasParcel() {
		ring(p.pumpBell)
	}
	ring(p.clockBell)
}

// steer gives the station its part of an order, after the member has had its own.
func (p *Peer) steer(now time.Time, order *pb.Order) {
	was, outline := p.station.Course(), p.station.Outline()
	p.station.Steer(now, order, p.member)
	p.station.Measure(p.pace.GetEstimate())
	course := p.station.Course()
	if course == nil {
		return
	}
	if course.Leads && !was.GetLeads() {
		p.log.Info("its uplink is slow, so it stops computing before the others in each step, and uploads its gradient meanwhile")
	}
	if outline != p.station.Outline() {
		p.tend(now)
		p.announce()
	}
	p.settleStation()
}

func (p *Peer) receiveMicrobatch(hop uint64, f wire.Frame) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.station.Receive(time.Now(), hop, f) {
		p.settleStation()
	}
}

// sendAll offers a free connection to a parcel first, as a round's frame may take long to drip through it.
func (p *Peer) sendAll(now time.Time) (sent bool, wake time.Time) {
	sentParcel, next := p.sendMicrobatch(now)
	if sent, wake = p.send(now); wake.IsZero() || (!next.IsZero() && next.Before(wake)) {
		wake = next
	}
	return sent || sentParcel, wake
}

// sendMicrobatch makes the station's next write, or says when there may be one.
func (p *Peer) sendMicrobatch(now time.Time) (sent bool, wake time.Time) {
	write, wake := p.station.Next(now, p.mesh.CanSend)
	if len(write.Frames) == 0 {
		return false, wake
	}
	batch := link.NewBatch()
	for _, f := range write.Frames {
		batch.Add(f)
	}
	p.sender.Charge(now, write.Displaces)
	p.sender.Note(max(0, float64(batch.Bytes())-write.Displaces))
	p.mesh.Send(write.Hop, batch)
	return true, wake
}
