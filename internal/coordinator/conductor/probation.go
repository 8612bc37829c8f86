package conductor

import (
	"github.com/commonweal/swarmweave/internal/coordinator/probation"
	"github.com/commonweal/swarmweave/internal/pb"
)

// serveProbation keeps the verdict's sentence, though the key may since have taken back the words that earned it.
func (s *seat) serveProbation(receipt *pb.Receipt) {
	s.conduct = s.conduct.After(s.showing(receipt))
	if s.atVerdict.Sentence > s.conduct.Sentence {
		s.conduct = s.atVerdict
	}
	s.atVerdict = probation.Conduct{}
}

func (s *seat) showing(receipt *pb.Receipt) probation.Showing {
	weights, replica := s.stage.weights(), s.replica()
	switch {
	case s.stint().Misweighed != nil, receipt.Sketch != nil && weights.WhySpoilt(replica) != "": // or it could abort every step
		return probation.Spoilt
	case receipt.Sketch != nil && (s.rejected.GetReason() == pb.Drop_REASON_DIVERGED || weights.IsOutvoted(replica)):
		return probation.Astray
	case s.isCounted() && receipt.Aborted == "":
		return probation.Sound
	}
	return probation.Nothing
}

// noteConducts has a receipt pass on the sentences of its seats, and of the keys that had their last seat in its stage.
func (s *stage) noteConducts(receipt *pb.Receipt) {
	var all []*pb.Conduct
	for _, seat := range s.seats {
		seat.atVerdict = seat.conduct.After(seat.showing(receipt))
		if c := seat.atVerdict; c.Sentence > 0 && !seat.revoked {
			all = append(all, c.Message(seat.id))
		}
	}
	for _, c := range s.last.GetConducts() {
		if v := s.volunteers[c.Id]; (v == nil || v.seatedIn == nil) && !s.revoked[c.Id] {
			all = append(all, c)
		}
	}
	receipt.Conducts = probation.Worst(all)
}

// forget keeps nothing of a volunteer that has long been silent but its conduct, if that was bad.
func (c *Conductor) forget(v *volunteer) {
	delete(c.conducts, v.id)
	if v.conduct.Sentence > 0 && !v.revoked {
		c.conducts[v.id] = v.conduct
	}
	delete(c.volunteers, v.id)
	c.estimator.Forget(v.id)
	c.surveyor.Forget(v.id)
}
