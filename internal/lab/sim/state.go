package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	api "github.com/commonweal/swarmweave/trainer"
)

// A trainer's way to its stage's state, its part in checkpoints, and the disk's chores.

const (
	saveTakes = 300 * time.Millisecond // at most
	// A trainer with a large state saves a step only if no other has followed within this long.
	restsAfter = time.Second
)

// word is what the trainer says of a state.
func (t *trainer) word(m model) replica.Trainer {
	said := replica.Trainer{At: m.at, Start: m.start, Last: t.isLast}
	if m.at != nil {
		said.Sketch = t.sketch(m)
		t.peer.w.judge.sketched(t.peer, m)
	}
	return said
}

func (t *trainer) sketch(m model) *pb.Sketch {
	if t.peer.w.isOpaque {
		return nil
	}
	return m.sketch()
}

// catchUp does what the peer replies, and reports whether the trainer is current.
func (t *trainer) catchUp() bool {
	p, w := t.peer, t.peer.w
	if !w.hasState() {
		return true
	}
	if w.now < p.habits.refusedUntil || !t.launch() {
		return false
	}
	if t.catchingUp == nil {
		if w.now < t.askAgainAt && (!t.isCurrent || p.archivist != nil || !t.hasWork()) {
			return false
		}
		t.catchingUp = t.open(core.Request{Op: api.OpCatchUp, Trainer: t.word(t.model)})
	}
	if t.model.at != nil {
		if p.claimed = t.model; p.archivist != nil {
			w.judge.shown(p, t.model)
		}
	}
	r := t.catchingUp
	switch action := t.next(r).(type) {
	case core.Initialise:
		r.Loaded()
		t.initialise(action.Leg)
	case core.Load:
		if !core.Passes(action.Result, action.Reading.Audit()) {
			return false
		}
		t.model = w.judge.loads(p, t.model, action.File.Snapshot, action.File.File.(*file))
		t.model.start, t.unchangedSince = replica.StartOf(action.File.Snapshot), nil
		r.Loaded()
	case core.Finish:
		if action.Receipt == nil {
			return t.arrive(action)
		}
		w.tally.Replays++
		t.apply(action, r.result)
	default:
		return false
	}
	if t.catchingUp, t.askAgainAt = nil, 0; !t.busy {
		t.think(w.upTo(20*time.Millisecond), func() {})
	}
	return false
}

// arrive takes a reply that changes no state, and reports whether the trainer may go on.
func (t *trainer) arrive(end core.Finish) bool {
	t.catchingUp, t.askAgainAt = nil, t.peer.w.now+core.RetryAfter
	t.isCurrent, t.isToldOfEnd = end.Current, codeOf(end) == api.CodeStopped
	if end.Save {
		t.saveSoon(t.model)
	}
	if codeOf(end) == api.CodeChanged {
		t.launch()
	}
	return end.Current && (!end.Save || !t.isLast)
}

// apply is the optimizer's step. The average is nil if the step was aborted.
func (t *trainer) apply(reply core.Finish, average []byte) {
	p, w, receipt, save, mayWait := t.peer, t.peer.w, reply.Receipt, reply.Save, reply.SaveMayWait
	w.judge.applies(p, t.model, receipt, average)
	w.judge.checkEdition(p.name, t.edition, receipt)
	if t.model = p.stepModel(t.model, receipt.Step, average); receipt.ChangesState() {
		t.unchangedSince = t.model.at
	}
	switch m := t.model; {
	case save && (mayWait || (w.isHeavy && p.archivist == nil && p.advice.GetAppointment().GetStep() != m.at.Step)):
		p.soon(restsAfter, func() {
			if t.unchangedSince == m.at {
				t.saveSoon(m)
			}
		})
	case save:
		t.saveSoon(m)
	}
}

// saveSoon saves beside the trainer's work, one state after another. A restart loses what is under way.
func (t *trainer) saveSoon(m model) {
	p, life, of := t.peer, t.life, t.held.Saving(m.at.Step)
	t.savedAt = max(t.savedAt, p.w.now+p.w.upTo(saveTakes), p.unsyncedUntil)
	p.soon(t.savedAt-p.w.now, func() {
		if t.life == life {
			t.save(of, m)
		}
	})
}

func (t *trainer) save(of replica.Computation, m model) {
	p := t.peer
	if saved := t.write(m); saved != nil {
		p.w.judge.saved(p, m, saved.File.(*file))
		t.held.AddSaved(of, saved, saved.File.(*file).save.Sketch)
		p.core.Announce()
	}
}

