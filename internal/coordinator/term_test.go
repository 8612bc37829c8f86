package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/watchdog"
	"github.com/commonweal/swarmweave/internal/ledger/records"
)

// A slowDisk does one write at a time, also those that have been given up.
type slowDisk struct {
	takes  time.Duration
	freeAt time.Time
	writes int
}

func (d *slowDisk) write(ctx context.Context) error {
	d.freeAt, d.writes = time.Now().Add(max(0, time.Until(d.freeAt))+d.takes), d.writes+1
	select {
	case <-time.After(time.Until(d.freeAt)):
		return nil
	case <-ctx.Done():
		return records.ErrUnknown
	}
}

func TestWritesGetThroughASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		c, disk := &Coordinator{}, &slowDisk{takes: 5 * time.Second}
		go func() {
			for look := time.Tick(watchdog.LookEvery); ctx.Err() == nil; {
				select {
				case <-look:
					c.watchdog.Look()
				case <-ctx.Done():
				}
			}
		}()
		if !c.store(&term{ctx: ctx}, disk.write) {
			t.Fatalf("nothing is stored after a minute, and %d tries", disk.writes)
		}
		disk.writes = 0
		if !c.store(&term{ctx: ctx}, disk.write) || disk.writes != 1 {
			t.Errorf("the second write has taken %d tries", disk.writes)
		}
	})
}
