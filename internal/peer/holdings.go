package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/storage/agreement"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
)

// holdings are the core's, with the folder of their states. The peer's lock guards them.
type holdings struct {
	*core.Holdings
	peer  *Peer
	store checkpointstore.Store
	// weightsPath is where the organiser's weights lie until the trainer has made a state of them.
	weightsPath string
	// onReceipt, if set, sees each receipt that is read for the shelf. It is called without the lock.
	onReceipt func(*pb.Receipt)

	marked    atomic.Bool // the store says on disk that the run has a state
	accepted  *pb.Recipe  // by which the trainer was admitted, packed
	decoded   []decodedResult
	lentState scratch // the copy that the trainer was last given to load, or nil

	fromOrganiser bool               // the first weights are to be made from the organiser's file
	forged        map[uint32]forgery // by stage
}

// A stateFile is the file of a shelf's state: a checkpointstore.File, or something that embeds one.
type stateFile interface {
	Name() string
	IsDeleted() bool
	IsReplaced() bool
	Inspect() checkpointstore.Contents
	Checked(checkpointstore.Contents) io.ReaderAt
}

// newHoldings leaves it to the caller to add the core's.
func (p *Peer) newHoldings(store checkpointstore.Store, weightsPath string) *holdings {
	return &holdings{peer: p, store: store, weightsPath: weightsPath, forged: map[uint32]forgery{}}
}

// restore shelves a file that has been read, and is of the ledger's history.
func (h *holdings) restore(file *checkpointstore.File, contents checkpointstore.Contents) {
	p := h.peer
	if contents.Sealed && !contents.Sound {
		path, err := file.SetAside(filepath.Join(p.config.Dir, asideFolder, "damaged"))
		p.log.Error("set a damaged state aside; check the disk. Delete it once the run has gone on without it", "path", path, "error", err)
		return
	}
	// One that was sealed before is kept even if the disk now refuses to sync: it may be the last copy.
	isWhole := contents.Sound && (file.Seal() == nil || contents.Sealed)
	p.mu.Lock()
	defer p.mu.Unlock()
	var save *pb.Save
	if isWhole && file.Origin != checkpointstore.Fetched {
		save = file.AsSave()
	}
	h.Restore(h.Shelf.Hold(file.Snapshot, file, contents.Fingerprint, contents.Chunks), isWhole, save)
}

// doubt takes a file that the shelf has let go because a read of it went wrong. The peer's lock is held.
func (h *holdings) doubt(file *checkpointstore.File) {
	p := h.peer
	h.Doubted++
	p.running.Go(func() {
		p.examine(p.working, file, true, h.restore)
		p.mu.Lock()
		defer p.mu.Unlock()
		h.Doubted--
		p.announce()
	})
}

// keep does the chores until ctx ends.
func (h *holdings) keep(ctx context.Context) {
	tick := time.NewTicker(retryAfter)
	defer tick.Stop()
	for ctx.Err() == nil {
		h.peer.mu.Lock()
		h.Tend(time.Now())
		changed := h.peer.changed
		h.peer.mu.Unlock()
		select {
		case <-ctx.Done():
		case <-changed:
		case <-tick.C:
		}
	}
}

// do begins chores. The peer's lock is held.
func (h *holdings) do(chores replica.Chores) {
	p := h.peer
	if chores.Read != nil {
		p.running.Go(func() { h.read(chores.Read) })
	}
	for _, item := range chores.Seal {
		p.running.Go(func() { h.seal(item) })
	}
	for _, result := range chores.Sync {
		p.running.Go(func() { p.keep(result) })
	}
	if chores.ReadBack != nil {
		p.running.Go(func() { h.readBack(chores.ReadBack) })
	}
	if chores.Compare != nil {
		p.running.Go(func() { h.compare(chores.Compare) })
	}
}

// conclude gives the cores what has come of a chore.
func (h *holdings) conclude(tell func(now time.Time)) {
	h.peer.mu.Lock()
	defer h.peer.mu.Unlock()
	tell(time.Now())
	h.peer.core.Announce()
}

