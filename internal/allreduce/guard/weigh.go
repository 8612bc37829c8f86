package guard

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The mean gradient of w samples has a squared norm of about S + N/w, of signal and noise. So a lighter member's may be larger
// than the stage's by the root of their weights, and a heavier one's is no larger. Weight times squared norm, its energy,
// is the same for all where noise prevails: more energy than that is a sign of a weight that no samples are behind.

const (
	// A weight needs bearing out at so many times the member's own usual one, or the stage's. A newcomer has at most
	// so many times that of the heaviest member with a record.
	farWeight = 20
	// So it does at this many times what its neighbours' count of its microbatches is worth.
	farFromSeen = 4
	// An energy of up to so many times the stage's bears any weight out.
	borneEnergy = 4
	// A gradient of this many times the usual size is large.
	largeSize = 2
	// A key has a record after so many steps without an alarm.
	recordSteps = 8
	// A first alarm cuts a weight only so many times beyond where it is raised.
	farBeyond = 5
	// More than this is left of an alarm for a step or two.
	freshAlarm = 0.5
	// An honest spike has hardly a lower cosine to the rest.
	opposed = -0.05
	// A member whose direction is in doubt keeps this part of its weight.
	doubtedPart = 1.0 / 16
)

// A weighing is what a step's weights and norms show.
type weighing struct {
	members []finding // by seat
	// The standard is the medians of the weights and of the energies' logarithms. There is none without three voices.
	weight, logEnergy float64
	hasStandard       bool
	// What a microbatch usually weighs, and how well a member usually agrees. Either may be 0.
	perMicrobatch, agreement float64
}

type finding struct {
	weight      float64 // with which it should count
	offence     pb.Offence
	isHearsay   bool    // its norm is one owner's word, which is good for a cut but for no alarm
	hasSize     bool    // its vector is not zeros
	logNorm     float64 // by the owners' word, if that is more
	logSize     float64 // over the most that is usual for its weight
	opposes     bool    // as its owners have found in the open attempt
	likeLogSize float64
}

func (s *Step) weigh(peers []Peer) weighing {
	w := weighing{members: make([]finding, len(peers))}
	var weights, energies []float64
	for seat, p := range peers {
		found := &w.members[seat]
		norm := max(p.Norm, s.norms[seat])
		found.isHearsay = s.isHearsay && norm > p.Norm
		if found.weight = p.Weight; p.contributes() && norm > leastNorm {
			found.hasSize, found.logNorm = true, math.Log(norm)
			weights, energies = append(weights, p.Weight), append(energies, math.Log(p.Weight)+2*found.logNorm)
		}
	}
	if last := s.last.GetGradients(); len(weights) == 2 && s.last.GetWeight() > 0 { // the step before breaks the tie
		weight := float64(s.last.Weight)
		weights, energies = append(weights, weight), append(energies, math.Log(weight)+2*float64(last.LogSize))
	}
	w.weight, w.logEnergy, w.hasStandard = median(weights), median(energies), len(weights) >= 3
	w.size(peers)
	w.perMicrobatch, w.agreement = s.weightPerMicrobatch(peers), s.usualAgreement(peers)
	heaviest, agreed := s.heaviestWithRecord(peers), agreements(peers)
	for seat, p := range peers {
		found, record := &w.members[seat], s.records[p.ID]
		if found.opposes = agreed[seat].cosine != nil && *agreed[seat].cosine < opposed; p.contributes() && w.hasStandard {
			s.judge(found, w, p)
		}
		if seen, _ := microbatchesOf(p); record.GetSteps() < recordSteps {
			found.weight = min(found.weight, heaviest*max(farWeight, farFromSeen*seen)) // that one has had a microbatch at least
		}
		if record.GetDoubted() > 0 {
			found.weight *= doubtedPart
		}
	}
	return w
}

// size holds every norm against the standard, and finds how large each member's like are: those nearest to it in weight.
func (w weighing) size(peers []Peer) {
	const like = 5
	var seats []int
	for seat, p := range peers {
		if found := &w.members[seat]; found.hasSize && w.hasStandard {
			found.logSize, seats = (math.Log(min(p.Weight, w.weight))+2*found.logNorm-w.logEnergy)/2, append(seats, seat)
		}
	}
	slices.SortStableFunc(seats, func(a, b int) int { return cmp.Compare(peers[a].Weight, peers[b].Weight) })
	for rank, seat := range seats {
		var sizes []float64
		from := max(0, min(rank-like/2, len(seats)-like-1))
		for _, other := range seats[from:min(len(seats), from+like+1)] {
			if other != seat {
				sizes = append(sizes, w.members[other].logSize)
			}
		}
		w.members[seat].likeLogSize = median(sizes)
	}
}

