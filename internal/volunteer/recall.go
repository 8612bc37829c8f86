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
	// Until the first it may hand in what it has, and until the second save its state and end.
	hurriedFinish, hurriedEnd = 2 * time.Second, 4 * time.Second

	// A trainer streams its state at this rate even on a busy machine.
	saveBytesPerSecond = 600e6

	pausedFile = "paused"
)

// handInTime gives way to the save of a large state: to do its microbatches again costs seconds, and to fetch it minutes.
func handInTime(stateBytes uint64) time.Duration {
	const least = 100 * time.Millisecond // for the peer to know that it leaves
	return min(max(hurriedEnd-time.Duration(float64(stateBytes)/saveBytesPerSecond*float64(time.Second)), least), hurriedFinish)
}

var errRecalled = fmt.Errorf("%w, as its owner wants it back", errResting)

// A recalled is the cause with which a trainer is interrupted, and says since when its owner has waited.
type recalled struct{ at time.Time }

func (recalled) Error() string { return errRecalled.Error() }
func (recalled) Unwrap() error { return errRecalled }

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
