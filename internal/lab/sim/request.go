package sim

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/peer/core"
	api "github.com/commonweal/swarmweave/trainer"
)

// A request is a trainer's connection to its peer, for one call of the core.
type request struct {
	*core.Call
	beganAt   time.Duration
	isBlocked bool // on the ledger, or on its input
	isClosed  bool
	readingAt time.Duration // when a receipt was last asked of the ledger
	result    []byte        // that it has delivered
}

func (t *trainer) open(r core.Request) *request {
	p := t.peer
	if r.Op != api.OpResult && (r.At != nil || r.Op == api.OpCatchUp) && p.archivist == nil && !p.isFull() {
		p.isMarked = true
	}
	return &request{Call: t.held.Begin(p.clock(), r), beganAt: p.w.now}
}

var errHungUp = errors.New("the trainer has hung up")

// hangUp takes a nil request too.
func (t *trainer) hangUp(r *request) {
	if r != nil && !r.isClosed {
		r.isClosed = true
		r.Abandon(t.peer.clock(), errHungUp)
	}
}

// next does a request's reading, until the core needs something of the trainer, or has to wait.
func (t *trainer) next(r *request) core.Action {
	p := t.peer
	for !r.isBlocked && !t.busy {
		switch action := r.Advance(p.clock()).(type) {
		case core.CheckHistory: // here no ledger goes back
		case core.Notify:
			if action.Event == api.EventContribute {
				return action
			}
		case core.AskFirst:
			t.ask(r, action.Request)
		case core.ReadReceipt:
			t.readReceipt(r, action)
			return core.Wait{}
		case core.Audit:
			if slices.ContainsFunc(action.Results, failsAudit) {
				return core.Wait{}
			}
			r.Audited()
		case core.Deliver:
			if r.result = p.w.readBack(action); r.result == nil {
				return core.Wait{}
			}
			r.Delivered(p.clock(), action)
		case core.Finish:
			r.isClosed = true
			return action
		default:
			return action
		}
	}
	return core.Wait{}
}

// codeOf is empty if a call has gone well.
func codeOf(end core.Finish) string {
	if failure, ok := errors.AsType[*api.Error](end.Err); ok {
		return failure.Code
	}
	return ""
}

func failsAudit(r *member.Result) bool { return !core.Passes(r, r.Reading().Audit()) }

// readBack returns a result as float32 values, or nil if it is damaged.
func (w *world) readBack(d core.Deliver) []byte {
	layout := allreduce.LayoutOf(d.Receipt, w.chunkValues)
	damaged, _, isOutOfBounds := d.Measure()
	plain := make(memory, layout.Plain().Bytes())
	switch {
	case len(damaged) > 0 || isOutOfBounds:
	case layout.IsPlain():
		plain, damaged = d.Result.File.(*file).data, d.Reading.Audit()
	default:
		if ready := d.Result.TakeDecoding(d.Receipt); ready != nil && ready.IsSound() {
			return ready.File.(*file).data
		}
		damaged, _ = d.Reading.Decode(layout, allreduce.ResultCoder(d.Receipt), plain) // memory cannot fail
	}
	if !core.Passes(d.Result, damaged) {
		return nil
	}
	return plain
}

type memory []byte

func (m memory) WriteAt(b []byte, offset int64) (int, error) { return copy(m[offset:], b), nil }

// readReceipt asks a coordinator for the receipt of a step that the peer missed.
func (t *trainer) readReceipt(r *request, asked core.ReadReceipt) {
	p, w := t.peer, t.peer.w
	if w.now-r.readingAt < core.RetryAfter {
		return
	}
	r.readingAt = w.now
	if receipt := w.ledger.receipt(w.ledger.stageOf(p.id, asked.Step, int(asked.Stage)), asked.Step); receipt != nil && p.reachesLedger() {
		r.isBlocked = true
		p.soon(p.held()+2*p.delay, func() {
			r.isBlocked = false
			p.core.Witness(receipt)
			r.Read(receipt)
			t.poll()
		})
	}
}

func (p *peer) reachesLedger() bool {
	w := p.w
	return !w.isCut(p.index, coordinators) && !w.isCut(coordinators, p.index) && w.now >= w.ledger.downUntil
}

// inspect reads a gradient. That may take a while, in which its parts begin to leave.
func (t *trainer) inspect(r *request, inspector member.Inspector, data []byte, then func(member.Input, error)) {
	p, w := t.peer, t.peer.w
	var alias uint64
	if w.previews && r.Weight > 0 {
		alias = max(w.Uint64(), allreduce.NoData+1)
	}
	input, err := inspector.Open(bytes.NewReader(data), int64(len(data)), r.Weight, alias)
	if err != nil || r.Weight == 0 {
		then(input, err)
		return
	}
	if takesLong := w.previews && w.chance(0.5); !takesLong {
		then(inspector.Finish(input))
		return
	}
	if leaves := r.Preview(p.clock(), input); leaves {
		w.say(p.name, "begins to send %016x for step %d, which it has yet to inspect", input.HandIn, r.Step)
	}
	r.isBlocked = true
	p.soon(w.upTo(400*time.Millisecond), func() {
		if r.isBlocked = false; !r.isClosed {
			then(inspector.Finish(input))
			t.poll()
		}
	})
}
