package forecast

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

// An exposure is one way in which a death can delay the round.
type exposure struct {
	hazard, until float64
	// The round then ends no sooner than repair after the death, and is at least so much late.
	repair, least float64
}

// Risk is the delay to expect from deaths. Repairs overlap, so it is that of the worst death, and not the sum of all.
// The peers that are copied to the mirrors may differ from the round's: copies take only spare room, and so move no other time.
func (f *Forecast) Risk(copied []bool) float64 {
	if math.IsInf(f.End+f.Again, 1) {
		return 0 // nothing could make it worse
	}
	return expectedDelay(f.exposures(copied), f.End)
}

// expectedDelay is how long after its undisturbed end a round can be expected to end.
func expectedDelay(exposures []exposure, end float64) (risk float64) {
	worst := 0.0
	for _, e := range exposures {
		worst = max(worst, e.least, e.until+e.repair-end)
	}
	const steps = 32
	for i := range steps {
		// The steps are shortest where the delays are, as those are the most likely.
		from, to := worst*float64(i*i)/(steps*steps), worst*float64((i+1)*(i+1))/(steps*steps)
		delay, deaths := (from+to)/2, 0.0
		for j := range exposures {
			// A death in the last so many seconds of the exposure causes at least this delay.
			e := &exposures[j]
			if window := e.until + e.repair - end - delay; delay < e.least || window > e.until {
				deaths += e.hazard * e.until
			} else if window > 0 {
				deaths += e.hazard * window
			}
		}
		risk += (to - from) * -math.Expm1(-deaths)
	}
	return risk
}

// A duty is what the death of one owner would leave to others.
type duty struct {
	// These are by group, as shares of the vector: all that it owns, and what of that has no mirror.
	owned, unmirrored []float64
	// The slowest heir needs this long for its inheritance, and is then done with everything after heirEnds.
	heirTakes, heirEnds float64
	// again is how long a second result would take from then on.
	again float64
	// copies is the share of the copies for which the links have room.
	copies float64
}

func (f *Forecast) exposures(copied []bool) (exposures []exposure) {
	r := &f.round
	for i, d := range f.duties(copied) {
		p := r.Peers[i]
		if p.Sends && !p.Gone {
			exposures = append(exposures, exposure{hazard: p.Hazard, until: f.Members[i].Safe, repair: r.Notice + f.Again*f.unsparedAt(f.Members[i].Safe)})
		}
		if d.owned != nil {
			exposures = append(exposures, f.ownerDies(p.Hazard, d, copied)...)
		}
	}
	return exposures
}

// unsparedAt is the share of a second result that must travel, if the first is given up at some time.
func (f *Forecast) unsparedAt(time float64) float64 {
	if time >= f.End {
		return 1 - f.round.Spared
	}
	return 1 - f.round.Spared*time/f.End
}

// ownerDies has the members send again what no mirror has. If one of them has died too, the result is made anew.
func (f *Forecast) ownerDies(hazard float64, d duty, copied []bool) []exposure {
	r := &f.round
	e := exposure{until: f.End, repair: d.heirTakes + slices.Max(d.unmirrored)*f.Again, least: d.heirEnds - f.End}
	hazards := 0.0
	for m, p := range r.Peers {
		if !p.Sends || d.owned[p.Group] == 0 {
			continue
		}
		again := d.owned[p.Group]
		if copied[m] {
			again -= d.copies * (again - d.unmirrored[p.Group])
		}
		if p.Gone {
			hazards += again / d.owned[p.Group] / r.Notice
			continue
		}
		takes := r.takes(Uplink(m), again*r.PartBytes(m)*float64(r.Chunks))
		// On average it has sent half when the owner dies.
		e.repair, e.least = max(e.repair, takes), max(e.least, f.Members[m].Sent+takes/2-f.End)
		hazards += p.Hazard * again / d.owned[p.Group]
	}
	e.repair += r.Notice
	both, anew := -math.Expm1(-2*hazards*e.repair), e
	e.hazard, anew.hazard, anew.repair = hazard*(1-both), hazard*both, e.repair+max(f.Again, d.again)*f.unsparedAt(f.End)
	return []exposure{e, anew}
}

// duties is by peer.
func (f *Forecast) duties(copied []bool) []duty {
	r, groups := &f.round, f.round.Groups()
	copiedIn := make([]float64, len(groups))
	for m, p := range r.Peers {
		if p.Sends && copied[m] {
			copiedIn[p.Group] += r.PartBytes(m) / r.ChunkBytes
		}
	}
	pieces := slices.DeleteFunc(slices.Clone(f.layout), func(p allreduce.Piece) bool { return p.Owner == Nobody || p.Group >= len(groups) })
	copying, legacies := make([]float64, len(r.Rates)), map[Path]float64{}
	for _, piece := range pieces {
		if bytes := r.resultBytes(piece.Slice); piece.Mirror != Nobody {
			legacies[Path{piece.Owner, piece.Mirror}] += r.takes(Uplink(piece.Mirror), bytes*float64(len(groups[piece.Group])))
			for _, link := range [2]int{Uplink(piece.Owner), Downlink(piece.Mirror)} {
				copying[link] += r.takes(link, bytes*copiedIn[piece.Group])
			}
		}
	}
	duties := make([]duty, len(r.Peers))
	for _, piece := range pieces {
		d, share := &duties[piece.Owner], float64(piece.Chunks())/float64(r.Chunks)
		if d.owned == nil {
			*d = duty{owned: make([]float64, len(groups)), unmirrored: make([]float64, len(groups)), copies: f.roomFor(copying, Uplink(piece.Owner))}
		}
		d.owned[piece.Group] += share
		if piece.Mirror == Nobody {
			d.unmirrored[piece.Group] += share
			continue
		}
		legacy := legacies[Path{piece.Owner, piece.Mirror}]
		d.heirTakes, d.heirEnds = max(d.heirTakes, legacy), max(d.heirEnds, f.Loads[Uplink(piece.Mirror)]+legacy)
		d.again = max(d.again, f.Repeats[Uplink(piece.Mirror)]+legacy)
		d.copies = min(d.copies, f.roomFor(copying, Downlink(piece.Mirror)))
	}
	return duties
}

// roomFor is the share of its copies that a link can carry before the round ends, besides the results that deaths will void.
func (f *Forecast) roomFor(copying []float64, link int) float64 {
	if room := max(0, f.End-f.Loads[link]-f.retries*f.Repeats[link]*f.unsparedAt(f.End)/2); room < copying[link] {
		return room / copying[link]
	}
	return 1
}
