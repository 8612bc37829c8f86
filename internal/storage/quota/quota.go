// Package quota keeps a folder within the size that its volunteer allows.
//
// It keeps no count, which could drift: a file is given its size before it is written, and the folder is added up then.
package quota

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
)

// ErrExceeded means that the disk may have room, but the volunteer does not allow it.
var ErrExceeded = errors.New("over the limit of --disk-mb")

// A Quota is a limit on one folder. A nil one allows anything.
type Quota struct {
	Dir        string
	LimitBytes int64
	mu         sync.Mutex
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
		return fmt.Errorf("%.1f MB is %w", float64(wanted)/1e6, ErrExceeded)
	}
	return file.Truncate(sizeBytes)
}

// Used adds up the sizes of the files under dir. Those that vanish meanwhile count for nothing.
func Used(dir string) (bytes int64) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}
