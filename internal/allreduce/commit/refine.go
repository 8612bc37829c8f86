package commit

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// Refine sets all the precisions, in a run with a bound on its noise. That bound comes before time, so this is allowed
// however far the round has come, and begins a new attempt if need be. A new schedule must follow.
func (r *Round) Refine(result quantize.Bits, codings []allreduce.Coding) {
	if r.fixed || r.holders() > 0 {
		r.retry()
	}
	r.RecodeResult(result)
	for i, was := range r.codings {
		if p := &r.peers[i]; !slices.Equal(was, codings[i]) && (p.state == Delivered || p.state == Safe) {
			p.state = Uploading
		}
	}
	r.codings, r.refined = slices.Clone(codings[:r.seats]), true
	for i := range r.peers {
		r.peers[i].report.Result = Result{} // it has the old codings' tag
	}
}