func (h *holdings) read(read *shelf.Read) {
	c := &call{Peer: h.peer, ctx: h.peer.working, began: time.Now()}
	receipts, errs := make([]*pb.Receipt, read.UpTo-read.From+1), make([]error, read.UpTo-read.From+1)
	var asking sync.WaitGroup
	for i := range receipts {
		asking.Go(func() {
			receipts[i], errs[i] = c.askLedger(&pb.OutcomeRequest{Stage: read.Stage, Step: read.From + uint64(i), Exact: true})
			if receipts[i] != nil && h.onReceipt != nil {
				h.onReceipt(receipts[i])
			}
		})
	}
	asking.Wait()
	found := slices.DeleteFunc(receipts, func(r *pb.Receipt) bool { return r == nil })
	h.conclude(func(now time.Time) { h.Shelf.Learn(now, read, isTooOld(errs[0]), found...) })
}

// seal syncs what has been fetched, and reads it back. Tracing a state puts its step among those that the peer has seen.
func (h *holdings) seal(item *shelf.Item) {
	p := h.peer
	var err error
	if !item.IsResult() {
		err = p.trace(p.working, item.Snapshot)
	}
	if err == nil || errors.Is(err, history.ErrTooOld) {
		err = item.File.(interface{ Keep() error }).Keep()
	}
	if _, isUnread := item.File.(*resultstore.File); err == nil && isUnread && h.isDamaged(item) {
		err = checkpointstore.ErrMisread
	}
	h.conclude(func(now time.Time) {
		switch {
		case p.working.Err() != nil, item.IsDropped(): // the next life takes it up, or nobody needs it
			return
		case err != nil:
			p.log.Warn("cannot store what was fetched; check the disk and its free space", "stage", item.Stage, "step", item.Step, "error", err)
		case !item.IsResult():
			p.log.Info("fetched a state", "stage", item.Stage, "step", item.Step)
		}
		h.Shelf.Sealed(now, item, err == nil)
	})
}

func (h *holdings) isDamaged(item *shelf.Item) bool {
	h.peer.mu.Lock()
	result := item.Result()
	h.peer.mu.Unlock()
	return result != nil && h.failsAudit(result)
}

// failsAudit has what is damaged fetched again.
func (h *holdings) failsAudit(r *member.Result) bool {
	c := &call{Peer: h.peer}
	c.mu.Lock()
	reading := r.Reading()
	c.mu.Unlock()
	if file, ok := r.File.(interface{ ReadsBack() bool }); ok { // by its name, and past the cache
		return !file.ReadsBack() && !c.passes(r, []int{0})
	}
	return !c.passes(r, reading.Audit())
}

func (h *holdings) readBack(back *shelf.ReadBack) {
	failed := slices.ContainsFunc(back.Files, h.failsAudit)
	h.conclude(func(time.Time) { h.Shelf.EndReadBack(back, !failed) })
}

func (h *holdings) compare(c *replica.Comparison) {
	own, theirs := h.open(c.Own), h.open(c.Theirs)
	err, compare := errUnreadable, agreement.Compare
	if c.IsInherited {
		compare = agreement.CompareTensors
	}
	if own != nil && theirs != nil {
		err = compare(own, theirs)
	}
	if err != nil {
		h.peer.log.Warn("two computations of a state were not found to agree", "stage", c.Own.Stage, "step", c.Own.Step, "why", err)
	}
	h.conclude(func(now time.Time) {
		switch {
		case err == nil:
			h.Compared(c, true, "")
		case errors.Is(err, agreement.ErrUnlike):
			h.Compared(c, false, fmt.Sprintf("%.500s", strings.ToValidUTF8(err.Error(), "?"))) // it may quote the other's file
		default:
			h.NotCompared(now)
		}
	})
}

var errUnreadable = errors.New("a file cannot be read; check the disk")

// open returns a reader that gives only the very bytes of a state's digest, or nil.
func (h *holdings) open(item *shelf.Item) *io.SectionReader {
	file := item.File.(stateFile)
	if contents := file.Inspect(); contents.Sound {
		return io.NewSectionReader(file.Checked(contents), 0, int64(item.SizeBytes))
	}
	h.conclude(func(time.Time) {
		if result := item.Result(); result != nil {
			result.Forget(0)
		}
	})
	return nil
}
