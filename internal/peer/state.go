package peer

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/checkpoint/holder"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// holdings are what a peer has of the stages' states.
type holdings struct {
	*holder.Holder
	store    checkpointstore.Store
	openedAt time.Time
	// The files of an earlier life are first traced in the ledger, and then checked against their digests.
	traced  chan struct{}
	checked bool
	// unadvised is set while the peer has such files, and no conductor has said whether it should stay for an archive.
	unadvised bool
	doubted   int         // files that have just failed a read, and are being read again
	marked    atomic.Bool // the store says on disk that the run has a state

	fromOrganiser bool               // the first weights are to be made from the organiser's file
	forged        map[uint32]forgery // by stage
}

// openSnapshots returns the snapshots of an earlier life.
func (p *Peer) openSnapshots() []*checkpointstore.File {
	dir, _ := filepath.Abs(filepath.Join(p.config.Dir, "state")) // it worked for the results
	p.state = holdings{
		Holder: holder.New(time.Now(), p.member, vector.ChunkValues, host{p}),
		store:  checkpointstore.Store{Dir: dir, Quota: p.results.Quota, Doubted: p.doubtSnapshot}, traced: make(chan struct{}),
		forged: map[uint32]forgery{}, openedAt: time.Now(),
	}
	files := p.state.store.Files()
	p.state.checked, p.state.unadvised = len(files) == 0, len(files) > 0
	if len(files) > 0 || p.state.store.IsMarked() {
		p.state.Use()
	} else {
		p.member.KeepRestored(true) // until a trainer turns out to have no state, or the conductor says what is safe
	}
	return files
}

