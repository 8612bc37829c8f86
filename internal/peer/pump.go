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
		sent, wake := p.sendPlanned(now)
		served, wakeToServe := p.sendSpare(now)
		sent = p.sendMicrobatch(now, &wake) || sent
		p.member.Stirred() // by the pump itself, which is awake
		p.settle()
		p.mu.Unlock()
		if worked || sent || served {
			continue
		}
		alarm.Set(now, wake)
		alarm.Set(now, wakeToServe)
		select {
		case <-ctx.Done():
		case <-p.pumpBell:
		}
	}
}

func (p *Peer) sendPlanned(now time.Time) (sent bool, wake time.Time) {
	able := func(to uint64) bool { return p.member.Owes(to) || p.sender.fills(now, to) }
	return p.send(now, &p.sender.planned, able, func(to uint64, buffer []byte) (wire.Frame, bool) {
		if f, ok := p.member.Next(now, to, buffer); ok || !p.sender.fills(now, to) {
			return f, ok
		}
		return wire.Frame{Kind: wire.Filler, Payload: filler}, true
	})
}

func (p *Peer) sendSpare(now time.Time) (sent bool, wake time.Time) {
	p.sender.serve(now, p.member.Fetchers())
	return p.send(now, &p.sender.spare, func(uint64) bool { return true }, p.member.NextKept)
}

// send makes the pacer's next write, or says when there may be one.
func (p *Peer) send(now time.Time, pacer *pacing.Pacer, able func(uint64) bool, next func(uint64, []byte) (wire.Frame, bool)) (bool, time.Time) {
	flow, wake := pacer.Next(now, func(to uint64) bool { return able(to) && p.mesh.CanSend(to) })
	if flow == nil {
		return false, wake
	}
	batch := link.NewBatch()
	for batch.Bytes() <= max(0, flow.WriteBytes()-len(filler)) {
		f, ok := next(flow.To, batch.Buffer())
		if !ok {
			break
		}
		batch.Add(f)
	}
	if batch.Bytes() == 0 {
		batch.Release()
		return true, time.Time{}
	}
	pacer.Sent(now, flow, batch.Bytes())
	if pacer != &p.sender.spare {
		p.sender.usage.bytes += batch.Bytes()
	}
	p.mesh.Send(flow.To, batch)
	return true, time.Time{}
}
