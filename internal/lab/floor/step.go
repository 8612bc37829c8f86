package floor

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A pipeline's limit is the least step in which the GPUs could make all passes, while the links carry all activations, parts
// and results. Anybody may rest, and a peer may be split among stages. It has no latency, thin paths, shared ports or repairs.

// A Presence is a peer, with the share of the time in which it could work like that.
type Presence struct {
	scenario.Peer
	Share float64
}

// Throughout has every peer there all the time.
func Throughout(peers []scenario.Peer) (all []Presence) {
	for _, p := range peers {
		all = append(all, Presence{p, 1})
	}
	return all
}

// StepS is the limit, or +Inf if the peers could not make a step in a day.
func StepS(s *scenario.Scenario, peers []Presence) float64 {
	const dayS, closeEnough = 86_400, 1e-3
	job := newJob(s, peers)
	tooShortS, enoughS := 0.0, 1.0
	for !job.fits(enoughS) {
		if tooShortS, enoughS = enoughS, 2*enoughS; enoughS > dayS {
			return math.Inf(1)
		}
	}
	for enoughS-tooShortS > closeEnough*enoughS {
		if middleS := (tooShortS + enoughS) / 2; job.fits(middleS) {
			enoughS = middleS
		} else {
			tooShortS = middleS
		}
	}
	return enoughS
}

// A job has its sizes in Mbit, with the packets' headers.
type job struct {
	scenario.Work
	activationMbit, vectorMbit float64
	machines                   []machine
	counts                     []float64 // by machine
}

// A machine is peers that the limit cannot tell apart.
type machine struct {
	upMbit, downMbit, compute float64
	mayOwn                    bool
}

func newJob(s *scenario.Scenario, peers []Presence) job {
	const headerBytes = 52 // of IP and TCP
	mbitPerByte := 8e-6 * float64(s.Network.MTU) / float64(s.Network.MTU-headerBytes)
	j := job{
		Work: s.Work, activationMbit: mbitPerByte * float64(s.Work.ActivationBytes()),
		vectorMbit: mbitPerByte * float64(s.Work.Values()) * leastBits(s.Work) / 8,
	}
	for _, p := range peers {
		m := machine{upMbit: p.UpMbit * p.Line.UsualSpeed(), downMbit: p.DownMbit * p.Line.UsualSpeed(), mayOwn: p.MayOwn()}
		if p.Weight > 0 {
			m.compute = p.Compute
		}
		if !slices.Contains(j.machines, m) {
			j.machines, j.counts = append(j.machines, m), append(j.counts, 0)
		}
		j.counts[slices.Index(j.machines, m)] += p.Share
	}
	return j
}

// leastBits is for one value of a part or a result. Each bit quarters a normal value's error at best, and the two share the noise.
func leastBits(w scenario.Work) float64 {
	switch {
	case w.Noise > 0:
		return math.Log2(2/w.Noise) / 2
	case w.IsLossy():
		return 1
	}
	return 32
}

// A post is the stages that have so many neighbours.
type post struct{ stages, neighbours float64 }

func (j job) posts() []post {
	if j.Stages == 1 {
		return []post{{1, 0}}
	}
	return []post{{2, 1}, {float64(j.Stages - 2), 2}}
}

// fits minimises the stages' worth of microbatches that is left undone. For each machine, the variables are how many
// of them work at each post, and how many vectors they move each way as owners.
func (j job) fits(stepS float64) bool {
	const nothing = 1e-4
	p, posts := program{variables: 1}, j.posts()
	variable := func() int {
		p.variables++
		return p.variables - 1
	}
	done := make([]limit, len(posts))
	for q, at := range posts {
		done[q] = limit{[]term{{objective, -1}}, -at.stages}
	}
	// A round of n members has its owners move n - 2 vectors each way, beyond their own.
	owned := limit{bound: 2 * float64(j.Stages)}
	for k, m := range j.machines {
		linkMbit := stepS * min(m.upMbit, m.downMbit)
		heads, link := limit{bound: j.counts[k]}, limit{bound: j.counts[k]}
		for q, at := range posts {
			eachMbit := at.neighbours * j.activationMbit
			if linkMbit <= j.vectorMbit || m.compute == 0 {
				continue
			}
			microbatches := min(stepS*m.compute/j.ComputeS, (linkMbit-j.vectorMbit)/eachMbit, float64(j.Microbatches))
			workers := variable()
			heads.terms, owned.terms = append(heads.terms, term{workers, 1}), append(owned.terms, term{workers, 1})
			link.terms = append(link.terms, term{workers, (microbatches*eachMbit + j.vectorMbit) / linkMbit})
			done[q].terms = append(done[q].terms, term{workers, -microbatches / float64(j.Microbatches)})
		}
		if m.mayOwn {
			vectors := variable()
			link.terms, owned.terms = append(link.terms, term{vectors, j.vectorMbit / linkMbit}), append(owned.terms, term{vectors, -1})
		}
		p.limits = append(p.limits, heads, link)
	}
	p.limits = append(append(p.limits, done...), owned)
	undone, err := p.minimise()
	return err == nil && undone < nothing
}
