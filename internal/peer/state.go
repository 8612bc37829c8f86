package peer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// openSnapshots returns the states of a volunteer's earlier life.
func (p *Peer) openSnapshots() []*checkpointstore.File {
	dir, _ := filepath.Abs(p.config.Dir) // it worked for the results
	// The weights are removed once they are used, so they must not have the name of the organiser's own file.
	store, weightsPath := checkpointstore.Store{Dir: filepath.Join(dir, "state"), Quota: p.results.Quota}, filepath.Join(dir, "swarmweave-"+firstweights.FileName)
	h, now := p.newHoldings(store, weightsPath), time.Now()
	h.Holdings, h.store.Doubted = p.core.NewHoldings(now, host{p}, h.do), h.doubt
	p.state, p.traced = h, make(chan struct{})
	store.Sweep()
	files := h.store.Files()
	p.core.Open(now, h.Holdings, len(files) > 0, h.store.IsMarked())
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
	close(p.traced)
	for i, file := range files {
		if usable[i] {
			p.examine(ctx, file, false, p.state.restore)
		}
	}
	p.tell(func(time.Time) { p.state.EndChecking() })
}

// markState comes before a trainer's word can count. It has later lives know that the run has a state, though none may
// have been saved: the results are then all that there is of the model.
func (c *call) markState() {
	hasState := c.State != nil || c.Op == trainer.OpCatchUp
	if hasState && c.Op != trainer.OpResult && !c.held.marked.Load() { // for a result, it may be somebody else who asks
		c.held.marked.Store(c.held.store.Mark() == nil) // or else the next call tries again
	}
}

func (p *Peer) noteReading(isReading bool) {
	p.tell(func(time.Time) { p.state.NoteReading(isReading) })
}

// A host is the peer as its shelf sees it.
type host struct{ *Peer }

func (h host) NewState(s *pb.Snapshot) (member.File, error) {
	file, err := h.state.store.Create(s)
	if err != nil {
		return nil, err
	}
	h.log.Info("fetching a state", "stage", s.Stage, "step", s.Step, "bytes", s.SizeBytes)
	ring(h.reportBell)
	return file, nil
}

func (h host) NewResult(_ *pb.Snapshot, r *pb.Receipt) (member.File, error) {
	return storage{results: h.results}.NewFile(r.Step, allreduce.LayoutOf(r, vector.ChunkValues))
}

func (h host) CanReach(id uint64) bool { return h.addresses[id] != "" || h.mesh.IsConnected(id) }

func (host) Keeps(*shelf.Item) bool { return false }

// SetUndoneAside leaves results to their store, which has been told to spare them.
func (h host) SetUndoneAside(item *shelf.Item) {
	if !item.IsResult() {
		h.setAside(item.File.(*checkpointstore.File), errUndone)
	}
}

// position is nil for a trainer that names no state.
func position(at *trainer.State) *pb.Position {
	if at == nil {
		return nil
	}
	return &pb.Position{Stage: uint32(at.Stage), Step: at.Step}
}

// save keeps the trainer's state, and replies once it is on disk.
func (c *call) save() error {
	c.mu.Lock()
	computation := c.held.Saving(c.State.Step)
	isLeaving := c.core != nil && !c.core.IsStaying()
	isNeedless := c.Private && (!isLeaving || !c.held.WantsPrivate(computation, position(c.State)))
	c.mu.Unlock()
	if isNeedless {
		return failure(trainer.CodeNotSaved, "the peer's next start has no need of this state")
	}
	input, sizeBytes, err := c.openState()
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
	c.mu.Lock()
	sketch := c.held.Marked(mark.Step, sketchOf(c.Sketch))
	c.mu.Unlock()
	file, contents, err := c.write(input, sizeBytes, mark, sketch, isLeaving)
	if err != nil {
		if c.checkCaller() == nil {
			c.held.conclude(c.held.Shelf.NoteFull)
		}
		return failure(trainer.CodeNotSaved, "the state was not saved (%v): check the file, and the free space in %s", err, c.config.Dir)
	}
	if isLeaving {
		c.log.Info("has kept the trainer's state for the next start", "step", mark.Step, "bytes", sizeBytes)
	}
	if c.Private { // On the shelf, the leader would take it for a leaver's last word, and have the whole run write a checkpoint.
		_ = file.Close() // it is synced
		return nil
	}
	wanted := true
	if mark.Step == 0 {
		wanted, err = c.offerFirst(file.Snapshot)
	}
	if !wanted {
		file.Remove()
		return nil
	}
	c.held.conclude(func(time.Time) {
		c.held.AddSaved(computation, c.held.Shelf.Hold(file.Snapshot, file, contents.Fingerprint, contents.Chunks), file.Sketch)
	})
	return err
}

// write puts a state on the disk. A leaver's trainer may have only seconds to live, so its stream goes into memory first, if there is room.
func (c *call) write(input io.Reader, sizeBytes int64, mark *pb.Mark, sketch *pb.Sketch, isLeaving bool) (*checkpointstore.File, checkpointstore.Contents, error) {
	confirm := c.checkCaller
	if isLeaving && c.IsStreamed() {
		room, free := quick.Room(sizeBytes)
		defer free()
		if _, err := io.ReadFull(input, room); err != nil {
			return nil, checkpointstore.Contents{}, err
		}
		if room != nil {
			input, confirm = bytes.NewReader(room), func() error { return nil }
		}
		if room != nil && c.Private { // which only the next start needs, so the trainer may end now
			c.emit(trainer.Reply{})
			c.conn.Close()
		}
	}
	return c.held.store.Save(input, sizeBytes, mark, sketch, confirm)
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
