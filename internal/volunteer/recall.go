package volunteer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// An owner who wants the machine back has its GPU within five seconds. The step is repaired if the trainer takes longer.
const (
	// So long may it hand in what it has, and then so long may it take to end.
	hurriedFinish, hurriedEnd = 2500 * time.Millisecond, time.Second

	pausedFile = "paused"
)

var errRecalled = fmt.Errorf("%w, as its owner wants it back", errResting)

// A Recall says why the machine's owner needs it now. It is empty if they do not.
type Recall func() (why string)

func (v Volunteer) recallEnds(time.Time) (until time.Time, why string) {
	for _, recall := range v.Recalls {
		if why := recall(); why != "" {
			return time.Time{}, why
		}
	}
	return time.Time{}, ""
}

// SetPaused holds for the volunteer of a folder, also after a restart.
func SetPaused(dir string, isPaused bool) error {
	if isPaused {
		return os.WriteFile(filepath.Join(dir, pausedFile), nil, 0o600)
	}
	if err := os.Remove(filepath.Join(dir, pausedFile)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// Paused heeds SetPaused.
func Paused(dir string) Recall {
	return func() string {
		if _, err := os.Stat(filepath.Join(dir, pausedFile)); err != nil {
			return ""
		}
		return "paused until `swarmweave resume`"
	}
}
