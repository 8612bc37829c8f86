package station

import (
	"cmp"

	"github.com/commonweal/swarmweave/internal/pipeline"
)

// The leader deals by the rate that each station reports. One that is too low loads the stage's other workers, so it goes
// by the bytes that have really crossed each way: coded gradients are far shorter than activations.

// Parcels can be counted on for this share of what rounds leave of a link. Queues before a full one would add up along the pipeline.
const fullest = 0.92

// parcelSizes are the means of those that have gone one way, or 0.
type parcelSizes struct{ activation, gradient float64 }

func (p *parcelSizes) note(isGradient bool, bytes int) {
	const memory = 0.95
	mean := &p.activation
	if isGradient {
		mean = &p.gradient
	}
	*mean = memory*cmp.Or(*mean, float64(bytes)) + (1-memory)*float64(bytes)
}

// of is the bytes of one microbatch. Until a kind has been seen, it has the most that the run allows.
func (p parcelSizes) of(hasActivation, hasGradient bool, mostBytes float64) (bytes float64) {
	if hasActivation {
		bytes += cmp.Or(p.activation, mostBytes)
	}
	if hasGradient {
		bytes += cmp.Or(p.gradient, mostBytes)
	}
	return bytes
}

// capacity is the microbatches a second that the trainer and the link can carry. Until the peer has had a step, only its trainer counts.
func (s *Station) capacity(computeS float64) float64 {
	settings := s.Pipeline()
	if s.place == nil || settings == nil {
		return 1 / computeS
	}
	hasEarlier, hasLater := settings.Ring || s.place.Stage > 0, settings.Ring || s.place.Stage+1 < s.place.Shape.GetStages()
	mostBytes := float64(settings.ActivationBytes)
	linkS := max(s.sentSizes.of(hasLater, hasEarlier, mostBytes)/s.access.Up, s.receivedSizes.of(hasEarlier, hasLater, mostBytes)/s.access.Down)
	return 1 / max(computeS, linkS/(fullest*cmp.Or(s.spareShare, 1)))
}

// noteSpareShare follows pipeline.SpareShare from step to step. On a slow line that is the small difference of large times, so
// one that followed the link's estimate would make a collapse of each dip, and the leader would take cells away.
func (s *Station) noteSpareShare() {
	schedule := s.member.Schedule()
	if !s.Pipeline().GetOverlap() || s.usualRate == 0 || schedule == nil {
		return
	}
	bitBytes := float64(schedule.Layout.Values) / 8
	roundS, flowS := max(s.roundBytes[1], bitBytes)/s.access.Up, float64(s.Pipeline().Microbatches)/s.usualRate
	share := pipeline.SpareShare(s.place.Stage == 0, roundS, bitBytes/s.access.Up, flowS)
	s.spareShare = (cmp.Or(s.spareShare, share) + share) / 2
}

// noteRate follows the pipeline's rate slowly. That rests on the links that stations offer, so the two would chase each other.
func (t *transport) noteRate(rate float32) {
	const memory = 0.9
	if pipeline.IsPositive(rate) {
		t.usualRate = memory*cmp.Or(t.usualRate, float64(rate)) + (1-memory)*float64(rate)
	}
}
