package guard

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// Norms and angles cannot tell a flipped sign from other data, but the losses can tell what either does to the model. Honest
// gradients lower the members' losses in the weighted sum, though most members' may rise for another's sake. A spike, or a turn of
// all to other data, rises once. So a loss that rises again and again, with no gain to anybody that makes up for it, is harm.

const (
	// The loss is judged in blocks of so many steps. One leap can raise two of them, so it takes three rises.
	blockSteps, tellingRises = 4, 3
	// A block rises if it is above the last such by the noise of one step, and by this part of the low.
	leastRise = 0.05
)

// noteHarm follows the stage's loss. If that keeps rising while any stage has a member that could be raising it, the next guard says so.
func (s *Step) noteHarm(next *pb.Guard, peers []Peer, records []*pb.Guard_Record, outcome Outcome) {
	next.Trend, next.Harm = s.last.GetTrend(), s.last.GetHarm()
	value, isOfNorms, isKnown := middleOf(peers)
	if outcome.Digest == nil || !isKnown {
		return
	}
	if isOfNorms && slices.ContainsFunc(outcome.Elsewhere, func(g *pb.Guard) bool { return g.GetTrend() != nil && !g.Trend.IsOfNorms }) {
		next.Trend = nil // the stage that has the loss speaks for all
		return
	}
	t := &pb.Guard_Trend{Edition: outcome.Edition, IsOfNorms: isOfNorms}
	if last := next.Trend; last != nil && last.Edition == t.Edition && last.IsOfNorms == t.IsOfNorms {
		t = pb.ShallowCopy(last)
	}
	next.Trend = t
	hasRisen := follow(t, s.number, value)
	for seat, record := range records {
		noteLoss(record, peers[seat], t.LowStep == s.number || t.Steps == 1)
	}
	if !hasRisen || t.Rises < tellingRises || isATrade(peers, records, value) || (isOfNorms && t.High < wildFactor*t.Low) {
		return
	}
	harm := &pb.Harm{Step: s.number, GoodStep: t.LowStep, RisenSince: t.LowStep, From: t.Low, To: t.High, IsOfNorms: isOfNorms}
	if s.blame(harm, peers, records, outcome); harm.Suspects != nil || harm.Dominant != nil {
		next.Harm = harm
		t.Rises = 0 // if the organiser resumes, it takes as many again
	}
}

// middleOf is the median of the members' losses. If most tell none, or 0, their norms stand in: those grow too as a model is ruined,
// but so do honest ones beside other data, so they must grow as far as would raise an alarm.
func middleOf(peers []Peer) (value float64, isOfNorms, isKnown bool) {
	var losses, norms voice.Words
	var tellers voice.Poll
	for _, p := range peers {
		if !p.contributes() {
			continue
		}
		tellers.Add(p.Person, tellsLoss(p))
		if tellsLoss(p) {
			losses.Add(p.Person, float64(*p.Loss))
		}
		if p.Norm > leastNorm && p.Norm <= math.MaxFloat32/blockSteps {
			norms.Add(p.Person, p.Norm)
		}
	}
	if losses.Voices() > 0 && (tellers.Half() || peers[0].IsPipelined) {
		return losses.Upper(), false, true
	}
	return norms.Lower(), true, norms.Voices() > 0
}

func tellsLoss(p Peer) bool {
	return p.contributes() && p.Loss != nil && *p.Loss != 0 && math.Abs(float64(*p.Loss)) <= math.MaxFloat32/blockSteps
}

