package guard

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A gradient of the wrong sign has an honest size, and any one step's agreement is mostly noise. So it takes many steps to tell.
//
// An honest member with data of its own may also pull against the rest for a while, as they pull back. That ends once it counts for
// less, and a wrong sign does not. So doubt only cuts a member's weight, and the doubt must last for a suspension.

const (
	// A member's steadiness is its mean agreement over the root of that figure's mean square: from -1 to 1. Doubt begins below
	// the first of these and ends above the second. It begins only where the stage's middle member is above the third.
	doubtFrom, doubtUntil, steadyStage = -0.4, -0.3, 0.25
	// A mean agreement that is nearer to 0 is chance, however steady.
	leastAgreement = 0.01
	// An honest member with quite other data has been in doubt for 30.
	doubtedSteps = 48
	// So much evidence names a suspect. It only names: data of its own can give an honest member as much.
	tellingEvidence = 12
)

// An agreement is the middle of the owners' words on a member. Its own counts only if there is no other: a slip in its
// script does not make its peer lie.
type agreement struct {
	cosine *float32
	// isBorneOut is true if two owners have spoken, or if the member itself finds that the results are not its way.
	isBorneOut bool
}

func agreements(peers []Peer) []agreement {
	words, own := make([][]float64, len(peers)), make([]*float32, len(peers))
	for owner, p := range peers {
		for _, part := range partsOf(p, len(peers)) {
			switch cosine := max(-1, min(part.GetAgreement(), 1)); {
			case part.Agreement == nil:
			case int(part.Seat) == owner:
				own[owner] = &cosine
			default:
				words[part.Seat] = append(words[part.Seat], float64(cosine))
			}
		}
	}
	agreed := make([]agreement, len(peers))
	for seat, p := range peers {
		switch {
		case !p.contributes():
		case len(words[seat]) == 0:
			agreed[seat] = agreement{own[seat], true}
		default:
			objects := slices.ContainsFunc(p.Measures.GetSlices(), func(slice *pb.Measures_Slice) bool { return slice.Reach < leastReach })
			agreed[seat] = agreement{new(float32(median(words[seat]))), len(words[seat]) >= 2 || objects}
		}
	}
	return agreed
}

func noteAgreement(record *pb.Guard_Record, agreement float64) {
	record.Measured = min(record.Measured+1, memorySteps)
	part := 1 / float64(record.Measured)
	record.Agreement, record.AgreementSquared = toward(record.Agreement, agreement, part), toward(record.AgreementSquared, agreement*agreement, part)
}

func steadiness(record *pb.Guard_Record) float64 {
	if math.Abs(float64(record.Agreement)) < leastAgreement {
		return 0
	}
	return float64(record.Agreement) / math.Sqrt(float64(record.AgreementSquared))
}

// noteEvidence is Page's CUSUM test, of whether a member's agreement is the opposite of its stage's. A running mean must first
// forget the steps before the turn, and a pipeline's member is not measured in all.
func (s *Step) noteEvidence(records []*pb.Guard_Record, agreed []agreement) {
	const mostSteady, mostDeviations = 0.7, 3 // or one step could be enough
	var all []float64
	for _, record := range records {
		if record.Measured > 0 {
			all = append(all, steadiness(record))
		}
	}
	usual := max(0, min(median(all), mostSteady))
	for seat, record := range records {
		if len(all) < 3 || agreed[seat].cosine == nil || record.AgreementSquared == 0 {
			continue
		}
		own := max(-mostDeviations, min(float64(*agreed[seat].cosine)/math.Sqrt(float64(record.AgreementSquared)), mostDeviations))
		evidence := float64(record.Evidence) - 2*own*usual/(1-usual*usual)
		record.Evidence, record.EvidenceStep = float32(min(evidence, 1.5*tellingEvidence)), cmp.Or(record.EvidenceStep, s.number)
		if evidence <= 0 {
			record.Evidence, record.EvidenceStep = 0, 0
		}
	}
}

// doubt goes on with the records of the members that the step has measured. While a later stage of a pipeline is in doubt, what
// comes back from it may be the cause, so every member has the time to recover after that.
func doubt(records []*pb.Guard_Record, agreed []agreement, isLaterInDoubt bool) {
	var all []float64
	for seat, record := range records {
		if agreed[seat].cosine != nil {
			noteAgreement(record, float64(*agreed[seat].cosine))
			all = append(all, steadiness(record))
		}
	}
	isSteady := len(all) >= 3 && median(all) > steadyStage
	for seat, record := range records {
		switch own := steadiness(record); {
		case agreed[seat].cosine == nil:
		case record.Doubted == 0 && own < doubtFrom && isSteady && record.Measured == memorySteps:
			record.Doubted = 1
		case record.Doubted == 0 || own > doubtUntil:
			record.Doubted = 0
		case isLaterInDoubt:
			record.Doubted = min(record.Doubted+1, doubtedSteps-memorySteps)
		case isSteady && agreed[seat].isBorneOut:
			record.Doubted++
		}
	}
}

// IsInDoubt reports whether any of a stage's members is. The guard may be nil.
func IsInDoubt(g *pb.Guard) bool {
	return slices.ContainsFunc(g.GetRecords(), func(record *pb.Guard_Record) bool { return record.Doubted > 0 })
}
