package commit

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

// A Cause says why the round itself has dropped a member.
type Cause uint8

// The causes.
const (
	// Lost is a member that is gone, while an owner still needs its parts.
	Lost Cause = iota
	// NoHandIn is one that let its deadline pass.
	NoHandIn
	// Late is one whose parts had not all arrived by its deadline.
	Late
)

// A Drop is a member that the round has put out.
type Drop struct {
	Member int
	Cause  Cause
}

// Review weighs the evidence, drops the members that the round cannot wait for, and fixes the membership once all the
// rest are safe. It stays open while the conductor is unsure of a drop that it has made.
func (r *Round) Review(now time.Time, unsure bool) (drops []Drop) {
	r.reviewed, r.ledAt = true, now
	uploads, settled := r.uploads(), r.IsSettled()
	for i := range r.seats {
		p := &r.peers[i]
		if p.state != Expected && p.state != Dropped {
			p.state = cmp.Or(r.upload(uploads, i), p.state)
		}
		if cause, out := r.mustGo(now, i, uploads.lacking.Has(i) && !settled); out {
			drops = append(drops, Drop{i, cause})
		}
	}
	if len(drops) == 0 {
		r.coarsenForCopies()
	}
	for _, drop := range drops {
		r.drop(drop.Member)
	}
	safe := r.count(func(p *peer) bool { return p.state == Safe })
	if r.IsStarted() && !r.retrying && !unsure && r.knowsHandIns() && ((safe > 0 && safe == r.count(anyMember)) || r.holders() >= 2) {
		r.fixed = true
	}
	return drops
}

func (r *Round) drop(i int) {
	r.peers[i].state, r.peers[i].owing = Dropped, false
	r.retry()
}

// mustGo takes whether the reports say that a member's parts are lacking, and still needed. That it was once uploading is not enough.
func (r *Round) mustGo(now time.Time, i int, lacking bool) (Cause, bool) {
	p, late := &r.peers[i], r.isLate(now, i)
	switch {
	case p.state == Expected && p.presence == Gone:
		return Lost, true
	case p.state == Expected:
		return NoHandIn, late
	case p.state != Uploading || !lacking || p.Weight == 0: // a schedule tells the owners all that there is to know of such a one
		return 0, false
	case p.presence == Gone:
		// Whoever holds the result can give an owner that, in place of the parts.
		return Lost, late || r.count(mayHold) == 0
	}
	return Late, late
}

func mayHold(p *peer) bool { return (p.holds || p.unheard) && p.presence != Gone }

// coarsenForCopies makes a result with a target smaller, if that may let more members keep it.
func (r *Round) coarsenForCopies() {
	mayCoarsen := r.resultBits.IsFiner(allreduce.LeastResultBits) && !r.refined // a bound on the noise comes first
	isThere := func(p *peer) bool { return p.presence != Gone }
	if mayCoarsen && !r.retrying && r.count((*peer).mayKeep) < min(Copies, r.count(isThere)) {
		r.resultBits = allreduce.LeastResultBits
		r.retry()
	}
}
