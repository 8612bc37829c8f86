package guard

import (
	"cmp"
	"math"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// A gradient of the wrong sign has an honest size, and any one step's agreement is mostly noise. So it takes many steps to tell.
//
// An honest member with data of its own can pull against the rest just so, and for good. So direction only names a suspect (journal 335).

const (
	// A mean agreement that is nearer to 0 is chance, however steady.
	leastAgreement = 0.01
	// One that is lower than minus this opposes the rest. Less will do, if its member's has never been much.
	opposed = 0.05
	// So much evidence names a suspect.
	tellingEvidence = 12
)

// agreements has the middle of the owners' words on each member, or nil. Its own counts only if there is no other: a slip in its
// script does not make its peer lie.
func agreements(peers []Peer) []*float32 {
	words, own := make([]voice.Words, len(peers)), make([]*float32, len(peers))
	for owner, p := range peers {
		for _, part := range partsOf(p, len(peers)) {
			switch cosine := max(-1, min(part.GetAgreement(), 1)); {
			case part.Agreement == nil:
			case int(part.Seat) == owner:
				own[owner] = &cosine
			default:
				words[part.Seat].Add(p.Person, float64(cosine))
			}
		}
	}
	agreed := make([]*float32, len(peers))
	for seat, p := range peers {
		switch {
		case !p.contributes():
		case words[seat].Voices() == 0:
			agreed[seat] = own[seat]
		default:
			agreed[seat] = new(float32(words[seat].Upper()))
		}
	}
	return agreed
}

// isReversed tells a large gradient from an honest spike. It opposes the rest by far more than chance has made its member's.
// Straight after an alarm, half of that will do.
func isReversed(record *pb.Guard_Record, agreement *float32) bool {
	deviations, measured := 4.0, uint32(memorySteps/2)
	if record.GetAlarms() > freshAlarm {
		deviations, measured = deviations/2, measured/2
	}
	if agreement == nil || record.GetMeasured() < measured || -*agreement < min(opposed, max(2*leastAgreement, record.Agreement/2)) {
		return false
	}
	spread := math.Sqrt(float64(max(0, record.AgreementSquared-record.Agreement*record.Agreement)))
	return float64(record.Agreement-*agreement) > deviations*spread
}

func noteAgreement(record *pb.Guard_Record, agreement float64) {
	record.Measured = min(record.Measured+1, memorySteps)
	part := 1 / float64(record.Measured)
	record.Agreement, record.AgreementSquared = toward(record.Agreement, agreement, part), toward(record.AgreementSquared, agreement*agreement, part)
}

// steadiness is a member's mean agreement over the root of that figure's mean square: from -1 to 1.
func steadiness(record *pb.Guard_Record) float64 {
	if math.Abs(float64(record.Agreement)) < leastAgreement {
		return 0
	}
	return float64(record.Agreement) / math.Sqrt(float64(record.AgreementSquared))
}

// noteEvidence is Page's CUSUM test, of whether a member's agreement is below zero, which that of members with the same data never is.
// It is held against the stage's. That shows little in a small stage, as the one member's gradient spoils all the others' agreements,
// so the member's own steadiness says how far below zero to look. A running mean alone would first have to forget the steps before the turn.
func (s *Step) noteEvidence(peers []Peer, records []*pb.Guard_Record, agreed []*float32) {
	const mostSteady, mostDeviations = 0.7, 3 // or one step could be enough
	var all voice.Words
	before := make([]float64, len(records))
	for seat, record := range records {
		before[seat] = steadiness(record)
		if agreed[seat] != nil {
			noteAgreement(record, float64(*agreed[seat]))
		}
		if record.Measured > 0 || peers[seat].contributes() {
			all.Add(peers[seat].Person, steadiness(record))
		}
	}
	right, voices := max(0, min(all.Upper(), mostSteady)), all.Voices()
	for seat, record := range records {
		if voices < 3 || agreed[seat] == nil || record.AgreementSquared == 0 {
			continue
		}
		wrong := -max(right, min(-before[seat], mostSteady))
		own := max(-mostDeviations, min(float64(*agreed[seat])/math.Sqrt(float64(record.AgreementSquared)), mostDeviations))
		evidence := float64(record.Evidence) + (wrong-right)*(own-(wrong+right)/2)/(1-right*right)
		record.Evidence, record.EvidenceStep = float32(min(evidence, 1.5*tellingEvidence)), cmp.Or(record.EvidenceStep, s.number)
		if evidence <= 0 {
			record.Evidence, record.EvidenceStep = 0, 0
		}
		record.Opposes = evidence >= tellingEvidence || (record.Opposes && evidence > 0)
	}
}
