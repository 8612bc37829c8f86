package guard

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// Three alarms in a row suspend a key, and so do more with few steps between.
	mostAlarms, fading = 3, 0.7
	// A key stays a suspect while it has so much of an alarm left, and for so many steps if it keeps away.
	faded, remembered = 0.1, 64
	// A stage keeps so many suspensions. The oldest lapse, so revoke whom you will not reinstate.
	mostSuspensions = 256
	// A heavy member's size may be as little as this of the most that is usual for its weight.
	leastSize = 1.0 / 3
)

// An Outcome is what a step's receipt has to say.
type Outcome struct {
	// Digest is nil if the step aborts.
	Digest []byte
	// Lifted reports whether a suspension no longer holds, or need not.
	Lifted func(*pb.Suspension) bool
	// Moved has the keys whose records another stage has adopted.
	Moved map[uint64]bool
	// Revoked keys are no suspects any more.
	Revoked map[uint64]bool
	// Elsewhere has the other stages' guards after their last steps.
	Elsewhere []*pb.Guard
	// Edition is the number of the step's. Another may have other data, and so another loss.
	Edition uint64
	// Misweighed has the seats that are blamed for the stages' unequal weights, each with the other keys that may be the cause.
	Misweighed map[int][]uint64
}

// A Measure is what a receipt shows of a member.
type Measure struct {
	Size      float32
	Agreement *float32
}

// Close returns the guard for the step's receipt, and each seat's measure. It changes nothing, as a verdict may be withdrawn.
func (s *Step) Close(peers []Peer, outcome Outcome) (*pb.Guard, []Measure) {
	w, agreed := s.weigh(peers), agreements(peers)
	next, measures := &pb.Guard{}, make([]Measure, len(peers))
	next.Gradients, next.Weight = w.standardAfter(s.last, s.founders(peers))
	next.Outliers, next.PerMicrobatch = w.outliersAfter(s.last), cmp.Or(float32(w.perMicrobatch), s.last.GetPerMicrobatch())
	next.PeakLogNorm = w.peakAfter(s.last)
	offences, causes := s.offences(peers, w, outcome, next)
	records := make([]*pb.Guard_Record, len(peers))
	for seat, p := range peers {
		found, record := w.members[seat], proto.CloneOf(cmp.Or(s.records[p.ID], &pb.Guard_Record{Id: p.ID}))
		records[seat], measures[seat].Agreement = record, agreed[seat]
		if found.hasSize && w.hasStandard {
			measures[seat].Size = float32(min(math.Exp(found.logSize), math.MaxFloat32))
		}
		switch {
		case offences[seat] != pb.Offence_OFFENCE_UNSPECIFIED:
			s.alarm(record, offences[seat])
			record.Alarms++
			charge(record, causes[seat])
			agreed[seat] = nil // or a reversal would become usual
		case !p.contributes() || outcome.Digest == nil:
		case found.oddity == pb.Offence_OFFENCE_ZEROS:
			s.noteOddity(record, found.oddity)
		case !w.isUnwitnessed && !s.isUncleared(next, p):
			s.noteOddity(record, found.oddity)
			noteSound(record, p.Weight, found)
		}
	}
	s.noteEvidence(peers, records, agreed)
	noteSway(peers, records, w)
	s.noteHarm(next, peers, records, outcome)
	next.Suspensions = slices.DeleteFunc(slices.Clone(s.last.GetSuspensions()), outcome.Lifted)
	for seat, record := range records {
		s.settle(next, peers[seat], record)
	}
	next.Suspensions = next.Suspensions[max(0, len(next.Suspensions)-mostSuspensions):]
	next.Records = append(next.Records, s.absentSuspects(peers, outcome)...)
	return next, measures
}

