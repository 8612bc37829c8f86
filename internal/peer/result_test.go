package peer

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/storage/partstore"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

func TestAResultThatWasReplayedNeedsNoOtherPeer(t *testing.T) {
	p, order := isolatedPeer(t), soundOrder(1, 2)
	layout := allreduce.LayoutOf(order.Receipt, vector.ChunkValues)
	results, _, err := resultstore.Open(t.TempDir())
	testkit.Check(t, err)
	file := testkit.Must(results.New(1, layout))
	defer file.Close()
	var all vector.Set
	fingerprint := testkit.Must(vector.Scan(file, layout, func(chunk int, _ []byte) error { all.Add(chunk); return nil }))
	digest := fingerprint.Digest()
	order.Receipt.Digest = digest[:]
	p.obey(order)
	p.member.AddCopy(1, digest, file, layout, fingerprint, all)

	ctx, cancel := context.WithTimeout(t.Context(), core.FetchPatience)
	defer cancel()
	c := &call{Peer: p, held: p.state, Request: trainer.Request{Op: trainer.OpResult, Step: 1, Checks: true}, ctx: ctx, began: time.Now()}
	if reply, err := c.run(); reply.Result != file.Name() {
		t.Errorf("the trainer gets %q (%v), not the replayed copy", reply.Result, err)
	}
}

// peerThatMissed has the receipt of step 1, whose result peer 2 has put on disk. Its stage is at another step.
func peerThatMissed(t *testing.T, step uint64) *Peer {
	p, order := isolatedPeer(t), soundOrder(1, step)
	p.makeCore(zeroFiles{})
	p.openSnapshots()
	order.Receipt.Step, order.Receipt.Members[1].OnDisk = 1, true
	order.Schedule.Slices = nil
	p.obey(order)
	p.core.Decide(order.Receipt) // as when it is read from the ledger
	return p
}

type zeroFiles struct{ member.Storage }

func (zeroFiles) NewFile(uint64, vector.Layout) (member.File, error) { return new(failingFile), nil }
func (zeroFiles) NewPartStore() member.PartStore                     { return partstore.New("", 1<<20) }

// askFor plays a call for the result of step 1 until it fails, and returns the code and the time.
func (p *Peer) askFor(now time.Time, meanwhile func(time.Time)) (string, time.Time) {
	for c := p.state.Begin(now, core.Request{Op: trainer.OpResult, Step: 1}); ; now = now.Add(retryAfter) {
		if end, isOver := c.Advance(now).(core.Finish); isOver {
			refusal, _ := errors.AsType[*trainer.Error](end.Err)
			return refusal.Code, now
		}
		meanwhile(now)
	}
}

func TestAskingAgainDialsTheHoldersAgain(t *testing.T) {
	p := peerThatMissed(t, 2)
	_, refusedAt := p.askFor(time.Now(), func(time.Time) {})
	var dialled time.Duration
	p.askFor(refusedAt.Add(time.Second), func(now time.Time) {
		if p.fetching[2].Equal(now) {
			dialled += retryAfter
		}
	})
	if dialled < core.FetchPatience/4 {
		t.Errorf("the second call tries the holder for %v", dialled)
	}
}

func TestATrainerIsToldWhenAskingAgainIsOfNoUse(t *testing.T) {
	for name, c := range map[string]struct {
		step  uint64
		lacks bool
		code  string
	}{
		"its keeper is silent":   {10, false, trainer.CodeUnavailable},
		"its keeper has no more": {10, true, "gone"},
		"it is older than any":   {110, false, "gone"},
	} {
		p := peerThatMissed(t, c.step)
		if code, _ := p.askFor(time.Now(), func(now time.Time) {
			if c.lacks {
				p.member.Receive(now, 2, wire.Frame{Kind: wire.Lack, Step: 1})
			}
		}); code != c.code {
			t.Errorf("%s: the code is %s", name, code)
		}
	}
}
