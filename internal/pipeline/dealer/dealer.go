// Package dealer is the coordinator's side of the pipeline. It wires each peer to a few of the next stage, deals
// microbatches to the first stage in batches, and says when a stage's microbatches are over. Where a microbatch
// goes after the first stage is for the peers to decide.
package dealer

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// A Peer is what the coordinator knows of one peer of a stage.
type Peer struct {
	ID, Life uint64
	Address  string
	Site     int
	// Link is the slower direction of its access link, in bytes a second.
	Link float64
	// A peer that is quiet may be about to stop being present.
	Present, Quiet bool
	// Follows is true if its shift is from a time when it no longer obeyed any earlier dealer.
	Follows bool
	// Excused is true for one that must get no microbatches: it lacks the memory, or its gradient would not count.
	Excused bool
	// Idled is the same by the plan's choice, and the peer is told so.
	Idled bool
	// Spare is true for one that gets microbatches only if nobody else can do them.
	Spare bool
	// Away is true for one whose trainer has long failed to ask for microbatches.
	Away bool
	// Declines is true for one whose trainer no longer has the state on which the step is computed.
	Declines bool
	// Barred is true once the ledger says that its gradient will not count. One that HasHandedIn is never barred.
	Barred, HasHandedIn bool
	// LeadS is how long before its stage it should be done, so as to upload while the others compute.
	LeadS float64
	Shift *pb.Shift
}

// TakesMicrobatches reports whether the peer may have any, if it is there.
func (p Peer) TakesMicrobatches() bool {
	return !p.Excused && !p.Idled && !p.Away && !p.Declines && !p.Barred && !p.Shift.GetIdle()
}

// Config is what a dealer is for: one step under one plan.
type Config struct {
	pipeline.Key
	Pipeline *pb.Pipeline
	Deadline time.Duration
	// Inherited is true if another dealer can have had this step under this plan.
	Inherited bool
	// Previous, if there is one, is the dealer whose wiring is warm.
	Previous *Dealer
	// Matched are the pairs of neighbours that the planner chose.
	Matched [][2]uint64
}

// A Dealer is not safe for concurrent use.
type Dealer struct {
	Config
	// Before is the dealer of the step before, while that is undecided. This one begins when that has dealt all,
	// shares its window, and gives nothing up meanwhile.
	Before *Dealer

	wiring   *wiring
	stageOf  map[uint64]int
	stages   int
	hands    map[uint64]*hand
	rate     float64
	released map[uint64]bool
	staying  float64 // the rate without the released
	backlogs map[uint64]backlog
	debts    debts
	senders  map[int]map[uint64]uint64 // by receiving stage: see pb.Course.Lives
	census   census

	complainedAt map[path]time.Time // see cutOff
	presentAt    map[uint64]time.Time
	needsSpares  bool

	next     uint64 // counts from 0
	unsure   bool   // another dealer may have dealt that
	finished int    // by the peers of the first stage that are present
	moving   int    // under way, at the last tick
	underWay int    // at movedAt
	begunAt  time.Time
	unableAt time.Time // when the step began, or last had a stage in which nobody would take a microbatch
	tickedAt time.Time
	judgedAt time.Time // by isOverdue
	grantedS float64   // how long the step has stood still on the word of one peer
	movedAt  time.Time // the last deal, or when those under way last halved
	// crossedAt is when a microbatch last crossed a boundary, which made it so many crossings.
	crossedAt time.Time
	crossed   uint64
	asked     bool
	begun     bool
	heldUpBy  int // a stage, or -1
	// open counts the first stages, whose microbatches are not over, and announced those that think so.
	open, announced int
}

// New returns a dealer that has dealt nothing.
func New(config Config) *Dealer {
	d := &Dealer{
		Config: config, stageOf: map[uint64]int{}, hands: map[uint64]*hand{}, released: map[uint64]bool{}, backlogs: map[uint64]backlog{},
		debts: debts{map[uint64]int{}, map[[2]uint64]word{}}, open: math.MaxInt, heldUpBy: -1, unsure: config.Inherited,
		senders: map[int]map[uint64]uint64{}, presentAt: map[uint64]time.Time{}, census: census{lives: map[uint64]uint64{}},
	}
	if config.Previous != nil && config.Previous.Plan == config.Plan {
		d.wiring = config.Previous.wiring.clone()
	}
	d.Previous = nil
	return d
}

// HasBegun reports whether a microbatch of the step may exist, so that its plan must not change any more.
func (d *Dealer) HasBegun() bool { return d.begun || d.open == 0 }

// IsRunning reports whether microbatches may be moving.
func (d *Dealer) IsRunning() bool { return d.begun && d.open > 0 }

// Account says how long the step has run, how many microbatches were dealt, and how many of those have not come
// back to a peer of the first stage that is still there.
func (d *Dealer) Account(now time.Time) (took time.Duration, dealt, lost int) {
	return now.Sub(d.begunAt), int(d.next), max(0, int(d.next)-d.finished)
}

