package peer

import (
	"context"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

var filler = make([]byte, vector.ChunkValues*vector.ValueBytes)

// pump reduces and sends, one chunk and one write at a time so that the lock is never held for long.
func (p *Peer) pump(ctx context.Context) {
	alarm := quick.NewAlarm(func() { ring(p.pumpBell) })
	defer alarm.Stop()
	for ctx.Err() == nil {
		p.mu.Lock()
		now := time.Now()
		worked := p.member.Work()
		sent, wake := p.sendAll(now)
		p.member.Stirred() // by the pump itself, which is awake
		p.settle()
		p.mu.Unlock()
		if worked || sent {
			continue
		}
		alarm.Set(now, wake)
		select {
		case <-ctx.Done():
		case <-p.pumpBell:
		}
	}
}

// send makes the pacer's next write, or says when there may be one.
func (p *Peer) send(now time.Time) (sent bool, wake time.Time) {
	p.sender.Serve(now, p.member.Fetchers(), p.member.Owes)
	p.member.Ration(now, p.sender.Budget())
	p.mesh.Drip(p.sender.DripRate())
	if _, enough := p.mesh.Backlog(); enough > 0 {
		return false, now.Add(enough)
	}
	flow, wake := p.sender.Next(now, func(f *pacing.Flow) bool {
		return (f.Fetch || p.member.Owes(f.To) || p.sender.Fills(now, f.To)) && p.mesh.CanSend(f.To)
	})
	if flow == nil {
		return false, wake
	}
	batch := link.NewBatch()
	for batch.Bytes() <= max(0, flow.WriteBytes()-len(filler)) {
		f, ok := p.nextFrame(now, flow, batch.Buffer())
		if !ok {
			break
		}
		batch.Add(f)
	}
	if batch.Bytes() == 0 {
		batch.Release()
		return true, time.Time{}
	}
	p.sender.Sent(now, flow, batch.Bytes())
	p.station.Yield(now, batch.Bytes(), flow.Fetch)
	p.mesh.Send(flow.To, batch)
	return true, time.Time{}
}

func (p *Peer) nextFrame(now time.Time, flow *pacing.Flow, buffer []byte) (wire.Frame, bool) {
	if flow.Fetch {
		return p.member.NextKept(flow.To, buffer)
	}
	if f, ok := p.member.Next(now, flow.To, buffer); ok || !p.sender.Fills(now, flow.To) {
		return f, ok
	}
	return wire.Frame{Kind: wire.Filler, Payload: filler}, true
}