// checkSnapshots takes up those snapshots of an earlier life that are of the ledger's history.
func (p *Peer) checkSnapshots(ctx context.Context, files []*checkpointstore.File) {
	usable := make([]bool, len(files))
	var tracing sync.WaitGroup
	for i, file := range files {
		tracing.Go(func() { usable[i] = p.traceFile(ctx, file) })
	}
	tracing.Wait()
	close(p.state.traced)
	for i, file := range files {
		if usable[i] {
			p.examine(ctx, file, false, p.restoreSnapshot)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.state.checked = true
	p.announce()
	ring(p.reportBell)
}

func (p *Peer) restoreSnapshot(file *checkpointstore.File, contents checkpointstore.Contents) {
	if contents.Sealed && !contents.Sound {
		path, err := file.SetAside(filepath.Join(p.config.Dir, asideFolder, "damaged"))
		p.log.Error("set a damaged state aside; check the disk. Delete it once the run has gone on without it", "path", path, "error", err)
		return
	}
	// One that was sealed before is kept even if the disk now refuses to sync: it may be the last copy.
	file.Snapshot.Compare = file.Snapshot.GivenBy != 0 && !contents.Sealed
	whole := contents.Sound && !file.Snapshot.Compare && (file.Seal() == nil || contents.Sealed)
	p.mu.Lock()
	defer p.mu.Unlock()
	isRival := func(s *pb.Snapshot) bool {
		return s.Stage == file.Snapshot.Stage && s.Step == file.Snapshot.Step && s.Step > 0 &&
			(checkpoint.IsVouched(s) || !checkpoint.IsAgreed(file.Snapshot))
	}
	isSame := func(s *pb.Snapshot) bool { return checkpoint.Same(s, file.Snapshot) }
	if saved := p.state.Standing(time.Now()).GetSaved(); p.state.checked && slices.ContainsFunc(saved, isRival) {
		if whole && checkpoint.IsVouched(file.Snapshot) && !slices.ContainsFunc(saved, isSame) {
			p.setAside(file, errors.New("other bytes of its step were saved while it could not be read"))
		} else {
			file.Remove()
		}
	} else if s := p.state.Hold(file.Snapshot, file, contents.Fingerprint, contents.Chunks); whole {
		p.state.Add(s)
	} else if p.state.Resume(s) {
		p.log.Info("resuming the fetch of a state", "step", s.Step, "held_bytes", s.HeldBytes(), "bytes", s.SizeBytes)
	}
	p.announce()
	ring(p.reportBell)
}

// doubtSnapshot takes a file that the holder has let go because a read of it went wrong. The peer's lock is held.
func (p *Peer) doubtSnapshot(file *checkpointstore.File) {
	p.state.doubted++
	p.running.Go(func() {
		p.examine(p.working, file, true, p.restoreSnapshot)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.state.doubted--
		p.announce()
	})
}

// noteState comes before a trainer's word can count. It has later lives know that the run has a state, though none may
// have been saved: the results are then all that there is of the model.
func (c *call) noteState() {
	switch {
	case c.Op == trainer.OpResult: // it may be somebody else who asks
	case c.State == nil && c.Op != trainer.OpCatchUp:
		c.mu.Lock()
		defer c.mu.Unlock()
		c.member.KeepRestored(false)
	case !c.state.marked.Load():
		c.state.marked.Store(c.state.store.Mark() == nil) // or else the next call tries again
	}
}

func (p *Peer) noteReading(reading bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.state.NoteReading(reading)
}

// A host is the peer as its holder sees it.
type host struct{ *Peer }

func (h host) NewSnapshot(s *pb.Snapshot) (member.File, error) {
	file, err := h.state.store.Create(s)
	if err != nil {
		return nil, err
	}
	h.log.Info("fetching a state", "stage", s.Stage, "step", s.Step, "bytes", s.SizeBytes)
	ring(h.reportBell) // so that its holders keep it
	return file, nil
}

func (h host) NewResult(step uint64, layout vector.Layout) (member.File, error) {
	return storage{results: h.results}.NewFile(step, layout)
}

func (h host) CanReach(id uint64) bool { return h.addresses[id] != "" || h.mesh.IsConnected(id) }

func (host) Vouch(file member.File, as *pb.Snapshot) { file.(*checkpointstore.File).Vouch(as) }

func (h host) SetUndoneAside(snapshot member.File) {
	h.setAside(snapshot.(*checkpointstore.File), errUndone)
}

// heed takes what an order says of the state. It must come before the order's schedule is followed.
func (p *Peer) heed(order *pb.Order) {
	if rollbacks := checkpoint.Rollbacks(order.Advice.GetRollbacks()); len(rollbacks) > 0 {
		p.results.Spare(resultstore.Undone{Has: rollbacks.Undid, Dir: filepath.Join(p.config.Dir, asideFolder+"-results")})
	}
	p.state.unadvised = p.state.unadvised && order.Stay == nil
	if p.state.NoteTime(time.Now()); !p.state.Heed(order) {
		return
	}
	p.member.KeepRestored(false) // the advice says what is safe
	for _, source := range append([]*pb.Source{order.Advice.Fresh}, order.Advice.Sources...) {
		p.noteAddresses(source.GetHolders())
	}
	p.noteAddresses(order.Advice.Strays)
	for _, archive := range order.Advice.Archives {
		p.addresses[archive.Holder.GetId()] = archive.Holder.GetAddress()
	}
	p.announce()
}

func (p *Peer) noteAddresses(holders []*pb.Source_Holder) {
	for _, h := range holders {
		if p.addresses[h.Id] = h.Address; h.Relay != nil {
			p.addresses[h.Relay.Id] = h.Relay.Address
		}
	}
}

// position is nil for a trainer that names no state.
func position(at *trainer.State) *pb.Position {
	if at == nil {
		return nil
	}
	return &pb.Position{Stage: uint32(at.Stage), Step: at.Step}
}

// sketchOf is nil for a trainer that sends no sketch.
func sketchOf(parts []trainer.SketchPart) *pb.Sketch {
	if len(parts) == 0 {
		return nil
	}
	sketch := &pb.Sketch{}
	for _, part := range parts {
		sketch.Parts = append(sketch.Parts, &pb.Sketch_Part{Name: part.Name, Tolerance: part.Tolerance, Values: part.Values})
	}
	return sketch
}

// askForSave has a reply ask for the state that comes of a step, if this peer should have it and it is not asked for already.
func (p *Peer) askForSave(reply *trainer.Reply, receipt *pb.Receipt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !reply.Save && checkpoint.WantsSave(receipt, p.credentials.ID) {
		reply.Save, reply.SaveMayWait = true, p.state.SaveMayWait(receipt.Step)
	}
}

// save keeps the trainer's state, and replies once it is on disk.
func (c *call) save() error {
	input, sizeBytes, err := openInput(c.Input)
	if err != nil {
		return failure(trainer.CodeBadInput, "cannot read the state %q (%v): give the absolute path of a file", c.Input, err)
	}
	defer input.Close()
	mark, err := c.markOf(position(c.State))
	if errors.Is(err, history.ErrTooOld) {
		return failure(trainer.CodeNotSaved, "step %d is too long ago for its state to be of use: catch up, and save a newer one", c.State.Step)
	} else if err != nil {
		return err
	}
	if mark.Step == 0 {
		c.Sketch = nil // the ledger vouches for first weights
	} else if len(c.Sketch) == 0 {
		if err := c.checkUnsketched(mark); err != nil {
			return err
		}
	}
	file, contents, err := c.state.store.Save(input, sizeBytes, mark, sketchOf(c.Sketch), c.checkCaller)
	if err != nil {
		return failure(trainer.CodeNotSaved, "the state was not saved (%v): check the file, and the free space in %s", err, c.config.Dir)
	}
	wanted := true
	if mark.Step == 0 {
		wanted, err = c.offerFirst(file.Snapshot)
	}
	if !wanted {
		file.Remove()
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.AddSaved(c.state.Hold(file.Snapshot, file, contents.Fingerprint, contents.Chunks))
	ring(c.reportBell)
	return err
}

// checkUnsketched refuses a state without a sketch in a stage whose trainers send them, as nothing could refute it.
func (c *call) checkUnsketched(at *pb.Mark) (err error) {
	c.mu.Lock()
	var receipt *pb.Receipt
	if o := c.member.Outcome(at.Step); o != nil && o.Receipt.Stage == at.Stage {
		receipt = o.Receipt
	}
	c.mu.Unlock()
	if receipt == nil {
		if receipt, err = c.readHistory(at.Stage, at.Step); err != nil && !errors.Is(err, history.ErrTooOld) {
			return err
		}
	}
	if receipt.GetSketched() || receipt.GetSketch() != nil {
		return failure(trainer.CodeBadInput, "the state has no sketch, though its stage's trainers send them: save it with one, or use the same client as they do")
	}
	return nil
}
