package guard

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// The mean gradient of w samples has a squared norm of about S + N/w, of signal and noise. So a lighter member's may be larger
// than the stage's by the root of their weights, and a heavier one's is no larger. Weight times squared norm, its energy,
// is the same for all where noise prevails: more energy than that is a sign of a weight that no samples are behind.

const (
	// A weight needs bearing out at so many times the member's own usual one, or the stage's.
	farWeight = 20
	// So it does at this many times what its neighbours' count of its microbatches is worth.
	farFromSeen = 4
	// An energy of up to so many times the stage's bears any weight out.
	borneEnergy = 4
	// A gradient of this many times the usual size is large.
	largeSize = 2
	// Size alone leaves a gradient out so many times beyond where it raises an alarm.
	farBeyond = 5
	// More than this is left of an alarm for a step or two.
	freshAlarm = 0.5
	// Two losses are alike if they differ by less than this part of their sum: one is under 1.5 times the other.
	nearLoss = 0.2
)

// A weighing is what a step's weights and norms show.
type weighing struct {
	members []finding // by seat
	// The standard is the medians of the weights and of the energies' logarithms. There is none without three voices.
	weight, logEnergy float64
	hasStandard       bool
	// The lower median of those. It differs much if half of the stage is far larger than the rest.
	lowerLogEnergy float64
	// One of a pipeline's members has had all the microbatches. Such a step makes nothing usual, and clears nobody.
	isUnwitnessed bool
	// The logarithm of the largest norm that has been usual. Data that the model has yet to learn gives gradients like those.
	peak float64
	// What a microbatch usually weighs, or 0, and how well a member usually agrees.
	perMicrobatch, agreement float64
}

type finding struct {
	offence     pb.Offence
	oddity      pb.Offence // which is no alarm, as other data would look the same
	isWild      bool       // it is to be left out
	isRefuted   bool       // its owners have seen a far larger norm than it said
	isHearsay   bool       // that is one owner's word, which is good for no alarm
	wasAlarming bool       // it has alarms from earlier steps, so it does not widen the limits
	hasSize     bool       // its vector is not zeros
	mayBeNew    bool       // its data, to the model
	logNorm     float64    // by the owners' word, if that is more
	logSize     float64    // over the most that is usual for its weight
	likeLogSize float64
	surplus     float64 // the logarithm of its energy, over the most that its weight explains
	logLeap     float64 // over its own usual size, or its own usual norm if that is less
}

func (f finding) alarm() pb.Offence {
	if f.isHearsay {
		return pb.Offence_OFFENCE_UNSPECIFIED
	}
	return f.offence
}

// founders lets each key speak for itself while nothing is usual yet, if two persons have all. No step before would break their
// tie, and the larger size would become the usual one.
func (s *Step) founders(peers []Peer) []Peer {
	if s.last.GetWeight() > 0 {
		return peers
	}
	var persons []uint64
	keys := slices.Clone(peers)
	for seat, p := range peers {
		if keys[seat].Person = 0; p.contributes() {
			persons = append(persons, p.Person)
		}
	}
	if voice.Count(persons...) != 2 {
		return peers
	}
	return keys
}

