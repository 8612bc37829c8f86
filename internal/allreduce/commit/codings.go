package commit

import (
	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// In a run with a target, the codings are as much a part of what is committed as the membership: they are in the tag,
// and are fixed with it.

// Coding is how finely the peer sends. It is nil without a target, and for a guest, enlisted or not.
func (p Peer) Coding() allreduce.Coding {
	if p.round == nil || p.index >= len(p.round.codings) {
		return nil
	}
	return p.round.codings[p.index]
}

// ResultBits is 0 without a target, and until they are proposed.
func (r *Round) ResultBits() quantize.Bits { return r.resultBits }

// Recode proposes another coding for a seat, and reports whether that is allowed. Once the round has begun, it is only
// while the membership is open, nobody holds a result, and the seat's parts are still wanted. A new schedule must follow.
func (r *Round) Recode(i int, coding allreduce.Coding) bool {
	if r.codings == nil {
		r.codings = make([]allreduce.Coding, r.seats)
	}
	if r.IsStarted() && r.codings[i] != nil && (r.fixed || r.holders() > 0 || !r.isWanted(i)) {
		return false
	}
	r.codings[i] = coding
	for i := range r.peers {
		r.peers[i].report.Result = Result{} // it has the old codings' tag
	}
	return true
}

// RecodeResult proposes other bits for the result, and reports whether that is allowed. It is while the membership is
// open, and begins a new attempt.
func (r *Round) RecodeResult(bits quantize.Bits) bool {
	if r.fixed {
		return false
	}
	if r.resultBits != 0 && bits != r.resultBits {
		r.retry()
	}
	r.resultBits = bits
	return true
}

func (r *Round) codingsTag() uint64 {
	var members []allreduce.Coding
	for i, coding := range r.codings {
		if r.peers[i].state != Dropped {
			members = append(members, coding)
		}
	}
	return allreduce.Codings(r.resultBits, members)
}
