package sim

import (
	"github.com/commonweal/swarmweave/internal/lab/reference"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A feedback is what one life of a peer must add to its next contribution to a stage.
type feedback struct {
	rest  []byte
	stage uint32
}

func (w *world) codec() reference.Codec { return reference.Codecs[w.settings.Codec] }

// recode works out what a hand-in must look like on the wire. It goes by the ledger, whatever the peer has heard.
func (j *judge) recode(p *peer, h *handIn) {
	var due []byte
	if f := j.feedbacks[p.life]; f.stage == p.member.Schedule().Stage {
		due = f.rest
	}
	h.life = p.life
	h.data, h.rest = j.w.codec().Contribute(h.data, due)
}

// codecAverage returns the result as it travels, and notes the feedback that the receipt leaves each member.
func (j *judge) codecAverage(r *pb.Receipt, groups [][]weighted) []byte {
	for _, m := range r.Members {
		if h := j.handInOf(r, m); m.Weight > 0 {
			j.feedbacks[h.life] = feedback{h.rest, r.Stage}
		}
	}
	terms := make([][]reference.Term, len(groups))
	for group, members := range groups {
		for _, m := range members {
			terms[group] = append(terms[group], reference.Term{Coded: m.data, Weight: m.weight})
		}
	}
	return j.w.codec().Average(terms, r.Step, 0)
}