// write puts a state on disk, or returns nil.
func (t *trainer) write(m model) *shelf.Item {
	p := t.peer
	f := &file{machine: p.machine, step: m.at.Step, data: p.dump(m), madeAt: p.w.now}
	fingerprint, chunks := f.inspect()
	digest := fingerprint.Digest()
	history := p.w.ledger.receipt(int(m.at.Stage), m.at.Step).GetHistory()
	f.snapshot = &pb.Snapshot{Stage: m.at.Stage, Step: m.at.Step, History: history, SizeBytes: uint64(len(f.data)), Digest: digest[:]}
	if f.save = (&pb.Save{Snapshot: f.snapshot, Sketch: t.held.Marked(m.at.Step, t.sketch(m))}); !f.keep() {
		t.held.Shelf.NoteFull(p.clock())
		return nil
	}
	p.w.say(p.name, "saves the state of stage %d after step %d, as %.4x", m.at.Stage, m.at.Step, digest[:])
	p.files = append(p.files, f)
	return t.held.Shelf.Hold(f.snapshot, f, fingerprint, chunks)
}

// tend does the chores of a peer's holdings.
func (p *peer) tend() {
	if p.archivist != nil {
		p.archivist.tend()
		return
	}
	p.trainer.giveRecipe()
	p.trainer.held.Tend(p.clock())
}

func (t *trainer) do(chores replica.Chores) {
	p := t.peer
	for _, item := range chores.Seal {
		p.sync(func() { t.held.Shelf.Sealed(p.clock(), item, item.File.(*file).keep()) })
	}
	for _, r := range chores.Sync {
		housing{p}.Sync(r)
	}
	if chores.Read != nil {
		t.read(chores.Read)
	}
	if back := chores.ReadBack; back != nil {
		p.sync(func() {
			t.held.Shelf.EndReadBack(back, !slices.ContainsFunc(back.Files, func(r *member.Result) bool { return !r.OnDisk || failsAudit(r) }))
		})
	}
	if c := chores.Compare; c != nil {
		p.soon(p.w.upTo(100*time.Millisecond), func() { t.compare(c) })
	}
}

// sync does something once the disk has had the time.
func (p *peer) sync(then func()) {
	p.soon(max(0, p.unsyncedUntil-p.w.now)+p.w.upTo(20*time.Millisecond), func() {
		then()
		p.core.Announce()
	})
}

// read asks a coordinator for receipts.
func (t *trainer) read(read *shelf.Read) {
	p := t.peer
	var receipts []*pb.Receipt
	for step := read.From; step <= read.UpTo && p.reachesLedger(); step++ {
		if receipt := p.w.ledger.receipt(int(read.Stage), step); receipt != nil {
			receipts = append(receipts, receipt)
		}
	}
	p.soon(p.held()+2*p.delay, func() {
		t.held.Shelf.Learn(p.clock(), read, false, receipts...)
		p.core.Announce()
	})
}

// compare reads both files against their digests, as a verdict is on the very bytes.
func (t *trainer) compare(c *replica.Comparison) {
	p := t.peer
	var models []model
	for _, item := range []*shelf.Item{c.Own, c.Theirs} {
		if r := item.Result(); r == nil || failsAudit(r) {
			t.held.NotCompared(p.clock())
			return
		}
		m, _ := undump(item.Snapshot, item.File.(*file).data)
		models = append(models, m)
	}
	own, theirs := models[0], models[1]
	p.w.say(p.name, "compares its state of step %d with %.4x: they agree: %v", own.at.Step, c.Theirs.Digest, own.agrees(theirs))
	p.w.judge.compared(p, own, theirs, c.Theirs.Digest)
	t.held.Compared(c, own.agrees(theirs), fmt.Sprintf("flaws %d and %d", own.flaw, theirs.flaw))
	p.core.Announce()
}

// restoreState offers a shelf a file of an earlier life.
func (t *trainer) restoreState(f *file) {
	fingerprint, chunks := f.inspect()
	item := t.held.Shelf.Hold(f.snapshot, f, fingerprint, chunks)
	if f.synced != nil && f.isDamaged() {
		t.held.Shelf.Drop(item)
	} else {
		t.held.Restore(item, f.synced != nil, f.save)
	}
}

// NewState, NewResult, CanReach, Keeps and SetUndoneAside make a peer its shelf's host.
func (p *peer) NewState(s *pb.Snapshot) (member.File, error) {
	p.w.judge.fetches(p, s)
	made, err := p.newFile(s.Step, int64(s.SizeBytes))
	if f, ok := made.(*file); ok {
		p.w.say(p.name, "fetches the state of stage %d after step %d, as %.4x", s.Stage, s.Step, s.Digest)
		f.snapshot, f.checksums = s, map[int64]uint32{}
		p.ring()
	}
	return made, err
}

func (p *peer) NewResult(_ *pb.Snapshot, r *pb.Receipt) (member.File, error) {
	return p.NewFile(r.Step, allreduce.LayoutOf(r, p.w.chunkValues))
}

func (p *peer) CanReach(id uint64) bool { return p.w.byID[id].open || p.isConnected(p.w.running(id)) }

func (p *peer) Keeps(*shelf.Item) bool { return false }

func (p *peer) SetUndoneAside(item *shelf.Item) {
	p.w.judge.setUndoneAside(item.Snapshot, item.File.(*file))
}