// follow adds a step's value to a trend, and reports whether that has ended a block which rises.
func follow(t *pb.Guard_Trend, step uint64, value float64) (hasRisen bool) {
	if t.Steps > 0 && t.Rises == 0 {
		t.Noise = toward(t.Noise, math.Abs(value-float64(t.Last)), 1/float64(min(t.Steps, memorySteps)))
	}
	t.Last, t.Block, t.Steps = float32(value), t.Block+float32(value), t.Steps+1
	if t.Steps%blockSteps != 0 {
		return false
	}
	block := t.Block / blockSteps
	t.Block = 0
	switch margin := max(t.Noise, leastRise*max(t.Low, -t.Low)); {
	case t.Steps == blockSteps, block <= (t.Low+t.High)/2, t.HighStep+remembered < step:
		t.Low, t.LowStep, t.High, t.HighStep, t.Rises = block, step, block, step, 0
	case block > t.High+margin:
		t.High, t.HighStep, t.Rises = block, step, t.Rises+1
		return true
	case t.Rises == 0:
		t.LowStep = step
	}
	return false
}

func noteLoss(record *pb.Guard_Record, p Peer, isAtLow bool) {
	if tellsLoss(p) {
		record.Loss = new(toward(*cmp.Or(record.Loss, p.Loss), float64(*p.Loss), 1.0/blockSteps))
	}
	if isAtLow || record.LossBefore == nil {
		record.LossBefore = record.Loss
	}
}

// isATrade reports whether some members have gained more than the others have lost. A loss of the other sign than the stage's is
// what a script tells that has negated it, and its fall is no gain.
func isATrade(peers []Peer, records []*pb.Guard_Record, middle float64) bool {
	change := 0.0
	for seat, record := range records {
		if p := peers[seat]; tellsLoss(p) && !p.IsPipelined && float64(*p.Loss)*middle > 0 {
			change += p.Weight * float64(*record.Loss-*record.LossBefore)
		}
	}
	return change < 0
}

// noteSway follows each member's part of a pipeline's average. The quickest may be dealt nearly all the microbatches. It then
// steers the stage, and no angle shows which way, as the others have too little to hold against it. A stage's only member is not judged.
func noteSway(peers []Peer, records []*pb.Guard_Record, w weighing) {
	pulls, all, members := make([]float64, len(peers)), 0.0, 0
	for seat, p := range peers {
		if found := w.members[seat]; p.IsPipelined && found.hasSize {
			pulls[seat] = p.Weight * math.Exp(found.logNorm)
		}
		all += pulls[seat]
		if p.IsMember {
			members++
		}
	}
	for seat, record := range records {
		switch {
		case members < 2:
			record.Sway = 0
		case all > 0 && !math.IsInf(all, 0):
			record.Sway = toward(record.Sway, pulls[seat]/all, 1.0/memorySteps)
		}
	}
}

// blame lists the suspects whose work may raise a loss, and the other members that outweigh all the rest of their stages.
// It puts the last good step before the first that is held against a suspect, as a loss may still fall for a while.
// Zeros cannot raise it, and a false weight on a true gradient only adds noise.
func (s *Step) blame(harm *pb.Harm, peers []Peer, records []*pb.Guard_Record, outcome Outcome) {
	add := func(record *pb.Guard_Record) {
		offence, since := Suspicion(record)
		isHarmless := slices.Contains([]pb.Offence{pb.Offence_OFFENCE_UNSPECIFIED, pb.Offence_OFFENCE_ZEROS, pb.Offence_OFFENCE_WEIGHT}, offence)
		switch {
		case outcome.Revoked[record.Id]:
		case !isHarmless:
			harm.Suspects = append(harm.Suspects, record.Id)
			for _, first := range []uint64{since, record.EvidenceStep, record.OddSinceStep} {
				if first > 0 {
					harm.GoodStep = min(harm.GoodStep, first-1)
				}
			}
		case record.Sway > 0.5:
			harm.Dominant = append(harm.Dominant, record.Id)
		}
	}
	for seat, record := range records {
		if peers[seat].IsMember {
			add(record)
		}
	}
	for _, g := range outcome.Elsewhere {
		for _, record := range g.GetRecords() {
			if !IsSuspect(record) || record.SeatedStep+blockSteps >= s.number {
				add(record)
			}
		}
	}
}