// judge holds one member against the standard. Honest gradients raise an alarm now and then, and a cut would change an honest
// run's average. So a key's first alarm costs it nothing, unless it is far beyond or opposes the rest.
func (s *Step) judge(found *finding, w weighing, p Peer) {
	record, tolerated := s.records[p.ID], tolerance(s.last.GetGradients())
	energy := math.Inf(-1)
	if found.hasSize {
		energy = math.Log(p.Weight) + 2*found.logNorm - w.logEnergy
	}
	isBorne := energy <= math.Log(borneEnergy)+2*(tolerated-math.Log(wildFactor))
	earned, most := float64(record.GetWeight()), farWeight*float64(record.GetWeight())
	if seen, _ := microbatchesOf(p); w.perMicrobatch > 0 {
		earned = w.perMicrobatch * (seen + 1) // one may be on its way
		most = farFromSeen * earned
	}
	ownSize := float64(record.GetLogSize())
	if p.Weight > w.weight { // it is as small as it usually is, or as its like are, as far as its weight can make it
		ownSize = max(min(ownSize, found.likeLogSize), math.Log(max(leastSize, math.Sqrt(w.weight/p.Weight))))
	} else {
		ownSize = max(ownSize, 0)
	}
	switch excess := found.logSize - ownSize; {
	case found.hasSize && excess > tolerated:
		isSpike := record.GetAlarms() <= freshAlarm && !found.opposes && !found.isHearsay && excess <= tolerated+math.Log(farBeyond)
		if found.offence = pb.Offence_OFFENCE_SIZE; !isSpike {
			found.weight = max(p.Weight*math.Exp(-2*excess), math.SmallestNonzeroFloat32) // as little as so much noise deserves
		}
	case !isBorne && earned > 0 && p.Weight > most:
		if found.offence = pb.Offence_OFFENCE_WEIGHT; record.GetAlarms() > 0 || p.Weight > farBeyond*most {
			found.weight = earned
		}
	case w.perMicrobatch > 0 && p.Weight > farBeyond*most: // a small norm is easily had, but is no sign of guilt
		found.weight = earned
	case w.perMicrobatch == 0 && len(p.Sightings) == 0 && p.Weight > farWeight*w.weight && (!found.hasSize || isNoSurer(record, w.agreement)):
		found.weight = 2 * w.weight // and no alarm, as data of its own would look the same
	}
}

// isNoSurer reports whether a member agrees with the rest no better than is usual, as one with far more samples would.
// Where all agree well, or none does, that shows nothing.
func isNoSurer(record *pb.Guard_Record, usualAgreement float64) bool {
	const leastSteps, surer, poorly, well = 4, 1.5, 3 * leastAgreement, 0.5
	isTelling := record.GetMeasured() >= leastSteps && usualAgreement > poorly && usualAgreement < well
	return isTelling && float64(record.Agreement) < surer*usualAgreement
}

func (s *Step) usualAgreement(peers []Peer) float64 {
	var agreements []float64
	for _, p := range peers {
		if record := s.records[p.ID]; p.contributes() && record.GetMeasured() > 0 {
			agreements = append(agreements, float64(record.Agreement))
		}
	}
	return median(agreements)
}

// heaviestWithRecord is infinite while no member has a record, as at the start of a run.
func (s *Step) heaviestWithRecord(peers []Peer) float64 {
	heaviest := 0.0
	for _, p := range peers {
		if p.contributes() && s.records[p.ID].GetSteps() >= recordSteps {
			heaviest = max(heaviest, p.Weight)
		}
	}
	return cmp.Or(heaviest, math.Inf(1))
}

// standardAfter gives the next step the usual size, the weight that goes with it, and the spread.
func (w weighing) standardAfter(last *pb.Guard, peers []Peer) (*pb.Guard_Usual, float32) {
	var logNorms, deviations []float64
	var sound, logNorm, logWeight float64
	for seat, found := range w.members {
		if found.hasSize {
			logNorms = append(logNorms, found.logNorm)
		}
		if found.hasSize && found.offence == pb.Offence_OFFENCE_UNSPECIFIED {
			sound, logNorm, logWeight = sound+1, logNorm+found.logNorm, logWeight+math.Log(peers[seat].Weight)
		}
	}
	if sound == 0 {
		return last.GetGradients(), last.GetWeight()
	}
	usualNorm := median(logNorms)
	for seat, found := range w.members {
		if found.hasSize { // from what it would be if all were signal, or all noise
			energy := math.Log(peers[seat].Weight) + 2*found.logNorm - w.logEnergy
			deviations = append(deviations, min(math.Abs(found.logNorm-usualNorm), math.Abs(energy)/2))
		}
	}
	spread := median(deviations)
	switch len(deviations) {
	case 2:
		spread = min(spread, 2*float64(cmp.Or(last.GetGradients().GetSpread(), 1))) / 2 // either may be the wild one
	case 3:
		spread *= 1.5 // the middle one's is 0
	}
	return usualAfter(last.GetGradients(), logNorm/sound, spread, len(deviations)-1), float32(math.Exp(logWeight / sound))
}

// outliersAfter follows the part of the gradients that are large, but not wild.
func (w weighing) outliersAfter(last *pb.Guard) float32 {
	var large, all float64
	for _, found := range w.members {
		if found.hasSize && w.hasStandard && found.offence == pb.Offence_OFFENCE_UNSPECIFIED {
			if all++; found.logSize > math.Log(largeSize) {
				large++
			}
		}
	}
	if all == 0 {
		return last.GetOutliers()
	}
	return toward(last.GetOutliers(), large/all, 1.0/memorySteps)
}

// sizeAlarms is how many in a row suspend a key. Real gradients have spells in which one in ten is wild, and those begin
// without warning, so three will do only where sizes have been all but equal.
func sizeAlarms(last *pb.Guard) float64 {
	const equal, rare, common, usually, most = 0.05, 0.01, 0.03, 5, 10
	usual, outliers := last.GetGradients(), float64(last.GetOutliers())
	if guessed := 1 / float64(usual.GetSamples()); float64(usual.GetSpread())-guessed < equal && outliers < rare {
		return mostAlarms
	}
	return usually + (most-usually)*max(0, min((outliers-rare)/(common-rare), 1))
}
