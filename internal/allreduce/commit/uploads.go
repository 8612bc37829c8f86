package commit

import (
	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/vector"
)

// uploads is what the owners' and mirrors' reports show, as sets of seats.
type uploads struct {
	lacking  vector.Set // it owes parts to an owner that could take them, or they are lost with itself as their owner
	doubtful vector.Set // it owes parts to any owner
	exposed  vector.Set // some of its parts are on one machine only
	complete bool       // every owner has reported, and stays
}

func (r *Round) uploads() uploads {
	u := uploads{complete: len(r.pieces) > 0 && !r.retrying}
	for _, piece := range r.pieces {
		owner, mirror := &r.peers[piece.Owner], r.mirrorOf(piece)
		u.complete = u.complete && owner.reported && owner.serves()
		u.doubtful.AddAll(owner.report.LacksParts)
		if owner.serves() && owner.presence == Present {
			u.lacking.AddAll(owner.report.LacksParts)
		}
		if mirror != nil && mirror.reported {
			u.exposed.AddAll(mirror.report.LacksCopies)
		} else if owner.sendsTo(piece) {
			u.exposed.Add(piece.Owner) // an owner's own parts never leave it, but for a mirror
			if mirror == nil && owner.presence == Gone && owner.owing {
				u.lacking.Add(piece.Owner)
			}
		}
	}
	return u
}

// upload says how far a member's contribution has come. It is Expected if the reports do not show that.
func (r *Round) upload(u uploads, i int) State {
	switch {
	case u.lacking.Has(i):
		return Uploading
	case u.doubtful.Has(i) || !u.complete:
		return Expected
	case u.exposed.Has(i) || (r.peers[i].presence == Gone && !r.isCopied(i)):
		return Delivered
	}
	return Safe
}

// isCopied reports whether all of a member's parts go to mirrors. While it lives they need not: it is their second machine.
func (r *Round) isCopied(i int) bool {
	for _, piece := range r.pieces {
		if mirror := r.mirrorOf(piece); r.peers[i].sendsTo(piece) && (mirror == nil || !mirror.report.Copies.Has(i)) {
			return false
		}
	}
	return true
}

// mirrorOf is nil if a piece has no mirror that could take it over.
func (r *Round) mirrorOf(piece allreduce.Piece) *peer {
	if piece.Mirror == allreduce.NoMirror || piece.Mirror == piece.Owner || !r.peers[piece.Mirror].serves() {
		return nil
	}
	return &r.peers[piece.Mirror]
}

// serves reports whether a peer can go on as an owner or a mirror. It need not be a member for that.
func (p *peer) serves() bool { return p.presence != Gone && !p.revoked && !p.terms.Relieved }

func (p *peer) sendsTo(piece allreduce.Piece) bool { return p.Group == piece.Group && p.Weight > 0 }
