// Package quota keeps a folder within the size that its volunteer allows.
//
// It keeps no count, which could drift: a file is given its size before it is written, and the folder is added up then.
package quota

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	warnEvery = time.Minute
	// What did not fit is tried again well within this time.
	refusalLasts = 10 * time.Second
)

// CodeFolder, in a peer's, has the run's code and its packages. They do not count: their many files would slow every sum.
const CodeFolder = "code"

// ErrExceeded means that the disk may have room, but the volunteer does not allow it.
var ErrExceeded = errors.New("over the limit of --disk-mb")

// A Quota is a limit on one folder. A nil one allows anything.
type Quota struct {
	Dir        string
	LimitBytes int64
	// Aside is a pattern for the folders in Dir that only a person empties.
	Aside string
	// Log, unless it is nil, is told now and then of what does not fit.
	Log *slog.Logger

	mu       sync.Mutex
	warnedAt time.Time
	refusal  atomic.Pointer[Refusal]
}

// A Refusal is of a file that did not fit.
type Refusal struct {
	Err        error
	AsideBytes int64
	at         time.Time
}

// Refused is nil unless some file has lately not fitted. It does not wait for the disk.
func (q *Quota) Refused() *Refusal {
	if q == nil {
		return nil
	}
	if last := q.refusal.Load(); last != nil && time.Since(last.at) < refusalLasts {
		return last
	}
	return nil
}

// Grow gives a file in the folder a larger size, if that fits.
func (q *Quota) Grow(file *os.File, sizeBytes int64) error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if wanted := Used(q.Dir) - info.Size() + sizeBytes; wanted > q.LimitBytes {
		return q.refuse(wanted)
	}
	return file.Truncate(sizeBytes)
}

// Admit is for a file whose size is not known beforehand: it says whether so many more bytes fit.
func (q *Quota) Admit(bytes int64) error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if wanted := Used(q.Dir) + bytes; wanted > q.LimitBytes {
		return q.refuse(wanted)
	}
	return nil
}

func (q *Quota) refuse(wantedBytes int64) error {
	err := fmt.Errorf("%.1f MB is %w", float64(wantedBytes)/1e6, ErrExceeded)
	var asideBytes int64
	folders, _ := fs.Glob(os.DirFS(q.Dir), q.Aside)
	for _, folder := range folders {
		asideBytes += Used(filepath.Join(q.Dir, folder))
	}
	if asideBytes > 0 {
		err = fmt.Errorf("%w, and %.1f MB of that is set aside in %s: move that elsewhere, or delete it if the run has gone on without it",
			err, float64(asideBytes)/1e6, filepath.Join(q.Dir, q.Aside))
	}
	q.refusal.Store(&Refusal{err, asideBytes, time.Now()})
	if q.Log != nil && time.Since(q.warnedAt) > warnEvery {
		q.warnedAt = time.Now()
		q.Log.Warn("a file does not fit in this peer's folder", "error", err)
	}
	return err
}

// Used adds up the sizes of the files under dir. Those that vanish meanwhile count for nothing.
func Used(dir string) (bytes int64) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if path == CodeFolder && entry.IsDir() {
			return fs.SkipDir
		}
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}
