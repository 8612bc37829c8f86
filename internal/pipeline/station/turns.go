package station

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/pipeline"
)

// Parcels share the uplink with a round and with what others fetch, which have a pacer of their own. Each side waits for
// the other's bytes, but only in proportion to what it has lately sent itself. So either has the whole link when it is
// alone, and neither starves, however the two pacers' beliefs about the link differ.

const (
	// The parcels' part of a full uplink. A round has more, as the next step but one waits for it.
	shareBesideRound, shareBesideFetches = 1.0 / 3, 0.7
)

// mostTurnBytes keeps either side from waiting for more than a write or two of the other.
func mostTurnBytes(rate float64) float64 {
	const largestWrite, turnS = 256 << 10, 0.1
	return min(largestWrite, max(chunkBytes, rate*turnS))
}

// turns has for how many more bytes each side will wait.
type turns struct{ parcels, others float64 }

// Yield takes bytes that the peer has sent besides.
func (s *Station) Yield(now time.Time, bytes int, isFetch bool) {
	u, share := &s.uplink, shareBesideRound
	if isFetch {
		share = shareBesideFetches
	} else if s.trainer.step > 0 { // or it is a rehearsal
		u.roundBytes[0] += float64(bytes)
	}
	exchange := share / (1 - share)
	waits := Write{bytes: min(bytes, int(u.turns.parcels/exchange))}
	u.turns.parcels -= float64(waits.bytes) * exchange
	u.turns.others = min(mostTurnBytes(s.access.pace()), u.turns.others+float64(bytes)*exchange)
	u.readyAt = waits.charge(now, u.readyAt, s.access.pace())
}

// spareLink is what its own rounds leave of the link, over the time in which a step's microbatches flow. On a slow line that is
// little, and more would make it the last of its round. The margin is for that, as the whole run waits for a round.
func (s *Station) spareLink() float64 {
	const margin, least = 1.3, 0.1
	if !s.Pipeline().Overlap || s.usualRate == 0 {
		return s.access.link()
	}
	roundS := max(s.uplink.roundBytes[0], s.uplink.roundBytes[1]) / s.access.pace()
	flowS := float64(s.Pipeline().Microbatches) / s.usualRate
	return s.access.link() * max(least, 1-margin*roundS/flowS)
}

// noteRate follows the pipeline's rate slowly. That rests on the links that stations offer, so the two would chase each other.
func (t *transport) noteRate(rate float32) {
	const memory = 0.9
	if pipeline.IsPositive(rate) {
		t.usualRate = memory*cmp.Or(t.usualRate, float64(rate)) + (1-memory)*float64(rate)
	}
}

// charge is for the station's own write.
func (u *uplink) charge(now time.Time, w *Write, rate float64) {
	u.readyAt, w.Displaces = w.charge(now, u.readyAt, rate), min(float64(w.bytes), u.turns.others)
	u.turns.others -= w.Displaces
	u.turns.parcels = min(mostTurnBytes(rate), u.turns.parcels+float64(w.bytes))
}