func (s *Step) weigh(peers []Peer) weighing {
	peers = s.founders(peers)
	w := weighing{members: make([]finding, len(peers))}
	var weights, energies voice.Words
	for seat, p := range peers {
		found := &w.members[seat]
		norm := max(p.Norm, s.norms[seat])
		found.wasAlarming = s.records[p.ID].GetAlarms() > 0
		found.isRefuted, found.isHearsay = norm > p.Norm, s.isHearsay && norm > p.Norm
		if p.contributes() && norm > leastNorm {
			found.hasSize, found.logNorm = true, math.Log(norm)
			weights.Add(p.Person, p.Weight)
			energies.Add(p.Person, math.Log(p.Weight)+2*found.logNorm)
		}
	}
	// The step before breaks a tie. It cannot tell a lone gradient's slip from a true spike, so it speaks only against a suspect's.
	hasIdle := slices.ContainsFunc(peers, func(p Peer) bool { return p.IsMember && p.IsPipelined && (p.Weight == 0 || p.Norm <= leastNorm) })
	isSuspect := func(p Peer) bool { return p.contributes() && s.records[p.ID].GetAlarms() > 1 }
	for weights.Voices() < 3 && s.last.GetWeight() > 0 && (weights.Voices() == 2 || (hasIdle && slices.ContainsFunc(peers, isSuspect))) {
		weight := float64(s.last.Weight)
		weights.BreakTie(weight)
		energies.BreakTie(math.Log(weight) + 2*float64(s.last.Gradients.GetLogSize()))
	}
	w.weight, w.logEnergy, w.hasStandard = weights.Upper(), energies.Upper(), weights.Voices() >= 3
	w.lowerLogEnergy = energies.Lower()
	w.peak = w.logNorm()
	if s.last != nil && s.last.PeakLogNorm != nil {
		w.peak = float64(*s.last.PeakLogNorm)
	}
	w.isUnwitnessed = hasIdle && !w.hasStandard
	w.size(peers)
	w.perMicrobatch, w.agreement = s.weightPerMicrobatch(peers), s.usualAgreement(peers)
	w.findSurpluses(peers)
	shares := sharesOf(peers)
	for seat, agreement := range agreements(peers) {
		if p, found := peers[seat], &w.members[seat]; p.contributes() && w.hasStandard {
			found.mayBeNew = !p.IsPipelined && !found.isRefuted && !hasLikeLoss(p, peers, shares)
			s.judge(found, w, p)
			if record := s.records[p.ID]; found.offence != pb.Offence_OFFENCE_UNSPECIFIED {
				// A key that may have been framed is not suspended for its alarms, but its gradients are no better for that.
				found.isWild = found.isWild || s.hasTooManyAlarms(record) || (found.offence == pb.Offence_OFFENCE_SIZE && isReversed(record, agreement))
			}
		}
	}
	w.findZeros(peers)
	return w
}

func (w weighing) logNorm() float64 { return (w.logEnergy - math.Log(w.weight)) / 2 }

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

// judge holds one member against the standard. However heavy it is, a gradient of an ordinary size is never wild.
func (s *Step) judge(found *finding, w weighing, p Peer) {
	record, tolerated := s.records[p.ID], tolerance(s.last.GetGradients())
	energy := math.Inf(-1)
	if found.hasSize {
		energy = math.Log(p.Weight) + 2*found.logNorm - w.logEnergy
	}
	excess := found.logSize - w.ownLogSize(*found, p, record)
	found.logLeap = excess
	if record.GetSteps() > 0 && record.LogNorm != nil && found.logSize <= w.mostLogSize()+tolerated {
		found.logLeap = min(excess, found.logNorm-float64(*record.LogNorm)) // it is no fault that the others' have shrunk
	}
	if found.hasSize && excess > tolerated && found.logLeap > math.Log(largeSize) {
		found.offence = pb.Offence_OFFENCE_SIZE
		found.isWild = found.isRefuted || (found.logSize > tolerated && energy/2 > tolerated+math.Log(farBeyond))
		return
	}
	// Signal adds energy with every sample. Its part of a usual gradient's squares is at most the usual agreement.
	borne, leeway := borneEnergy+2*w.agreement*p.Weight/w.weight, 2*(tolerated-math.Log(wildFactor))
	isBorne := energy <= math.Log(borne)+leeway
	most, isOdd := farWeight*float64(record.GetWeight()), p.Weight > farWeight*w.weight && (!isBorne || energy/2 < -tolerated)
	if w.perMicrobatch > 0 {
		most = farFromSeen * w.perMicrobatch * (microbatchesSeen(p) + 1) // one may be on its way
		isOdd, isBorne = p.Weight > most, energy <= math.Log(borneEnergy)+leeway
	}
	if !isBorne && most > 0 && p.Weight > most {
		found.offence = pb.Offence_OFFENCE_WEIGHT
	}
	found.oddity = s.oddity(*found, w, record, isOdd)
}

// sharesOf has, by seat, the part of a voice that each contributor has.
func sharesOf(peers []Peer) []int64 {
	persons := make([]uint64, len(peers))
	for seat, p := range peers {
		if p.contributes() {
			persons[seat] = p.Person
		}
	}
	return voice.Shares(persons)
}

// hasLikeLoss reports whether most of the others have about the same loss as a member. Nothing else tells noise or a wrong scale
// from a turn to other data, which has the same sizes and agreements (journal 460).
func hasLikeLoss(p Peer, peers []Peer, shares []int64) bool {
	var lead int64
	for seat, other := range peers {
		switch {
		case other.ID == p.ID || !other.contributes():
		case p.Loss != nil && other.Loss != nil && math.Abs(float64(*p.Loss-*other.Loss)) < nearLoss*math.Abs(float64(*p.Loss+*other.Loss)):
			lead += shares[seat]
		default:
			lead -= shares[seat]
		}
	}
	return lead > 0
}