// offences are by seat, as are the other keys that may have caused them.
// It notes in the next guard what the stage now passes on as a rule.
func (s *Step) offences(peers []Peer, w weighing, outcome Outcome, next *pb.Guard) (offences []pb.Offence, causes [][]uint64) {
	offences, causes = make([]pb.Offence, len(peers)), make([][]uint64, len(peers))
	counting := len(slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return !p.contributes() }))
	for seat, found := range w.members {
		offences[seat], causes[seat] = found.alarm(), peers[seat].Sources.both()
	}
	for seat, offence := range s.leftOut {
		if len(s.leftOut) <= counting { // or it is the model that has blown up
			offences[seat] = offence
		}
	}
	var forward, backward []wildSender
	next.Forward, forward = s.screen(peers, s.last.GetForward(), false)
	next.Backward, backward = s.screen(peers, s.last.GetBackward(), true)
	for _, wild := range slices.Concat(backward, forward) { // the latter have fewer causes
		offences[wild.seat], causes[wild.seat] = pb.Offence_OFFENCE_ACTIVATIONS, wild.causes
		takeComplaint(next.Forward, peers[wild.seat].ID) // or one spike that goes both ways could raise two alarms
		takeComplaint(next.Backward, peers[wild.seat].ID)
	}
	for seat, others := range outcome.Misweighed {
		offences[seat], causes[seat] = pb.Offence_OFFENCE_WEIGHT, others
	}
	for _, a := range s.accused {
		if a.isAnswerable && outcome.Digest != nil && vector.Digest(outcome.Digest) != a.digest {
			offences[a.seat], causes[a.seat] = pb.Offence_OFFENCE_MEANS, a.causes
		}
	}
	return offences, causes
}

func (s *Step) alarm(record *pb.Guard_Record, offence pb.Offence) {
	record.Offence, record.AlarmStep, record.SinceStep = offence, s.number, cmp.Or(record.SinceStep, s.number)
}

func noteSound(record *pb.Guard_Record, weight float64, found finding) {
	record.Steps = min(record.Steps+1, memorySteps)
	part, logWeight := 1/float64(record.Steps), math.Log(weight)
	record.Weight = float32(math.Exp(float64(toward(float32(math.Log(cmp.Or(float64(record.Weight), weight))), logWeight, part))))
	record.Surplus = toward(record.Surplus, found.surplus, 1.0/memorySteps)
	if found.mayBeNew && record.OddSteps == tellingOddSteps { // it has turned to other data, so its past sizes say nothing
		part = 1
	}
	followed := math.Log(wildFactor)
	if record.Alarms > 0 { // or a slip would become usual by its smaller steps
		followed = math.Log(largeSize)
	}
	if found.hasSize && found.logLeap <= followed {
		record.LogSize = toward(record.LogSize, max(math.Log(leastSize), found.logSize), part)
		record.LogNorm = new(toward(*cmp.Or(record.LogNorm, new(float32(found.logNorm))), found.logNorm, part))
	}
	record.Alarms *= fading
	if record.Alarms < faded {
		record.Alarms = 0
	}
}

// settle puts a key's record in the next guard, or else its suspension. One that is let back in is a newcomer.
func (s *Step) settle(next *pb.Guard, p Peer, record *pb.Guard_Record) {
	if record.Alarms == 0 {
		record.Offence, record.AlarmStep, record.SinceStep = pb.Offence_OFFENCE_UNSPECIFIED, 0, 0
		record.Charges, record.Causes = 0, nil
	}
	record.SeatedStep = 0
	if IsSuspect(record) {
		record.SeatedStep = s.number
	}
	switch {
	case slices.ContainsFunc(next.Suspensions, func(other *pb.Suspension) bool { return other.Id == p.ID }):
	case s.hasTooManyAlarms(record) && MainCause(record) == 0:
		next.Suspensions = append(next.Suspensions, &pb.Suspension{Id: p.ID, Name: p.Name, Step: s.number, Offence: record.Offence, SinceStep: record.SinceStep})
	case record.Steps > 0 || record.AlarmStep > 0 || record.OddSteps > 0 || record.Measured > 0 || record.Sway > 0:
		next.Records = append(next.Records, record)
	}
}

func (s *Step) hasTooManyAlarms(record *pb.Guard_Record) bool {
	if record.GetOffence() == pb.Offence_OFFENCE_SIZE {
		return float64(record.Alarms) >= sizeAlarms(s.last)
	}
	return record.GetAlarms() >= mostAlarms
}
