// Package placement decides which peers serve which pipeline stage and average in which group. It predicts a
// step's time from compute, links, paths and NAT, and searches for the plan that makes it least.
//
// It is pure: the same swarm, work and seed give the same plan, in whatever order the peers are listed.
package placement

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A Peer is what is known of one volunteer. A rate or speed of 0 is not known yet, and a modest one is assumed.
type Peer struct {
	ID          uint64
	Up, Down    float64 // bytes a second
	Compute     float64 // relative speed
	MemoryBytes float64 // 0: enough
	Hazard      float64 // its chance of dying in one second; 0: the usual
	Reachable   bool    // others can dial it
	Aggregates  bool    // it may own slices, if it is also reachable
	Contributes bool    // it has a trainer
	Keeps       bool    // its disk can keep a stage's results, though it has no trainer
	JustMoved   bool    // or its stage needs its vote: little but a flaw is worth moving it
	Finishing   bool    // its trainer has done its last step, which its stage has yet to keep, so it is of use to no other
	Silent      bool    // it keeps its place for now, but is probably gone
	Missing     bool    // it has been silent for so long that no work is planned for it
	OffWork     bool    // its trainer does nothing, or it has none, so it can own only as another stage's guest
	Paused      bool    // its trainer does nothing for now, but may still have the weights and come back
	Behind      bool    // it lacks more than one result, and cannot work until it has caught up
	Dispensable bool    // it has no state to pass on, or an archive keeps that too
	Trained     *int    // the stage whose weights its trainer has, or had when it left
	Beyond      []int   // for a joiner: the stages in which it cannot sit before the plan begins, as it has been in later steps
	Untried     bool    // its link is only a guess
	Unfilled    bool    // the slower way of its link has never been full, so it may be far faster
	Site        int     // peers of one site are near each other, and may fail together
	Port        int     // peers with the same non-zero Port share one link
	Computer    uint64  // and with the same non-zero Computer, one disk
}

// A Port is one link in front of several peers. Traffic among them does not cross it.
type Port struct {
	Up, Down float64 // bytes a second
}

// A Swarm is the peers and the network between them. Its functions take indexes into Peers, may be nil,
// and are called from several goroutines.
type Swarm struct {
	Peers []Peer
	Ports map[int]Port
	RTT   func(a, b int) time.Duration
	Path  func(from, to int) float64 // the cap on one peer's flow to another, in bytes a second; 0: none
	// Holders has, by ID, the stage whose state a peer has on disk. If it is nil, all that serve or pause hold their own.
	Holders map[uint64]int
	// Steps has the step that each stage has reached. If it is nil, they are all at the same.
	Steps []uint64
	// Needs are by stage, or nil.
	Needs []Need
	// Absent are workers that may be back. Those that still have seats are among Peers too, and do not contribute there.
	Absent []Absentee
	// Nominal says that the peers' rates are those of their lines, and not measured ones.
	Nominal bool
}

// HasLaggard reports whether some stage is far behind another.
func (s Swarm) HasLaggard() bool {
	return len(s.Steps) > 0 && IsFarBehind(slices.Min(s.Steps), slices.Max(s.Steps))
}

// Filter returns the swarm of those peers that keep accepts.
func (s Swarm) Filter(keep func(Peer) bool) Swarm {
	kept := Swarm{Ports: s.Ports, Holders: s.Holders, Steps: s.Steps, Needs: s.Needs, Absent: s.Absent, Nominal: s.Nominal}
	var was []int
	for i, p := range s.Peers {
		if keep(p) {
			kept.Peers, was = append(kept.Peers, p), append(was, i)
		}
	}
	if s.RTT != nil {
		kept.RTT = func(a, b int) time.Duration { return s.RTT(was[a], was[b]) }
	}
	if s.Path != nil {
		kept.Path = func(from, to int) float64 { return s.Path(was[from], was[to]) }
	}
	return kept
}

// Work is what the swarm does in one step.
type Work struct {
	Stages             int
	GroupMin, GroupMax int
	VectorBytes        float64 // the gradient that a stage averages, as float32
	UnsentBytes        float64 // what a gradient has beyond that, with short vectors
	TargetS            float64 // how long a round should take, with precisions to match; 0: no loss
	Noise              float64 // in place of a target: the error that the shortest round may have
	StateBytes         float64 // what a peer must fetch, and hold, to serve a stage
	ActivationBytes    float64 // per microbatch, across one boundary: the mean of the two ways
	Coded              bool    // then more of that goes forth than back
	Microbatches       int     // 0: averaging only
	Ring               bool    // the last stage hands them on to the first
	Overlap            bool    // the microbatches of a step run while the step before is averaged
	Archived           bool    // an archive takes every result
	ComputeS           float64 // one microbatch on one stage, forward and backward, at compute 1
	// NobodyRests says that the workers' disks are all that keeps the states, as a resting peer has no copy.
	NobodyRests bool
	// NeedsThrees says that a stage of two would wait long for the archive, which has yet to fetch the states.
	NeedsThrees bool
	// MovesAreFree says that no step has run yet, so that Replan may change any peer's stage.
	MovesAreFree bool
}

// A Plan lists, for each stage in pipeline order, its linked groups, and for each group its peers.
// A stage without peers has no groups.
type Plan struct {
	Stages [][][]uint64
	// Idled are the peers that rest, in rising order.
	Idled []uint64
}

// Idles reports whether a peer is one of the idled.
func (p Plan) Idles(id uint64) bool {
	_, idled := slices.BinarySearch(p.Idled, id)
	return idled
}

