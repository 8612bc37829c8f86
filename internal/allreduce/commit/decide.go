package commit

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/voice"
)

const (
	// Copies is how many disks must hold a result before it is committed, if so many can.
	Copies = 3
	// Peers that always disagree would otherwise cost every round its hard end, if no majority says which is wrong.
	mostDisagreements = 16
)

func (p *peer) confirms() (holds, onDisk bool) {
	holds = p.state != Dropped && p.presence != Gone && p.report.Result.Whole
	return holds, holds && p.report.Result.OnDisk
}

func (p *peer) mayReceive() bool { return p.presence != Gone && (p.holds || !p.terms.Lagging) }

func (p *peer) mayKeep() bool {
	return p.mayReceive() && !p.report.Result.DiskFailed && !p.terms.Unsynced
}

// enough is how many members of a kind a commit needs: three, or else all that there are.
func (r *Round) enough(kind func(*peer) bool) int { return max(1, min(Copies, r.count(kind))) }

func (r *Round) copies() int { return r.enough((*peer).mayKeep) }

func (r *Round) holders() int {
	return r.count(func(p *peer) bool { return p.holds && p.presence != Gone })
}

// IsSettled reports whether enough members hold the result for a commit. Parts and slices then no longer matter.
func (r *Round) IsSettled() bool { return r.holders() >= r.enough((*peer).mayReceive) }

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
	for i := range r.peers {
		p, result := &r.peers[i], &r.peers[i].report.Result
		if !p.hasSay() {
			continue
		}
		holds, kept := p.confirms()
		otherTag := result.Tag != decision.Tag && (holds || result.Tag != 0)
		if result.Conflict || otherTag {
			p.disputes, p.contradicts = p.disputes+1, r.named
			return r.disagree(p)
		}
		if result.Whole && holders > 0 && decision.Digest != result.Digest {
			return r.compareDigests(p)
		}
		if result.Whole { // a guest's too, which may be the only check on a lone member
			decision.Digest, holders = result.Digest, holders+1
		}
		if kept {
			onDisk++
		}
	}
	if onDisk < r.copies() {
		return Decision{}
	}
	// Other holders would have shown that by now, and who is wrong.
	if i := slices.IndexFunc(r.peers, func(p peer) bool { return p.hasSay() && p.report.Result.Garbled }); i >= 0 {
		return r.disagree(&r.peers[i])
	}
	return decision
}

func (p *peer) hasSay() bool {
	return (p.state != Dropped || p.served || p.terms.Attends) && p.presence != Gone
}

// compareDigests holds a dispute against those whom most holders contradict. The first time that two differ, they just
// try again. After that it is worth waiting for a third.
func (r *Round) compareDigests(last *peer) Decision {
	var digests []vector.Digest
	var persons []uint64
	wary := r.disagreements > 0
	for i := range r.peers {
		p := &r.peers[i]
		wary = wary || p.disputes > 0
		if p.hasSay() && p.report.Result.Whole {
			digests, persons = append(digests, p.report.Result.Digest), append(persons, p.Person)
		}
	}
	alike, holders := map[vector.Digest]int64{}, int64(0)
	for i, share := range voice.Shares(persons) {
		alike[digests[i]] += share
		holders += share
	}
	most := slices.Max(slices.Collect(maps.Values(alike)))
	if 2*most <= holders && wary && (r.awaitsDownloads() || slices.ContainsFunc(r.peers, peer.isAwaitedWitness)) {
		return Decision{}
	}
	for i := range r.peers {
		if p := &r.peers[i]; 2*most > holders && p.hasSay() && p.report.Result.Whole && alike[p.report.Result.Digest] < most {
			p.disputes, p.contradicts, last = p.disputes+1, true, p
		}
	}
	r.split = 2*most <= holders
	return r.disagree(last)
}

func (r *Round) disagree(p *peer) Decision {
	r.disagreements++
	for i := range r.peers {
		r.peers[i].disagreed = r.peers[i].disagreed || r.peers[i].report.Result.Whole
	}
	if r.disagreements < mostDisagreements {
		r.retry()
		return Decision{}
	}
	return Decision{Abort: fmt.Sprintf("the results disagreed %d times, the last at peer %016x: check the peers' memory and versions", r.disagreements, p.ID)}
}

func (r *Round) awaitsDownloads() bool {
	return r.count(func(p *peer) bool { return p.presence == Present && !p.holds && !p.terms.Lagging }) > 0
}

func (p peer) isAwaitedWitness() bool {
	return p.terms.Attends && p.presence == Present && !p.holds && !p.terms.Lagging
}
