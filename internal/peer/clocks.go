package peer

import (
	"context"
	"time"

	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/quick"
)

// pump reduces and sends, one chunk and one write at a time so that the lock is never held for long.
func (p *Peer) pump(ctx context.Context) {
	alarm := quick.NewAlarm(func() { ring(p.pumpBell) })
	defer alarm.Stop()
	for ctx.Err() == nil {
		p.mu.Lock()
		now := time.Now()
		isAtWork, wake := p.core.Pump(now)
		p.mu.Unlock()
		if isAtWork {
			continue
		}
		alarm.Set(now, wake)
		select {
		case <-ctx.Done():
		case <-p.pumpBell:
		}
	}
}

// tickStation is the station's clock, which stops between steps.
func (p *Peer) tickStation(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.clockBell:
		}
		for isBusy := true; isBusy && sleep(ctx, station.TickEvery); {
			p.mu.Lock()
			isBusy = p.core.TickStation(time.Now())
			p.mu.Unlock()
		}
	}
}
