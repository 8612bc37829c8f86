// Package guard keeps one bad volunteer from spoiling a training run's model. It is pure.
//
// A gradient counts whole or not at all, so that an honest run makes the steps of one process. Within a step, one that is large for
// its stage raises an alarm, and a wild one is also left out. A result that its members do not bear out is made again by other owners.
// Across steps, alarms add up, and a key with too many is suspended. What honest work can look like only names a suspect,
// and the run pauses if the loss keeps rising beside one, or beside a member that is too heavy for the rest to check.
//
// Every comparison is with the middle of the stage, so no person moves the standard alone. All that must outlive a step
// is in its receipt. Journals 117, 118, 151, 152, 335 and 560 have the trials behind the figures.
package guard

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A smaller norm counts as zero. A gradient of zeros may come with tiny marks, as the PyTorch wrappers' do.
const leastNorm = 1.0 / (1 << 40)

// A Peer is one that has a part in the step, be it only as an owner. Measures name peers by their place in the list.
type Peer struct {
	ID, Person uint64
	Name       string
	IsMember   bool
	Group      int
	// Weight, Norm, the Loss if it has one, and the number of Microbatches in its gradient are its own word.
	Weight, Norm float64
	Loss         *float32
	Microbatches int
	// Measures and Norms are what it has reported in the open attempt, or nil.
	Measures *pb.Measures
	Norms    *pb.Norms
	// IsPipelined says that it is dealt microbatches, and brings no data of its own.
	IsPipelined bool
	// Sightings are what its neighbours in a pipeline say of it.
	Sightings []Sighting
	// Sources is what MainSources gives.
	Sources Sources
	// IsIdle says that it has had no microbatch, by its own word.
	IsIdle bool
}

func (p Peer) contributes() bool { return p.IsMember && p.Weight > 0 }

// A Step is the case of one stage's open step.
type Step struct {
	number  uint64
	last    *pb.Guard
	records map[uint64]*pb.Guard_Record

	leftOut   map[int]pb.Offence // by seat
	norms     map[int]float64    // by seat, where owners have refuted its own word
	isHearsay bool               // some of those are the word of an owner that nobody could check
	apart     map[uint64]uint64  // see ApartFrom

	accused  []accusation
	pending  map[vector.Digest][]accusation // for each result that has been in doubt: the owners that have yet to be replaced
	hadMoved bool                           // of the last result that was reviewed
}

// An accusation is of an owner, whose slices others then compute again.
type accusation struct {
	seat   int
	digest vector.Digest // of the result that it had a part in
	// It is answerable unless any member may be the cause. If it is grave, the step aborts rather than go without the second computation.
	isAnswerable, isGrave bool
	causes                []uint64
}

// Of is what a stage goes on with after a receipt, which may be nil. The model that a rollback returns to has other sizes and losses.
// Aborts in a row may mean that honest activations are refused, and only a commit could correct their usual size.
func Of(receipt *pb.Receipt) *pb.Guard {
	g := receipt.GetGuard()
	if g != nil && (receipt.Rollback() != nil || (receipt.Aborts() > 1 && receipt.Microbatches > 0)) {
		g = pb.ShallowCopy(g)
		g.Forward, g.Backward, g.Weight = nil, nil, 0
		if receipt.Rollback() != nil {
			g.Trend = nil
		}
	}
	return g
}

// New takes what Of gives.
func New(number uint64, last *pb.Guard) *Step {
	s := &Step{
		number: number, last: last, records: map[uint64]*pb.Guard_Record{}, leftOut: map[int]pb.Offence{},
		norms: map[int]float64{}, apart: map[uint64]uint64{}, pending: map[vector.Digest][]accusation{},
	}
	for _, record := range last.GetRecords() {
		s.records[record.Id] = record
	}
	s.keepApart()
	return s
}

// Adopt takes another stage's record of a key that now has a seat in this one. What is held against it comes along. Its usual
// weight and size do not, so it is a newcomer in those.
func (s *Step) Adopt(record *pb.Guard_Record) {
	if (record.AlarmStep > 0 || IsSuspect(record)) && s.records[record.Id] == nil {
		record = pb.ShallowCopy(record)
		record.Steps, record.Weight, record.LogSize, record.LogNorm, record.Loss, record.Sway = 0, 0, 0, nil, nil, 0
		s.records[record.Id] = record
	}
}

// Wild lists the members that are to be left out. Ask once all members have handed in.
func (s *Step) Wild(peers []Peer) (wild []admission.Rejection) {
	for seat, found := range s.weigh(peers).members {
		if found.isWild {
			why := fmt.Sprintf("its gradient is wild, at %.3g times its stage's usual size: check its loss scaling, its data and its hardware", math.Exp(found.logSize))
			if found.offence == pb.Offence_OFFENCE_WEIGHT {
				why = "its weight is wild, as " + Describe(found.offence)
			}
			wild = append(wild, admission.Rejection{Seat: seat, Why: why, Offence: found.alarm()})
		}
	}
	return wild
}

// LeaveOut notes that a member's hand-in does not count, be it wild or absurd. Its offence, if it names one, is an alarm.
func (s *Step) LeaveOut(r admission.Rejection) { s.leftOut[r.Seat] = r.Offence }

// median is for figures that are no votes. Of those that are, the standard is the upper median, so that in a tie nobody is too large.
func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

const (
	// A vector raises an alarm at so many times the usual size, or so many spreads from it if that is more. Where honest sizes are
	// far apart, as when most samples are already learnt, none does.
	wildFactor, wildSpreads = 5, 7
	// Running means go over about so many steps.
	memorySteps = 16
)

// tolerance is the logarithm of the factor from which a vector raises an alarm. Before any has been seen, it is that of about 1,000.
func tolerance(usual *pb.Guard_Usual) float64 {
	if usual == nil {
		return wildSpreads
	}
	return max(math.Log(wildFactor), wildSpreads*float64(usual.Spread))
}

// usualAfter takes a step's size, and the spread of so many vectors around it.
func usualAfter(last *pb.Guard_Usual, logSize, spread float64, samples int) *pb.Guard_Usual {
	last = cmp.Or(last, &pb.Guard_Usual{Spread: 1, Samples: 1})
	if samples == 0 {
		return &pb.Guard_Usual{LogSize: float32(logSize), Spread: last.Spread, Samples: last.Samples}
	}
	all := min(int(last.Samples)+samples, memorySteps*samples)
	return &pb.Guard_Usual{LogSize: float32(logSize), Spread: toward(last.Spread, spread, float64(samples)/float64(all)), Samples: uint32(all)}
}

func toward(mean float32, value, part float64) float32 {
	return float32(float64(mean) + part*(value-float64(mean)))
}
