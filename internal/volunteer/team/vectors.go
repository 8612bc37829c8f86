package team

import (
	"os"
	"slices"
	"sync"

	"github.com/commonweal/swarmweave/internal/quick"
)

// vectors are the team's files in memory. They are used again, since new pages are slow to fill.
type vectors struct {
	mu sync.Mutex
	// Trainers read a result in a spare one until they all ask again.
	spare []*os.File
	lent  []contribution
}

// A contribution is a file that the peer reads until its step is decided.
type contribution struct {
	step uint64
	file *os.File
}

// take returns nil if the system gives no file.
func (v *vectors) take(sizeBytes int64) *os.File {
	v.mu.Lock()
	defer v.mu.Unlock()
	for len(v.spare) > 0 {
		spare := v.spare[0]
		v.spare = v.spare[1:]
		if info, err := spare.Stat(); err == nil && info.Size() == sizeBytes {
			return spare
		}
		spare.Close()
	}
	return quick.MemoryFile("team", sizeBytes)
}

func (v *vectors) keep(file *os.File) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.add(file)
}

// add keeps enough for a contribution and a result.
func (v *vectors) add(file *os.File) {
	const mostSpare = 2
	if v.spare = append(v.spare, file); len(v.spare) > mostSpare {
		v.spare[0].Close()
		v.spare = v.spare[1:]
	}
}

func (v *vectors) lend(step uint64, file *os.File) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.lent = append(v.lent, contribution{step, file})
}

// reclaim takes back the contributions to the steps up to one that is decided.
func (v *vectors) reclaim(decided uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.lent = slices.DeleteFunc(v.lent, func(c contribution) bool {
		if c.step <= decided {
			v.add(c.file)
		}
		return c.step <= decided
	})
}

func (v *vectors) close() {
	for _, c := range v.lent {
		c.file.Close()
	}
	for _, file := range v.spare {
		file.Close()
	}
}
