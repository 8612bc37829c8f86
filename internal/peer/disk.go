package peer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

const (
	lockFile = "peer.lock"
	// A peer that was killed holds its folder for a moment longer.
	lockPatience = time.Second
	// The files are looked at this often. One that could not be read is tried again no sooner.
	watchEvery = time.Second
	// A volunteer reads its states back no more often than this.
	scrubStatesEvery = time.Minute
)

// lockFolder keeps other peers out of a folder, also those of other machines that share it.
func lockFolder(dir string) (unlock func(), err error) {
	for began := time.Now(); time.Since(began) < lockPatience; time.Sleep(linePoll) {
		file, err := fileutil.TryLockFile(filepath.Join(dir, lockFile), os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
		if err == nil {
			return func() { _ = file.Close() }, nil
		}
		if !errors.Is(err, fileutil.ErrLocked) {
			return nil, fmt.Errorf("cannot lock the peer's folder (check its disk, or choose another with --dir): %w", err)
		}
	}
	return nil, errInUse(dir)
}

func errInUse(dir string) error {
	return fmt.Errorf("a peer already runs in %s: stop it, or give this one a folder of its own with --dir", dir)
}

// keepReading calls read. If that fails, it calls it again in the background for as long as it takes: a failed read is
// no damage, and the file may be the last copy.
func (p *Peer) keepReading(ctx context.Context, read func() error) {
	p.unread.Add(1)
	began := time.Now()
	err := read()
	if err == nil || ctx.Err() != nil {
		p.unread.Add(-1)
		return
	}
	p.log.Error("cannot read a file, which stays where it is and will be tried again; check the disk", "error", err)
	p.running.Go(func() {
		defer p.unread.Add(-1)
		for err != nil && sleep(ctx, max(watchEvery, scrubRest*time.Since(began))) {
			began = time.Now()
			err = read()
		}
	})
}

// A taker decides what becomes of a file that has been read.
type taker func(*checkpointstore.File, checkpointstore.Contents)

// examine reads a file that nothing uses, and hands it on. If it is stale, it is opened anew first.
func (p *Peer) examine(ctx context.Context, file *checkpointstore.File, stale bool, take taker) {
	p.keepReading(ctx, func() error {
		if stale {
			again, err := file.Reopen()
			if err != nil {
				p.log.Error("a file has been deleted, and cannot be written anew", "path", file.Name(), "error", err)
				return nil
			} else if again.Name() != file.Name() {
				p.log.Warn("a file that the run may need was deleted, and is written anew", "path", again.Name())
			}
			file = again
		}
		contents := file.Inspect()
		stale = true
		if contents.Err == nil {
			take(file, contents)
		}
		return contents.Err
	})
}

// watchDisk reads the chunks again that results have lost, and notices states that somebody has deleted.
func (p *Peer) watchDisk(ctx context.Context) {
	for sleep(ctx, watchEvery) {
		p.makeRoom()
		p.mu.Lock()
		rereadings, copies := p.member.Rereadings(), p.member.Copies()
		p.mu.Unlock()
		for _, again := range rereadings {
			again.Run()
			p.mu.Lock()
			again.End()
			p.announce()
			p.mu.Unlock()
		}
		for _, result := range copies {
			if file, ok := result.File.(*checkpointstore.File); ok && file.IsDeleted() {
				p.mu.Lock()
				result.Forget(0)
				p.mu.Unlock()
			}
		}
	}
}

// scrubStates reads a volunteer's states back, and lets go of those that fail, so that they count as no copy.
// One whose last chunk has only just come still has its checksums, and is read back when it is sealed.
func (p *Peer) scrubStates() {
	p.mu.Lock()
	copies := p.member.Copies()
	p.mu.Unlock()
	for _, result := range copies {
		if file, ok := result.File.(*checkpointstore.File); ok && p.working.Err() == nil && !file.IsUnsealed() && !file.ReadsBack() {
			p.mu.Lock()
			result.Forget(0)
			p.mu.Unlock()
		}
	}
}

func (p *Peer) keepScrubbing(ctx context.Context) {
	for took := time.Duration(0); sleep(ctx, max(scrubStatesEvery, scrubRest*took)); {
		began := time.Now()
		p.scrubStates()
		took = time.Since(began)
	}
}
