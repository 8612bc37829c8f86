package peer

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

const (
	asideFolder = "set-aside"
	// A peer that has started with snapshots holds its first report back for this long at most.
	tracePatience = time.Second
	// It looks this often whether a line has come up.
	linePoll = 20 * time.Millisecond
)

var errUndone = errors.New("its step was given up")

// strand ends the peer's part in the run. It does not exit: if it came back by itself, its trainer might never notice.
func (p *Peer) strand() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.archivist != nil { // it has no trainer
		p.quit(errors.New("the run has been restored or forced, and has lost steps that this archive has: " +
			"export them if you want them, and then start the archive again"))
	} else {
		p.core.Strand()
	}
}

// markOf returns the mark that the ledger has for a position. It is at hand for any step that a trainer was just given.
func (c *call) markOf(at *pb.Position) (*pb.Mark, error) {
	c.mu.Lock()
	mark := c.core.Seen.Recall(at.Stage, at.Step)
	c.mu.Unlock()
	if mark != nil {
		return mark, nil
	}
	receipt, err := c.readHistory(at.Stage, at.Step)
	return history.MarkOf(receipt), err
}

// traceFile reports whether a snapshot of an earlier life is of the ledger's history. If not, it sets the file aside.
func (p *Peer) traceFile(ctx context.Context, file *checkpointstore.File) bool {
	err := p.trace(ctx, file.Snapshot)
	if errors.Is(err, history.ErrTooOld) {
		err = p.traceByRecord(ctx, file.Snapshot)
	}
	if isOffHistory(err) {
		p.setAside(file, err)
	}
	return err == nil
}

// trace is history.Trace, for as long as it takes the ledger to answer.
func (p *Peer) trace(ctx context.Context, snapshot *pb.Snapshot) error {
	for ; ctx.Err() == nil; sleep(ctx, linePoll) {
		if p.lines.Client() == nil || p.lines.News().LedgerIsOld {
			continue
		}
		c := &call{Peer: p, ctx: ctx, began: time.Now()}
		if err := history.Trace(history.MarkOf(snapshot), c.readHistory); err == nil || isOffHistory(err) || errors.Is(err, core.ErrStranded) {
			return err
		}
	}
	return ctx.Err()
}

// traceByRecord is trace for a state whose receipts are gone. A checkpoint outlasts those, and the run may go back to it.
func (p *Peer) traceByRecord(ctx context.Context, at *pb.Snapshot) error {
	for ; ctx.Err() == nil; sleep(ctx, retryAfter) {
		if all := p.askCheckpoints(ctx, at.Step); all == nil {
			continue
		} else if !slices.ContainsFunc(all.Checkpoints, func(record *pb.Checkpoint) bool { return checkpoint.FileOf(record, at) != nil }) {
			return history.ErrTooOld
		}
		return nil
	}
	return ctx.Err()
}

func isOffHistory(err error) bool {
	return errors.Is(err, history.ErrLost) || errors.Is(err, history.ErrTooOld)
}

func (p *Peer) setAside(file *checkpointstore.File, why error) {
	p.setAsideIn(filepath.Join(filepath.Dir(p.state.store.Dir), asideFolder), file, why)
}

func (p *Peer) setAsideIn(dir string, file *checkpointstore.File, why error) {
	path, err := file.SetAside(dir)
	p.log.Warn("set a state aside; no trainer will be given it. Delete it once you are sure that nobody needs these weights",
		"why", why, "stage", file.Snapshot.Stage, "step", file.Snapshot.Step, "path", path)
	if err != nil {
		p.log.Warn("could not move that state; check the disk", "error", err)
	}
}
