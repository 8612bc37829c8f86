package commit

import (
	"fmt"
	"time"

	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// Copies is how many disks must hold a result before it is committed, if the round has that many members.
	Copies = 3
	// A peer that always disagrees would otherwise cost every round its hard end.
	mostDisagreements = 16
)

// A Result is what a member says of its copy of the average.
type Result struct {
	// Tag names the membership of the chunks so far, or is 0.
	Tag uint64
	// Whole says that it has every chunk, and so a Digest.
	Whole              bool
	Digest             vector.Digest
	OnDisk, DiskFailed bool
	// Conflict says that data of two memberships or two hand-ins met.
	Conflict bool
}

// Report takes what a member says of its result under the current schedule.
func (r *Round) Report(i int, result Result) {
	if m := &r.Members[i]; !r.retrying {
		m.result, m.holds, m.unheard = result, result.Whole, false
	}
}

// Confirms reports whether a member can be named as holding the result, and whether on disk.
func (m *Member) Confirms() (holds, onDisk bool) {
	holds = m.State != Dropped && m.Presence != Gone && m.result.Whole
	return holds, holds && m.result.OnDisk
}

func (r *Round) copies() int { return min(Copies, r.count(anyMember)) }

func (r *Round) holders() int {
	return r.count(func(m *Member) bool { return m.holds && m.Presence != Gone })
}

// IsSettled reports whether enough members hold the result for a commit. Parts and slices then no longer matter.
func (r *Round) IsSettled() bool { return r.holders() >= max(1, r.copies()) }

// Retry has the same members reduce again.
func (r *Round) Retry() { r.retry() }

// A Decision is a round's outcome. The zero value says that there is none yet.
type Decision struct {
	// Abort says why there is no average, and what to do about it.
	Abort string
	// Tag and Digest name a committed result.
	Tag    uint64
	Digest vector.Digest
}

// Decide commits once enough disks hold the result and no download is worth waiting for, unless the conductor vetoes it.
// At the hard end it waits for nothing: it commits if it can, and aborts if not.
func (r *Round) Decide(now time.Time, veto bool) Decision {
	if !r.IsStarted() {
		return Decision{}
	}
	over := !now.Before(r.HardEnd())
	if !r.retrying && r.knowsHandIns() {
		decision, ripe := r.agree(), over || !r.awaitsDownloads()
		if decision.Abort != "" || (decision.Tag != 0 && ripe && !veto) {
			return decision
		}
	}
	if over {
		return Decision{Abort: fmt.Sprintf("the result was not on %d disks by the hard end, 1.5 times the deadline of %v and 5 s: "+
			"check the peers' links and free space, or set a longer deadline", r.copies(), r.deadline)}
	}
	return Decision{}
}

// agree returns the result that could be committed now, if any. If members disagree, they reduce again.
func (r *Round) agree() Decision {
	decision, holders, onDisk := Decision{Tag: r.Tag()}, 0, 0
	for i := range r.Members {
		m := &r.Members[i]
		if m.State == Dropped || m.Presence == Gone {
			continue
		}
		holds, kept := m.Confirms()
		otherTag := m.result.Tag != decision.Tag && (holds || m.result.Tag != 0)
		otherDigest := holds && holders > 0 && decision.Digest != m.result.Digest
		if m.result.Conflict || otherTag || otherDigest {
			return r.disagree(m)
		}
		if holds {
			decision.Digest, holders = m.result.Digest, holders+1
		}
		if kept {
			onDisk++
		}
	}
	if onDisk < max(1, r.copies()) {
		return Decision{}
	}
	return decision
}

func (r *Round) disagree(m *Member) Decision {
	if r.disagreements++; r.disagreements < mostDisagreements {
		r.retry()
		return Decision{}
	}
	return Decision{Abort: fmt.Sprintf("the results disagreed %d times, the last at peer %016x: check the peers' memory and versions", r.disagreements, m.ID)}
}

func (r *Round) awaitsDownloads() bool {
	return r.count(func(m *Member) bool { return m.Presence == Present && !m.holds && !m.lagging }) > 0
}
