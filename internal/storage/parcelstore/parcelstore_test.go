package parcelstore

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/storage/quota"
)

type running struct {
	*Store
	limit atomic.Int64
	given chan []byte
}

func start(t *testing.T, limitBytes int64) *running {
	dir, r := t.TempDir(), &running{given: make(chan []byte)}
	r.limit.Store(limitBytes)
	r.Store = New(dir, func() int64 { return r.limit.Load() - quota.Used(dir) })
	ctx, stop := context.WithCancel(context.Background())
	go r.Run(ctx, func(_ worker.Ticket, data []byte) { r.given <- data })
	t.Cleanup(func() {
		stop()
		synctest.Wait()
		r.wantUsed(t, 0)
	})
	return r
}

func (r *running) put(entry uint64, mark byte) worker.Ticket {
	defer synctest.Wait()
	return r.Put(entry, parcelOf(mark))
}

func parcelOf(mark byte) []byte { return bytes.Repeat([]byte{mark}, 1000) }

func (r *running) want(t *testing.T, ticket worker.Ticket, data []byte) {
	t.Helper()
	if r.Call(ticket); !bytes.Equal(<-r.given, data) {
		t.Errorf("parcel %d should have come back as %.1q", ticket, data)
	}
}

func (r *running) wantUsed(t *testing.T, want int64) {
	t.Helper()
	time.Sleep(2 * lookEvery)
	if used := quota.Used(r.dir); used != want {
		t.Errorf("the files have %d bytes, want %d", used, want)
	}
}

func TestParcelsComeBackUntilTheirStepIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := start(t, 1<<20)
		a, b, c := r.put(1, 'a'), r.put(2, 'b'), r.put(1, 'c')
		r.want(t, c, parcelOf('c'))
		r.want(t, a, parcelOf('a'))
		r.KeepOnly([]uint64{2})
		r.want(t, a, nil)
		r.want(t, b, parcelOf('b'))
		r.wantUsed(t, 1000)
	})
}

func TestADamagedParcelIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := start(t, 1<<20)
		a, b := r.put(1, 'a'), r.put(1, 'b')
		files, _ := filepath.Glob(filepath.Join(r.dir, "*"))
		if err := os.WriteFile(files[0], append(parcelOf('a'), parcelOf('B')...), 0o600); err != nil {
			t.Fatal(err)
		}
		r.want(t, a, parcelOf('a'))
		r.want(t, b, nil)
	})
}

func TestItTakesOnlySpareRoomAndGivesThatBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := start(t, 2500)
		a, _, c := r.put(1, 'a'), r.put(1, 'b'), r.put(1, 'c')
		r.want(t, a, parcelOf('a'))
		r.want(t, c, nil)
		r.wantUsed(t, 2000)
		r.limit.Store(1999)
		r.wantUsed(t, 0)
		r.want(t, a, nil)
	})
}

func TestLittleWaitsForADiskThatHasStopped(t *testing.T) {
	s, data, taken := New(t.TempDir(), nil), make([]byte, 2<<20), 0
	for range 100 {
		if s.Put(1, data) != 0 {
			taken += len(data)
		}
	}
	if taken == 0 || taken > mostUnwrittenBytes {
		t.Errorf("it holds %d bytes in memory", taken)
	}
}
