package planning

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/placement"
)

const (
	dayS, monthS = 86_400, 30 * 86_400
	usualNoise   = 0.05
)

// An Outlook is what a plan's step comes to over a whole run.
type Outlook struct {
	// These are 0 unless the work is in tokens. Days are for Tokens of them.
	TokensPerS float64 `json:"tokens_per_s,omitempty"`
	Tokens     float64 `json:"tokens,omitempty"`
	Days       float64 `json:"days,omitempty"`
	Kinds      []Kind  `json:"kinds"`
	// Remedies are in order, the best first. They keep the plan as it is, so a new one may gain more.
	Remedies []Remedy `json:"remedies"`
}

// A Kind is the volunteers that have one kind of link.
type Kind struct {
	UpMbit   float64 `json:"up_mbit"`
	DownMbit float64 `json:"down_mbit"`
	Peers    int     `json:"peers"`
	Resting  int     `json:"resting"`
	// Working are those that get microbatches.
	Working int `json:"working"`
	// Work is their share of all microbatches.
	Work float64 `json:"work"`
	// UpGB and DownGB are a month's vectors and activations, for the mean one that does not rest.
	UpGB   float64 `json:"up_gb_a_month"`
	DownGB float64 `json:"down_gb_a_month"`
}

// A Remedy is one change, and the step that it would give by itself.
type Remedy struct {
	Change string  `json:"change"`
	StepS  float64 `json:"step_s"`
}

// Foresee adds an outlook to a report, for a budget of tokens.
func (p *Problem) Foresee(r *Report, tokens Count) {
	plan := p.planOf(r.Stages, r.Idled)
	o := &Outlook{Kinds: p.kinds(plan, r.Prediction), Remedies: p.remedies(plan, r.Prediction.StepS)}
	if o.TokensPerS = p.stepTokens() / r.Prediction.StepS; o.TokensPerS > 0 {
		o.Tokens, o.Days = float64(tokens), float64(tokens)/o.TokensPerS/dayS
	}
	r.Outlook = o
}

func (p *Problem) stepTokens() float64 {
	return float64(p.asked.Microbatches * p.asked.MicrobatchTokens)
}

func (p *Problem) kinds(plan placement.Plan, predicted placement.Prediction) (kinds []Kind) {
	byLink := map[[2]float64]Kind{}
	for _, peer := range p.Swarm.Peers {
		link, burden := [2]float64{peer.Up, peer.Down}, predicted.Burdens[peer.ID]
		k := byLink[link]
		if k.Peers++; plan.Idles(peer.ID) {
			k.Resting++
		}
		if burden.Share > 0 {
			k.Working++
		}
		k.Work, k.UpGB, k.DownGB = k.Work+burden.Share/float64(p.Work.Stages), k.UpGB+burden.UpBytes/1e9, k.DownGB+burden.DownBytes/1e9
		byLink[link] = k
	}
	for link, k := range byLink {
		steps := monthS / predicted.StepS / float64(max(1, k.Peers-k.Resting))
		k.UpMbit, k.DownMbit, k.UpGB, k.DownGB = link[0]/bytesPerMbit, link[1]/bytesPerMbit, steps*k.UpGB, steps*k.DownGB
		kinds = append(kinds, k)
	}
	slices.SortFunc(kinds, func(a, b Kind) int {
		return cmp.Or(cmp.Compare(a.UpMbit, b.UpMbit), cmp.Compare(a.DownMbit, b.DownMbit))
	})
	return kinds
}

func (p *Problem) remedies(plan placement.Plan, nowS float64) []Remedy {
	const leastGain = 0.02
	remedies := []Remedy{}
	try := func(change string, ofWork func(*placement.Work), ofPeer func(*placement.Peer)) {
		swarm, work := p.Swarm, p.Work
		swarm.Peers = slices.Clone(swarm.Peers)
		for i := range swarm.Peers {
			ofPeer(&swarm.Peers[i])
		}
		ofWork(&work)
		if s, err := stepS(plan, swarm, work); err == nil && s < (1-leastGain)*nowS {
			remedies = append(remedies, Remedy{change, s})
		}
	}
	sameWork, samePeer := func(*placement.Work) {}, func(*placement.Peer) {}
	try(fmt.Sprint("`init --noise ", usualNoise, "`"), func(w *placement.Work) { w.TargetS, w.Noise = 0, usualNoise }, samePeer)
	try("overlap", func(w *placement.Work) { w.Overlap = true }, samePeer)
	try("activations in half the bytes", func(w *placement.Work) { w.ActivationBytes /= 2 }, samePeer)
	try("links twice as fast", sameWork, func(peer *placement.Peer) { peer.Up, peer.Down = 2*peer.Up, 2*peer.Down })
	try("GPUs twice as fast", sameWork, func(peer *placement.Peer) { peer.Compute *= 2 })
	slices.SortStableFunc(remedies, func(a, b Remedy) int { return cmp.Compare(a.StepS, b.StepS) })
	return remedies
}

// String lists only a few kinds, as a drawn swarm has one for each peer.
func (o *Outlook) String() (text string) {
	const mostKinds = 12
	if o.TokensPerS > 0 {
		text = fmt.Sprintf("That step gives %.0f tokens a second, so %g billion take %.1f days.\n", o.TokensPerS, o.Tokens/1e9, o.Days)
	}
	rows := []string{"Mbit/s up/down\tpeers\tresting\tof the work\tGB a month up\tdown\t\n"}
	for _, k := range o.Kinds[:min(len(o.Kinds), mostKinds)] {
		rows = append(rows, fmt.Sprintf("%g/%g\t%d\t%d\t%.0f%%\t%.0f\t%.0f\t\n", k.UpMbit, k.DownMbit, k.Peers, k.Resting, 100*k.Work, k.UpGB, k.DownGB))
	}
	if text += "\n" + aligned(rows); len(o.Kinds) > mostKinds {
		text += fmt.Sprintf("--json has %d faster kinds too.\n", len(o.Kinds)-mostKinds)
	}
	if len(o.Remedies) == 0 {
		return text
	}
	return text + "\nWhat would help most, each by itself:\n" + aligned(each(o.Remedies, func(r Remedy) string { return roughly(r.StepS) + "\t  with " + r.Change + "\n" }))
}
