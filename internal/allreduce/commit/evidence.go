package commit

import (
	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/vector"
)

// HandIn names a seat's contribution. The first one stands.
func (r *Round) HandIn(i int, c allreduce.Contribution) {
	if p := &r.peers[i]; !p.Known() {
		p.Contribution = c
		if p.state == Expected {
			p.state = Uploading
		}
	}
}

// A Presence is what the failure detector makes of a peer.
type Presence uint8

// A quiet peer may only have a hiccup, so nothing is taken from it. One that is gone moves no more bytes.
const (
	Present Presence = iota
	Quiet
	Gone
)

// Observe takes the failure detector's word.
func (r *Round) Observe(i int, presence Presence) { r.peers[i].presence = presence }

// A Report is what a peer says that it holds. The sets are of seats, and the round keeps them.
type Report struct {
	// LacksParts has those whose parts it still needs as an owner.
	LacksParts vector.Set
	// Copies has those whose parts it has been told to mirror, besides its owners' own. LacksCopies has those of either
	// kind that it still needs.
	Copies, LacksCopies vector.Set
	Result              Result
}

// A Result is what a peer says of its copy of the average.
type Result struct {
	// Tag names the membership of the chunks so far, or is 0.
	Tag uint64
	// Whole says that it has every chunk, and so a Digest.
	Whole              bool
	Digest             vector.Digest
	OnDisk, DiskFailed bool
	// Conflict says that data of two memberships or two hand-ins met, or that the peer has given two digests for one result.
	Conflict bool
	// Garbled says that the peer's two computations of the digest differ.
	Garbled bool
}

// Report takes a report that was made under the current schedule.
func (r *Round) Report(i int, report Report) {
	if r.retrying {
		report.Result = Result{}
	}
	p := &r.peers[i]
	if was, is := p.report.Result, &report.Result; was.Whole && is.Whole && was.Tag == is.Tag {
		is.Conflict = is.Conflict || was.Conflict || was.Digest != is.Digest // nobody else may hold the result
	}
	p.report, p.reported, p.owing = report, true, report.LacksParts.CountWithout() > 0
	p.holds, p.unheard = report.Result.Whole, false
}

// Reject takes a finding that a hand-in is invalid, or was computed on a diverged state. That hand-in never counts,
// however safe it is. A finding about any other than the seat's first is void, and Reject then reports false.
// The zero Contribution stands for an input that was refused before it had a name.
func (r *Round) Reject(i int, handIn allreduce.Contribution) bool {
	p := &r.peers[i]
	if handIn != p.Contribution {
		return false
	}
	p.rejected = p.Known()
	if p.state != Dropped {
		r.drop(i)
	}
	return true
}

// Revoke takes the organiser's word against a peer. Neither its contribution counts, nor what it has reduced.
// One that is no member may have done that under an earlier leader, or in an earlier attempt whose result the members have resumed.
func (r *Round) Revoke(i int) {
	p := &r.peers[i]
	if p.state != Dropped || !p.revoked {
		r.drop(i)
	}
	p.revoked = true
}

// Dispute takes a holder's word that the result cannot be right. The same members reduce again.
func (r *Round) Dispute(i int) {
	if r.peers[i].report.Result.Whole {
		r.retry()
	}
}

// Distrust takes the disputes that a peer has had in the rounds before.
func (r *Round) Distrust(i, disputes int) { r.peers[i].disputes = disputes }
