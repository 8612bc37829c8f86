package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// A ledger cannot prove that it is fresh, but it can often tell that its files have been copied, and so may have been
// put back. One file holds its own time of birth, which a copy does not share. An image of the whole disk does.
// The file is made anew now and then, so that a copy which is put back over it does not fit its birth either.

// An image keeps the mark's date too, as does a folder that was left behind while the run went on from a copy.
// So a mark's age is the most that such a ledger can lack.

const (
	birthmarkRenewal = 10 * time.Second
	// A lone coordinator that has been off for no longer than this has only been restarted.
	longestRestart = time.Minute
	// Files' times move in ticks that are shorter than this.
	fileClockTick = 20 * time.Millisecond
)

// BirthmarkFile is that file, within a coordinator's folder.
var BirthmarkFile = filepath.Join("ledger", "birthmark")

// isCopy is false for a ledger that has no mark, as a new one.
func (f *folder) isCopy() bool {
	f.marking.Lock()
	defer f.marking.Unlock()
	return f.isMarkWrong()
}

func (f *folder) isMarkWrong() bool {
	path := filepath.Join(f.dir, BirthmarkFile)
	mark, err := os.ReadFile(path)
	if err != nil {
		return exists(path)
	}
	birth, err := birthOf(path)
	return err != nil || birth != string(mark)
}

// isStale is false for a ledger that has no mark. It is true too if the clock has gone back.
func (f *folder) isStale() bool {
	info, err := os.Stat(filepath.Join(f.dir, BirthmarkFile))
	return err == nil && time.Since(info.ModTime()).Abs() > longestRestart
}

func (f *folder) writeBirthmark() error {
	f.marking.Lock()
	defer f.marking.Unlock()
	return f.markAnew()
}

func (f *folder) markAnew() error {
	path := filepath.Join(f.dir, BirthmarkFile)
	unfinished := path + ".new"
	if last, err := os.Stat(path); err == nil && time.Since(last.ModTime()).Abs() < fileClockTick {
		time.Sleep(fileClockTick) // or both marks could have one time of birth
	}
	_ = os.Remove(unfinished) // A crash may have left one.
	file, err := os.OpenFile(unfinished, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	birth, err := birthOf(unfinished)
	if err == nil {
		_, err = file.WriteString(birth)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return atomicfile.Rename(unfinished, path)
}

// IsCopy says whether the ledger's files have been copied since they were last known to be up to date.
func (l *Ledger) IsCopy() bool { return l.folder.isCopy() }

// IsStale says whether a ledger has been off for so long that the run may have gone on elsewhere, until it is adopted.
func (l *Ledger) IsStale() bool { return l.stale.Load() }

// Adopt notes that these files are up to date, so that a copy of them will know itself for one.
func (l *Ledger) Adopt() {
	l.stale.Store(false)
	if err := l.folder.writeBirthmark(); err != nil {
		l.replica.log.Warn("could not mark the ledger as the original; check the disk and its free space", "error", err)
	}
}

// markStale outlasts a restart, though the files may have been replaced by another coordinator's, and are no copy any more.
func (l *Ledger) markStale() {
	l.Adopt()
	l.stale.Store(true)
	longAgo := time.Now().Add(-2 * longestRestart)
	_ = os.Chtimes(filepath.Join(l.folder.dir, BirthmarkFile), longAgo, longAgo) // Adopt has told of a disk that fails
}

// Disown notes that the run has gone on from other files, so that these count as a copy until they are adopted.
func (l *Ledger) Disown() error {
	l.folder.marking.Lock()
	defer l.folder.marking.Unlock()
	return atomicfile.Write(filepath.Join(l.folder.dir, BirthmarkFile), strings.NewReader(""))
}

// renewBirthmark leaves a copy a copy, and a stale one stale. If it fails, the last mark stays.
func (l *Ledger) renewBirthmark() {
	l.folder.marking.Lock()
	defer l.folder.marking.Unlock()
	if !l.folder.isMarkWrong() && !l.IsStale() {
		_ = l.folder.markAnew()
	}
}