// ownLogSize is what a member is held against, as far as its weight can make that small: its own usual size, unless its data may be new
// to the model. A pipeline's peers share theirs, so there a newcomer is held against its like. So is one that brings alarms along.
func (w weighing) ownLogSize(found finding, p Peer, record *pb.Guard_Record) float64 {
	own := w.mostLogSize()
	if record.GetSteps() == 0 && (p.IsPipelined || record.GetAlarms() > 0) {
		own = min(found.likeLogSize, 0)
	} else if record.GetSteps() > 0 && !found.mayBeNew {
		own = min(own, float64(record.LogSize))
	}
	return max(own, math.Log(max(leastSize, min(math.Sqrt(w.weight/p.Weight), 1))))
}

// mostLogSize bounds a member's own usual size.
func (w weighing) mostLogSize() float64 { return math.Log(farBeyond) + max(0, w.peak-w.logNorm()) }

// peakAfter rises slowly, or one spike of the loss would blunt the rules for good.
func (w weighing) peakAfter(last *pb.Guard) *float32 {
	if w.weight == 0 {
		return cmp.Or(last, &pb.Guard{}).PeakLogNorm
	}
	return new(toward(float32(w.peak), max(w.peak, w.logNorm()), 1.0/memorySteps))
}

// usualAgreement is from 0 to 1, and is 1 until some member has been measured.
func (s *Step) usualAgreement(peers []Peer) float64 {
	var agreements voice.Words
	for _, p := range peers {
		if record := s.records[p.ID]; p.contributes() && record.GetMeasured() > 0 {
			agreements.Add(p.Person, float64(record.Agreement))
		}
	}
	if agreements.Voices() == 0 {
		return 1
	}
	return max(0, agreements.Upper())
}

// standardAfter gives the next step the usual size, the weight that goes with it, and the spread.
func (w weighing) standardAfter(last *pb.Guard, peers []Peer) (*pb.Guard_Usual, float32) {
	var logNorms, deviations voice.Words
	var sound, logNorm, logWeight float64
	for seat, found := range w.members {
		if found.hasSize && !found.wasAlarming {
			logNorms.Add(peers[seat].Person, found.logNorm)
		}
		if found.hasSize && found.offence == pb.Offence_OFFENCE_UNSPECIFIED {
			sound, logNorm, logWeight = sound+1, logNorm+found.logNorm, logWeight+math.Log(peers[seat].Weight)
		}
	}
	if sound == 0 || (w.isUnwitnessed && last.GetWeight() > 0) {
		return last.GetGradients(), last.GetWeight()
	}
	usualNorm := logNorms.Upper()
	for seat, found := range w.members {
		if found.hasSize && !found.wasAlarming { // from what it would be if all were signal, or all noise
			energy := math.Log(peers[seat].Weight) + 2*found.logNorm - w.logEnergy
			deviations.Add(peers[seat].Person, min(math.Abs(found.logNorm-usualNorm), math.Abs(energy)/2))
		}
	}
	spread := deviations.Upper()
	switch deviations.Voices() {
	case 2:
		spread = min(spread, 2*float64(cmp.Or(last.GetGradients().GetSpread(), 1))) / 2 // either may be the wild one
	case 3:
		spread *= 1.5 // the middle one's is 0
	}
	return usualAfter(last.GetGradients(), logNorm/sound, spread, max(0, deviations.Voices()-1)), float32(math.Exp(logWeight / sound))
}

// outliersAfter follows the part of the gradients that are large, but raise no alarm.
func (w weighing) outliersAfter(last *pb.Guard) float32 {
	var large, all float64
	for _, found := range w.members {
		if found.hasSize && w.hasStandard && !found.wasAlarming && found.offence == pb.Offence_OFFENCE_UNSPECIFIED {
			all++
			if found.logSize > math.Log(largeSize) {
				large++
			}
		}
	}
	if all == 0 {
		return last.GetOutliers()
	}
	return toward(last.GetOutliers(), large/all, 1.0/memorySteps)
}

// sizeAlarms is how many in a row suspend a key. Real gradients have spells in which one in ten raises one, and those begin
// without warning, so three will do only where sizes have been all but equal.
func sizeAlarms(last *pb.Guard) float64 {
	const equal, rare, common, usually, most = 0.05, 0.01, 0.03, 5, 10
	usual, outliers := last.GetGradients(), float64(last.GetOutliers())
	if guessed := 1 / float64(usual.GetSamples()); float64(usual.GetSpread())-guessed < equal && outliers < rare {
		return mostAlarms
	}
	return usually + (most-usually)*max(0, min((outliers-rare)/(common-rare), 1))
}
