package sim

import (
	"errors"
	"time"
)

// Disks is the archive's story, but reads fail for a time, the archive may start late and restarts, and in half the runs
// only the first volunteer can be dialled.
const Disks Story = "disks"

// As in package peer.
const rereadEvery = time.Second

var errUnreadable = errors.New("the disk cannot be read")

var unreadableDisk = fault{"@ cannot read its disk", func(_ *world, m *machine, until time.Duration) { m.unreadableUntil = max(m.unreadableUntil, until) }}

func (w *world) brewDisks() {
	for range 1 + w.IntN(4) {
		w.after(w.upTo(w.calmAt*3/4), func() {
			lasts, all := w.upTo(w.calmAt-w.now), w.chance(0.2)
			w.strike(unreadableDisk, lasts)
			for _, m := range w.machines {
				if all {
					w.strikeOne(m, unreadableDisk, lasts)
				}
			}
		})
	}
	for range w.IntN(3) {
		w.after(w.upTo(w.calmAt*3/4), func() {
			w.say("FAULT", "the archive restarts")
			w.archive.stop()
			w.after(w.upTo(w.calmAt-w.now), w.archive.boot)
		})
	}
}

// archiveStartsAfter is when the archive first starts.
func (w *world) archiveStartsAfter() time.Duration {
	if w.hasBadDisks && w.chance(0.3) {
		return w.upTo(w.calmAt)
	}
	return w.upTo(2 * time.Second)
}

// failsRead is an attempt to read the file.
func (f *file) failsRead() bool {
	fails := f.machine.w.now < f.machine.unreadableUntil
	if fails {
		f.failedRead.Store(true)
	}
	return fails
}

// Doubt has a sound state, or any file of an archive, taken up again once it can be read.
func (f *file) Doubt() {
	p := f.machine.peer
	if f.synced == nil || (f.snapshot == nil && f.archived == nil) || (f.machine.w.judge.rotted[f] && p.archivist == nil) || f.setAside {
		f.Remove()
		return
	}
	if !f.doubted {
		p.w.tally.Doubted++
		p.restoreLater(f)
	}
}

func (p *peer) restoreLater(f *file) {
	f.doubted = true
	p.soon(rereadEvery, func() { p.restoreFile(f) })
}

// restoreFile takes up a file, now or once it can be read.
func (p *peer) restoreFile(f *file) {
	f.failedRead.Store(false)
	switch f.doubted = false; {
	case f.removed || f.setAside:
	case f.failsRead():
		p.restoreLater(f)
	case p.archivist != nil:
		p.archivist.restoreItem(f)
	case f.snapshot != nil:
		p.trainer.restoreState(f)
	default:
		p.restoreResult(f)
	}
}

// watchDisk reads the chunks again that results have lost.
func (p *peer) watchDisk() {
	for _, again := range p.member.Rereadings() {
		again.Run()
		again.End()
	}
}
