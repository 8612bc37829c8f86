package conductor

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A replica that was outvoted would spoil a pipeline's step each time that it went astray again. So it gets no microbatches
	// until it has shown the right weights in so many steps: once as it has loaded them, and once as it has updated them.
	probationSteps = 2
	// That doubles with each step that it has spoilt before, up to this. So many sound steps at work undo one doubling.
	longestProbation = 1024
	// A receipt names so many keys at most.
	mostConducts = 16
)

// A conduct belongs to a key. It outlasts the peer's lives, its place in the plan, and the leader.
type conduct struct {
	probation int // the steps that are left of it
	sentence  int // its length after the last step that the key spoilt, or 0
	soundFor  int // steps at work, since the sentence last changed
}

func (c *conduct) lengthen() {
	c.sentence, c.soundFor = min(max(2*c.sentence, probationSteps), longestProbation), 0
}

// serveProbation keeps the verdict's sentence, though the key may since have taken back the words that earned it.
func (s *seat) serveProbation(receipt *pb.Receipt) {
	if s.conduct = s.conductAfter(receipt); s.atVerdict.sentence > s.sentence {
		s.conduct = s.atVerdict
	}
	s.atVerdict = conduct{}
}

func (s *seat) conductAfter(receipt *pb.Receipt) conduct {
	c := s.conduct
	switch {
	case (s.stage.hasDiverged(s) || s.stage.workedAstray(s)) && receipt.Sketch != nil:
		if s.stage.isPipelined() && s.stage.hasSpoilt(s) {
			c.lengthen()
		}
		c.probation = max(c.sentence, probationSteps)
	case s.stoodStill() || s.stint().HasSplit != "" || s.stage.workedUnchecked(s): // or it could abort every step
		c.lengthen()
		c.probation = c.sentence
	case !s.isMember() || !s.Known() || receipt.Aborted != "":
	case c.probation > 0:
		c.probation--
	case c.sentence > 0:
		if c.soundFor++; c.soundFor == longestProbation {
			c.sentence, c.soundFor = c.sentence/2, 0
		}
	}
	return c
}

// noteConducts has a receipt pass on the sentences of its seats, and of the keys that had their last seat in its stage.
func (s *stage) noteConducts(receipt *pb.Receipt) {
	var all []*pb.Conduct
	for _, seat := range s.seats {
		seat.atVerdict = seat.conductAfter(receipt)
		if c := seat.atVerdict; c.sentence > 0 && !seat.revoked {
			all = append(all, &pb.Conduct{Id: seat.id, Probation: uint32(c.probation), Sentence: uint32(c.sentence), SoundFor: uint32(c.soundFor)})
		}
	}
	for _, c := range s.last.GetConducts() {
		if v := s.volunteers[c.Id]; (v == nil || v.seatedIn == nil) && !s.revoked[c.Id] {
			all = append(all, c)
		}
	}
	slices.SortStableFunc(all, func(a, b *pb.Conduct) int { return cmp.Compare(b.Sentence, a.Sentence) })
	receipt.Conducts = all[:min(len(all), mostConducts)]
}

func inheritConducts(last []*pb.Receipt) map[uint64]conduct {
	conducts := map[uint64]conduct{}
	for _, receipt := range last {
		for _, c := range receipt.GetConducts() {
			conducts[c.Id] = conduct{probation: int(c.Probation), sentence: int(c.Sentence), soundFor: int(c.SoundFor)}
		}
	}
	return conducts
}

// forget keeps nothing of a volunteer that has long been silent but its conduct, if that was bad.
func (c *Conductor) forget(v *volunteer) {
	if delete(c.conducts, v.id); v.sentence > 0 && !v.revoked {
		c.conducts[v.id] = v.conduct
	}
	delete(c.volunteers, v.id)
	c.estimator.Forget(v.id)
	c.surveyor.Forget(v.id)
}
