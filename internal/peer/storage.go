package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/partstore"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/vector"
)

// storage puts the member's bytes in memory and in the peer's folder.
type storage struct {
	results *resultstore.Store
	budget  *partstore.Budget
}

func (s storage) NewPartStore() member.PartStore {
	chunks := s.budget.NewStore(s.results.Dir())
	chunks.Quota = s.results.Quota
	return chunks
}

// wrapped is storage under Config.WrapParts.
type wrapped struct {
	storage
	peer *Peer
}

func (w wrapped) NewPartStore() member.PartStore {
	if wrap := w.peer.config.WrapParts; wrap != nil {
		return wrap(w.storage.NewPartStore(), w.peer.member)
	}
	return w.storage.NewPartStore()
}

func (s storage) NewFile(step uint64, layout vector.Layout) (member.File, error) {
	return asFile(s.results.New(step, layout))
}

func (s storage) NewScratch(sizeBytes int64) (member.File, error) {
	return asFile(s.results.NewScratch(sizeBytes))
}

func asFile(file *resultstore.File, err error) (member.File, error) {
	if err != nil {
		return nil, err
	}
	return file, nil
}

// limitDisk gives old results a quarter of the volunteer's limit. The rest is for the round, and the stage's state.
func (p *Peer) limitDisk() {
	p.results.MemoryBytes = cmp.Or(p.config.MemoryBytes, budget.DefaultBytes)
	if limit := p.config.DiskBytes; limit > 0 {
		p.results.Quota = &quota.Quota{Dir: p.config.Dir, LimitBytes: limit, Aside: asideFolder + "*", Log: p.log}
		p.member.KeepWithin(limit / 4)
	}
}

// checkDisk stops a peer whose limit is too small for the run, which would otherwise be dropped from every round.
func (p *Peer) checkDisk(layout vector.Layout) {
	vectorsNeeded := int64(8)
	if layout.Bits != 0 {
		vectorsNeeded += decodedResults + 1
	}
	if needed := vectorsNeeded * layout.Plain().Bytes(); p.config.DiskBytes > 0 && p.config.DiskBytes < needed {
		p.quit(fmt.Errorf("this run needs room for %d of its vectors: give --disk-mb %d or more", vectorsNeeded, (needed-1)/1e6+1))
	}
}

// checkRoom stops a peer whose limit would stop its stage. What that needs is reckoned amply, so half of it is given a try.
func (p *Peer) checkRoom(neededBytes uint64) {
	if limit := uint64(p.config.DiskBytes); 0 < limit && limit < neededBytes && (2*limit < neededBytes || p.results.Quota.Refused() != nil) {
		p.quit(fmt.Errorf("this peer's stage needs more room for its checkpoints, and the steps between them: keep this folder, and give --disk-mb %d or more", (neededBytes-1)/1e6+1))
	}
}

// keep puts a whole result on disk, and tells the conductor how that went.
func (p *Peer) keep(r *member.Result) {
	err := r.File.(*resultstore.File).Keep()
	hasSlack := err == nil && p.results.HasSlack()
	defer p.makeRoom()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.core.Synced(r, err == nil, hasSlack)
	if err != nil && r == p.member.Holding() {
		p.log.Warn("cannot keep the result on disk; "+remedyFor(err), "error", err)
	}
}

// makeRoom keeps old results from filling a disk that has less room than their budget.
func (p *Peer) makeRoom() {
	if free, err := quota.FreeBytes(p.results.Dir()); err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.member.MakeRoom(free)
	}
}

// spareDiskBytes is the room, on the disk and within the volunteer's limit, that nothing else will soon need. It may be negative.
func (p *Peer) spareDiskBytes() int64 {
	free, err := quota.FreeBytes(p.results.Dir())
	if err != nil {
		return -1
	}
	const othersBytes = 1 << 30 // for the machine's other programs
	room := int64(free) - othersBytes
	if limit := p.config.DiskBytes; limit > 0 {
		room = min(room, limit-quota.Used(p.config.Dir))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return room - p.member.RoomBytes()
}

func (p *Peer) unstashed(ticket worker.Ticket, data []byte) {
	p.tell(func(now time.Time) { p.core.Unstashed(now, ticket, data) })
}

// restore offers the results of an earlier life again.
func (p *Peer) restore(ctx context.Context, files []*resultstore.File) {
	if len(files) > 0 {
		p.recallOwed()
	}
	for _, file := range files {
		p.keepReading(ctx, func() error { return p.restoreResult(ctx, file) })
	}
}

func (p *Peer) restoreResult(ctx context.Context, file *resultstore.File) error {
	defer quick.Hurry()()
	layout, fingerprint, err := file.Inspect(ctx)
	switch {
	case errors.Is(err, resultstore.ErrNoResult):
		p.setMisshapenAside(file)
	case errors.Is(err, os.ErrNotExist):
	case err != nil:
		return err
	case !p.setLostResultAside(ctx, file, fingerprint.Digest()):
		p.mu.Lock()
		defer p.mu.Unlock()
		p.member.Restore(file.Step, file, layout, fingerprint)
		p.announce()
	}
	return nil
}

// setMisshapenAside removes only an empty file. A result has its full size from the start, so any other has been damaged.
func (p *Peer) setMisshapenAside(file *resultstore.File) {
	if info, err := file.Stat(); err == nil && info.Size() == 0 {
		file.Remove()
		return
	}
	aside := filepath.Join(p.config.Dir, asideFolder, "damaged")
	path := filepath.Join(aside, filepath.Base(file.Name()))
	err := errors.Join(file.Close(), os.MkdirAll(aside, 0o700), atomicfile.Rename(file.Name(), path))
	p.log.Error("set a damaged result aside; check the disk. Delete it once the run has gone on without it", "path", path, "error", err)
}
