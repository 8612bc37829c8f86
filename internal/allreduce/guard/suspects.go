package guard

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// A name is given on evidence, and taken back only on as much to the contrary. So it lasts while the conduct does.

// So many odd steps in a row name a suspect. One keeps the name that alarms have given.
const tellingOddSteps = 3

// noteOddity takes what is odd about a step in which a member has counted, if anything.
func (s *Step) noteOddity(record *pb.Guard_Record, oddity pb.Offence) {
	switch {
	case oddity != pb.Offence_OFFENCE_UNSPECIFIED:
		record.OddSteps, record.OddSinceStep = min(record.OddSteps+1, memorySteps), cmp.Or(record.OddSinceStep, s.number)
		if record.OddSteps >= tellingOddSteps || IsAlarming(record) {
			record.Oddity = oddity
		}
	case record.Oddity != pb.Offence_OFFENCE_UNSPECIFIED && record.OddSteps > 1:
		record.OddSteps--
	default:
		record.OddSteps, record.OddSinceStep, record.Oddity = 0, 0, pb.Offence_OFFENCE_UNSPECIFIED
	}
}

// oddity is what a step shows of a member that raises no alarm.
func (s *Step) oddity(found finding, w weighing, record *pb.Guard_Record, hasOddWeight bool) pb.Offence {
	usual := s.last.GetGradients()
	switch {
	case found.hasSize && found.logSize+(w.logEnergy-w.lowerLogEnergy)/2 > oddLogSize(record, tolerance(usual)):
		return pb.Offence_OFFENCE_SIZE
	case hasOddWeight, float64(record.GetSurplus()) > max(math.Ln2/2, 2*float64(usual.GetSpread())): // nearer to a doubled weight than to a true one
		return pb.Offence_OFFENCE_WEIGHT
	}
	return pb.Offence_OFFENCE_UNSPECIFIED
}

// findZeros needs no standard: one gradient that is not zeros shows that the stage has something to learn.
func (w weighing) findZeros(peers []Peer) {
	if !slices.ContainsFunc(w.members, func(found finding) bool { return found.hasSize }) {
		return
	}
	for seat, p := range peers {
		if found := &w.members[seat]; p.contributes() && !found.hasSize {
			found.oddity = cmp.Or(found.oddity, pb.Offence_OFFENCE_ZEROS)
		}
	}
}

// findSurpluses holds heavy members against those of the middle weight, as more samples must leave less noise.
// A pipeline needs none of this: its stages' totals show a false weight exactly.
func (w weighing) findSurpluses(peers []Peer) {
	const heavy, most = 1.5, 2 * math.Ln2
	energy := func(seat int) float64 { return math.Log(peers[seat].Weight) + 2*w.members[seat].logNorm }
	var seats []int
	var weights, energies voice.Words
	for seat, p := range peers {
		if w.members[seat].hasSize && !p.IsPipelined {
			seats = append(seats, seat)
			weights.Add(p.Person, p.Weight)
		}
	}
	middle := weights.Lower()
	for _, seat := range seats {
		if heft := peers[seat].Weight / middle; heft <= heavy && heft >= 1/heavy {
			energies.Add(peers[seat].Person, energy(seat))
		}
	}
	usual := (energies.Lower() + energies.Upper()) / 2
	for _, seat := range seats {
		if heft := peers[seat].Weight / middle; heft > heavy {
			w.members[seat].surplus = max(-most, min(energy(seat)-usual-math.Log(1+w.agreement*(heft-1)), most))
		}
	}
}

// oddLogSize is the stage's limit only for the first odd step. That limit widens if the conduct upsets the model.
func oddLogSize(record *pb.Guard_Record, tolerated float64) float64 {
	switch {
	case record.GetOddity() == pb.Offence_OFFENCE_SIZE:
		return math.Log(largeSize)
	case record.GetOddSteps() > 0:
		return math.Log(wildFactor)
	}
	return tolerated
}

// absentSuspects keep their records, or a key could be rid of its alarms or its name by leaving for a moment.
func (s *Step) absentSuspects(peers []Peer, outcome Outcome) (records []*pb.Guard_Record) {
	for _, record := range s.last.GetRecords() {
		isHere := func(p Peer) bool { return p.ID == record.Id }
		seen := max(record.AlarmStep, record.SeatedStep)
		isRecent := seen > 0 && seen+remembered > s.number
		if isRecent && !outcome.Moved[record.Id] && !outcome.Revoked[record.Id] && !slices.ContainsFunc(peers, isHere) {
			records = append(records, record)
		}
	}
	return records
}

// Describe says what is held against a key, and what its owner can do about it.
func Describe(offence pb.Offence) string {
	switch offence {
	case pb.Offence_OFFENCE_SIZE:
		return "its gradients are far larger than the others': check its loss, its loss scaling and its hardware"
	case pb.Offence_OFFENCE_WEIGHT:
		return "it claims a weight that its work does not bear out: count samples or tokens as the other trainers do"
	case pb.Offence_OFFENCE_DIRECTION:
		return "its gradients keep pointing against the others': check the sign of its loss, and its data and labels"
	case pb.Offence_OFFENCE_MEANS:
		return "the averages of its slices are not what other peers compute from the same parts: check its memory and its version"
	case pb.Offence_OFFENCE_ACTIVATIONS:
		return "what it passes to other stages is far larger than what the others do: check its model, its loss and its hardware"
	case pb.Offence_OFFENCE_ZEROS:
		return "its gradients are all zeros, and the others' are not: check that it goes back from its loss before each step"
	default:
		return "its conduct is unlike the others'"
	}
}

// Explain is what a suspended peer is told, and what a receipt says of it.
func Explain(s *pb.Suspension) string {
	return fmt.Sprintf("it is suspended since step %d, as %s. The organiser can let it back in with `swarmweave reinstate`", s.Step, Describe(s.Offence))
}

// IsSuspect reports whether there is more against a key than an honest one often has, which is one alarm.
func IsSuspect(record *pb.Guard_Record) bool {
	offence, _ := Suspicion(record)
	return offence != pb.Offence_OFFENCE_UNSPECIFIED
}

// IsAlarming reports whether a suspect is on its way to a suspension. Any other is for the organiser to judge.
func IsAlarming(record *pb.Guard_Record) bool { return record.Alarms > 1 }

// Suspicion says what a key is suspected of, if anything, and the first step that it may have harmed.
func Suspicion(record *pb.Guard_Record) (offence pb.Offence, sinceStep uint64) {
	switch {
	case IsAlarming(record):
		return record.Offence, record.SinceStep
	case record.Opposes || record.Evidence >= tellingEvidence:
		return pb.Offence_OFFENCE_DIRECTION, record.EvidenceStep
	case record.Oddity != pb.Offence_OFFENCE_UNSPECIFIED:
		return record.Oddity, record.OddSinceStep
	}
	return pb.Offence_OFFENCE_UNSPECIFIED, 0
}