// Equal reports whether two plans are the same, but for the order within their groups.
func (p Plan) Equal(other Plan) bool {
	return slices.Equal(p.Idled, other.Idled) && slices.EqualFunc(p.Stages, other.Stages, func(a, b [][]uint64) bool {
		return slices.EqualFunc(a, b, func(a, b []uint64) bool {
			return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
		})
	})
}

// StageOf returns the stage of every peer in the plan.
func (p Plan) StageOf() map[uint64]int {
	stageOf := map[uint64]int{}
	for stage, groups := range p.Stages {
		for _, id := range slices.Concat(groups...) {
			stageOf[id] = stage
		}
	}
	return stageOf
}

// Without returns a copy of the plan that lacks a peer.
func (p Plan) Without(id uint64) Plan {
	return p.Except(func(other uint64) bool { return other == id })
}

// Except returns a copy of the plan that lacks some peers.
func (p Plan) Except(isOut func(id uint64) bool) Plan {
	rest := Plan{Stages: make([][][]uint64, len(p.Stages)), Idled: slices.DeleteFunc(slices.Clone(p.Idled), isOut)}
	for s, groups := range p.Stages {
		for _, group := range groups {
			if group = slices.DeleteFunc(slices.Clone(group), isOut); len(group) > 0 {
				rest.Stages[s] = append(rest.Stages[s], group)
			}
		}
	}
	return rest
}

// WithoutMoves returns the plan with all whom it moves, or sends to rest, in the stages that they had before.
func (p Plan) WithoutMoves(before Plan) Plan {
	stageOf := p.StageOf()
	for was, groups := range before.Stages {
		for _, id := range slices.Concat(groups...) {
			if is, isPlaced := stageOf[id]; isPlaced && is != was || p.Idles(id) && !before.Idles(id) {
				p = p.With(id, was)
			}
		}
	}
	return p
}

// With returns a copy of the plan in which a peer is in the first group of a stage, and nowhere else.
func (p Plan) With(id uint64, stage int) Plan {
	with := p.Without(id)
	if len(with.Stages[stage]) == 0 {
		with.Stages[stage] = [][]uint64{nil}
	}
	with.Stages[stage][0] = append(with.Stages[stage][0], id)
	return with
}

// Moved lists the peers that are in both plans, but in different stages.
func (p Plan) Moved(previous Plan) []uint64 {
	var moved []uint64
	was := previous.StageOf()
	for id, stage := range p.StageOf() {
		if before, ok := was[id]; ok && before != stage {
			moved = append(moved, id)
		}
	}
	slices.Sort(moved)
	return moved
}

// Serves reports whether the peer can hold a stage and compute for it. One that cannot is still put in a
// group, where it may aggregate, but it gets no microbatches.
func (p Peer) Serves(work Work) bool {
	return p.Contributes && (p.MemoryBytes == 0 || p.MemoryBytes >= work.StageBytes())
}

func (p Peer) mayOwn() bool { return p.Aggregates && p.Reachable }

func (w Work) openSteps() int { return 1 + count(w.Overlap) }

func (w Work) isLossy() bool { return w.TargetS > 0 || w.Noise > 0 }

// StageBytes is the least memory that serving a stage takes. With overlap, each open step has a copy of the weights.
// Short vectors leave a residual, which is kept beside the one before until the receipt.
func (w Work) StageBytes() float64 {
	return w.StateBytes + (w.VectorBytes+w.UnsentBytes)*float64(1+2*count(w.Overlap)) + 2*w.UnsentBytes
}

func (w Work) validate() error {
	switch {
	case w.Stages < 1:
		return fmt.Errorf("cannot plan %d stages: ask for at least 1", w.Stages)
	case w.GroupMin < 1 || w.GroupMax < w.GroupMin:
		return fmt.Errorf("cannot form groups of %d to %d peers: give a least size of 1 or more, and a greatest that is no less",
			w.GroupMin, w.GroupMax)
	case !(w.VectorBytes > 0):
		return errors.New("the vector is empty: give its size")
	case w.Microbatches > 0 && !(w.ComputeS > 0 || w.ActivationBytes > 0 && w.Stages > 1):
		return errors.New("microbatches cost nothing: give their compute time or their activations' size")
	}
	return nil
}

func (w Work) fits(plan Plan) error {
	if len(plan.Stages) != w.Stages {
		return fmt.Errorf("the plan has %d stages and the work has %d: make a fresh plan", len(plan.Stages), w.Stages)
	}
	return nil
}

// Feasible returns the reason why no plan could give this swarm a working step, or nil.
// Place and Replan still do their best for such a swarm, since more peers may be on their way.
func Feasible(swarm Swarm, work Work) error {
	if err := work.validate(); err != nil {
		return err
	}
	var trainers, servers, owners int
	for _, p := range swarm.Peers {
		trainers += count(p.Contributes)
		servers += count(p.Serves(work))
		owners += count(p.mayOwn())
	}
	switch {
	case trainers < work.Stages:
		return fmt.Errorf("each of %d stages needs a peer that contributes, and the swarm has %d: "+
			"add peers with a weight above 0, or use fewer stages", work.Stages, trainers)
	case servers < work.Stages:
		return fmt.Errorf("each of %d stages needs a contributor with %.0f MB of memory, and the swarm has %d: "+
			"add larger peers, or make the stages smaller", work.Stages, work.StageBytes()/1e6, servers)
	case owners == 0:
		return errors.New("no peer can aggregate: add a reachable one that does not declare zero throughput")
	}
	return nil
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