// Close ends the step's microbatches in a stage and all later ones. The earlier ones finish what they can.
func (d *Dealer) Close(stage int) { d.open = min(d.open, stage) }

// IsClosed reports whether the step's microbatches are over in a stage.
func (d *Dealer) IsClosed(stage int) bool { return stage >= d.open }

// HasEnded reports whether a trainer has asked for the step's microbatches, and they are over in a stage.
func (d *Dealer) HasEnded(stage int) bool { return d.asked && d.IsClosed(stage) }

// shift returns the peer's account of this step, or nil.
func (d *Dealer) shift(p Peer) *pb.Shift {
	if pipeline.KeyOf(p.Shift) != d.Key {
		return nil
	}
	return p.Shift
}

// Tick takes the state of every stage's peers, and returns those that should be sent their course now.
// The step begins only if it may.
func (d *Dealer) Tick(now time.Time, stages [][]Peer, mayBegin bool) (news []uint64) {
	if d.stages > 0 && d.announced == 0 {
		return nil // every stage knows that it is over
	}
	if now.Sub(d.tickedAt) > time.Second || d.Before != nil {
		d.movedAt, d.unableAt = now, now // the dealer's own pause is nobody's fault, nor is the wait for the step before
		clear(d.presentAt)
	}
	d.tickedAt, mayBegin = now, mayBegin && (d.Before == nil || d.Before.HasDealtAll())
	tellAll := d.stages == 0
	d.excuseSpares(now, stages)
	asked := d.hear(stages)
	d.asked = d.asked || (asked && mayBegin)
	news = append(d.bar(now, stages), d.inherit(stages)...)
	nodes := d.nodes(stages)
	if d.wiring == nil || (!d.begun && d.wiring.isStale(nodes)) {
		d.wiring, tellAll = newWiring(nodes, d.Matched, d.Pipeline.Ring), true
	}
	news = append(news, d.wiring.mend(nodes)...)
	if !d.begun && asked && mayBegin {
		d.begun, d.begunAt, d.movedAt = true, now, now
	}
	if d.IsRunning() {
		d.hearWitnesses(stages)
		news = append(news, d.takeCensus(now, stages)...)
		news = append(news, d.deal(now, stages[0], nodes)...)
		news = append(news, d.release(nodes)...)
		if slices.ContainsFunc(stages, isDeclined) || d.waitsInVain(now, stages) {
			d.Close(0)
		}
	} else if d.open < d.stages {
		d.Close(0)
	}
	news = append(news, d.announce(stages, tellAll)...)
	slices.Sort(news)
	return slices.Compact(news)
}

// hear notes each peer's stage, closes the stages that another dealer has closed, and reports whether any trainer has
// asked for the step.
func (d *Dealer) hear(stages [][]Peer) (asked bool) {
	d.stages = len(stages)
	d.Close(d.stages)
	for stage, peers := range stages {
		for _, p := range peers {
			d.stageOf[p.ID] = stage
			asked = asked || d.shift(p).GetAsked()
			if d.Inherited && d.shift(p).GetClosed() {
				d.Close(stage)
			}
		}
	}
	return asked
}

// announce returns the peers of all stages, or else of those that have closed since the last time.
func (d *Dealer) announce(stages [][]Peer, all bool) (news []uint64) {
	if !all {
		stages = stages[d.open:d.announced]
	}
	d.announced = d.open
	return idsOf(stages)
}

// isDeclined reports whether all of a stage's trainers are too late for the step, so that nothing can come of waiting.
func isDeclined(peers []Peer) bool {
	return slices.ContainsFunc(peers, func(p Peer) bool { return p.Declines }) &&
		!slices.ContainsFunc(peers, func(p Peer) bool { return p.Present && p.TakesMicrobatches() })
}

func (d *Dealer) course() *pb.Course {
	const leastRate = 1e-3
	return &pb.Course{
		Plan: d.Plan, Step: d.Step, Ahead: d.Ahead, Provisional: d.Before != nil,
		Stages: uint32(d.stages), Pipeline: d.Pipeline, Rate: float32(max(d.rate, leastRate)),
	}
}

// Course returns a peer's part in the step, or nil if it has none.
func (d *Dealer) Course(id uint64) *pb.Course {
	stage, seated := d.stageOf[id]
	if !seated {
		return nil
	}
	course := d.course()
	course.Stage, course.Closed = uint32(stage), d.IsClosed(stage)
	course.Before, course.After = d.wiring.neighbours(id)
	course.Idled, course.Released = d.wiring.known[id].Idled, d.released[id]
	course.Excused, course.Lives = d.wiring.known[id].Excused, d.senders[stage]
	course.Leads = d.wiring.known[id].LeadS > 0
	course.Barred, course.Census = d.census.barred, d.census.number
	if h := d.hands[id]; h != nil {
		course.Life, course.Deals, course.Repeats = h.life, slices.Clone(h.deals), slices.Clone(h.repeats)
	}
	return course
}
