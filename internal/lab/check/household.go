package check

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// households scores each competing flow, in the order in which they started.
func (r *run) households() (flows []Household) {
	for _, f := range r.faults {
		if f.Do == scenario.Compete {
			for _, name := range f.hit {
				flows = append(flows, r.household(f, name))
			}
		}
	}
	return flows
}

// household holds what a flow got against what the link could carry, while its peer had a vector to move and moved some.
func (r *run) household(f *fault, name string) Household {
	var gotMbit, linkMbit, contestedS float64
	for _, e := range r.competed {
		sample := span{e.AtS - e.ForS, e.AtS}
		if e.FaultID != f.id || e.Name != name || !e.Contested || !r.averages(name, sample) {
			continue
		}
		link := r.throttledAt(r.peers[name], sample.fromS)
		gotMbit += 8 * float64(e.Bytes) / 1e6
		linkMbit += *rateOf(&link, f.Direction) * r.traces[name].airtimeS(sample)
		contestedS += e.ForS
	}
	return Household{
		Peer: name, Round: f.Round, Direction: f.Direction, Congestion: f.Congestion,
		Share: Figure(gotMbit / linkMbit), ContestedS: Figure(contestedS),
	}
}

// averages reports whether a peer waited for a round's result in some of a span.
func (r *run) averages(name string, during span) bool {
	return slices.ContainsFunc(r.rounds, func(round *round) bool {
		p := round.parts[name]
		return p != nil && len(p.handIns) > 0 && during.overlaps(span{p.handIns[0].AtS, round.window(p).toS})
	})
}

// isContested reports whether an eligible peer had to share its link while the round was open.
func (r *round) isContested() bool {
	return slices.ContainsFunc(r.eligible, func(p *part) bool {
		return slices.ContainsFunc(r.faultsOn[p.Name], func(f *fault) bool {
			return f.Do == scenario.Compete && f.overlaps(r.window(p))
		})
	})
}
