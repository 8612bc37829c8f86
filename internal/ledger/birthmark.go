package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// A ledger cannot prove that it is fresh, but it can often tell that its files have been copied, and so may have been
// put back. One file holds its own time of birth, which a copy does not share. An image of the whole disk does.
// The file is made anew now and then, so that a copy which is put back over it does not fit its birth either.

const birthmarkRenewal = 10 * time.Second

// BirthmarkFile is that file, within a coordinator's folder.
var BirthmarkFile = filepath.Join("ledger", "birthmark")

// isCopy is false for a ledger that has no mark, as a new one.
func (f *folder) isCopy() bool {
	f.marking.Lock()
	defer f.marking.Unlock()
	path := filepath.Join(f.dir, BirthmarkFile)
	mark, err := os.ReadFile(path)
	if err != nil {
		return exists(path)
	}
	birth, err := birthOf(path)
	return err != nil || birth != string(mark)
}

func (f *folder) writeBirthmark() error {
	f.marking.Lock()
	defer f.marking.Unlock()
	path := filepath.Join(f.dir, BirthmarkFile)
	unfinished := path + ".new"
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

// Adopt notes that these files are up to date, so that a copy of them will know itself for one.
func (l *Ledger) Adopt() {
	if err := l.folder.writeBirthmark(); err != nil {
		l.replica.log.Warn("could not mark the ledger as the original; check the disk and its free space", "error", err)
	}
}

// renewBirthmark leaves a copy a copy. If it fails, the last mark stays.
func (l *Ledger) renewBirthmark() {
	if !l.IsCopy() {
		_ = l.folder.writeBirthmark()
	}
}
