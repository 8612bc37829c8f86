package conductor

import "github.com/commonweal/swarmweave/internal/pb"

const (
	// A replica that was outvoted would spoil a pipeline's step each time that it went astray again. So it gets no microbatches
	// until it has shown the right weights in so many steps: once as it has loaded them, and once as it has updated them.
	probationSteps = 2
	// That doubles with each step that it has spoilt before, up to this. So many sound steps at work undo one doubling.
	longestProbation = 1024
)

// A conduct belongs to a key. It outlasts the peer's lives, and its place in the plan.
type conduct struct {
	probation int // the steps that are left of it
	sentence  int // its length after the last step that the key spoilt, or 0
	soundFor  int // steps at work, since the sentence last changed
}

func (s *seat) serveProbation(receipt *pb.Receipt) {
	switch {
	case s.stage.hasDiverged(s) && receipt.Sketch != nil:
		if s.stage.isPipelined() && s.didMicrobatches() {
			s.sentence, s.soundFor = min(max(2*s.sentence, probationSteps), longestProbation), 0
		}
		s.probation = max(s.sentence, probationSteps)
	case !s.isMember() || !s.Known() || receipt.Aborted != "":
	case s.probation > 0:
		s.probation--
	case s.sentence > 0:
		if s.soundFor++; s.soundFor == longestProbation {
			s.sentence, s.soundFor = s.sentence/2, 0
		}
	}
}

// forget keeps nothing of a volunteer that has long been silent but its conduct, if that was bad.
func (c *Conductor) forget(v *volunteer) {
	if delete(c.conducts, v.id); v.sentence > 0 && !v.revoked {
		c.conducts[v.id] = v.conduct
	}
	delete(c.volunteers, v.id)
	c.estimator.Forget(v.id)
}
