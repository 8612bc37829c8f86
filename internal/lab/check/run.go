package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

// A run is a history, sorted by what the checks ask of it.
type run struct {
	*scenario.Scenario
	inputs history.Inputs
	peers  map[string]scenario.Peer
	nameOf map[string]string // by ID
	// firstStartS is when each process was first started.
	firstStartS map[string]float64
	exits       []history.Event
	faults      []*fault
	faultsOn    map[string][]*fault // by the name of a process that they hit
	handIns     []history.Event
	accepted    map[naming]bool
	worked      map[uint64][]history.Event // by step
	diverged    map[turn]bool
	// repairs says that the product is a pipeline that takes contributions, as those after release 0.2.0 do.
	repairs bool
	// toldStage is that of the receipt with which a hand-in was answered.
	toldStage map[turn]int
	// rounds are in order of step, then stage.
	rounds []*round
	// plans are in order of version, each as the first coordinator that had it told it.
	plans      []*plan
	stepStartS map[uint64]float64
	sentBytes  map[uint64]map[string]uint64 // by step and host
	// byKind has the events that only the scores read.
	byKind     map[history.Kind][]history.Event
	ejected    []Ejection
	terms      []term
	loads      []history.Event
	usages     []history.Event
	competed   []history.Event
	lineStartS map[string]float64
	traces     map[string]trace
	// ledgers names the coordinators whose ledger was read.
	ledgers    map[string]bool
	endS       float64
	violations []Violation
}

// A naming is a vector, by its seed, and what its peer called it.
type naming struct {
	seed   uint64
	handIn string
}

// A turn is one peer, by its ID, in one step.
type turn struct {
	id   string
	step uint64
}

// A round is one step of one stage.
type round struct {
	*run
	step  uint64
	stage int
	// startS is the first hand-in, or the one that makes a stage's contributions whole, and decidedS the first reply that had a receipt.
	startS, decidedS float64
	timed            bool    // some hand-in was not early
	wholeS           float64 // never, if the product takes no contributions or these were never whole
	// receipt is the first that anyone saw, and sightings are all events that show one.
	receipt   *trainer.Receipt
	sightings []history.Event
	parts     map[string]*part // by the peer's name
	// eligible is in order of name.
	eligible []*part
	// counted is in the receipt's order, and resultHash is that of its true average.
	counted    []contribution
	resultHash string
	precision  *Precision
	violations []Violation
}

// A part is what one peer's trainer did in a round.
type part struct {
	scenario.Peer
	handIns, replies []history.Event
	// member is true if the receipt counts the peer.
	member bool
	// heldS is when the trainer first had a result.
	heldS float64
}

func newRun(s *scenario.Scenario, events []history.Event) (*run, error) {
	r := &run{
		Scenario: s, inputs: history.InputsOf(s), peers: map[string]scenario.Peer{}, nameOf: map[string]string{},
		firstStartS: map[string]float64{}, faultsOn: map[string][]*fault{}, ledgers: map[string]bool{},
		stepStartS: map[uint64]float64{}, sentBytes: map[uint64]map[string]uint64{}, toldStage: map[turn]int{},
		worked: map[uint64][]history.Event{}, byKind: map[history.Kind][]history.Event{},
		lineStartS: map[string]float64{}, traces: map[string]trace{}, accepted: map[naming]bool{}, diverged: map[turn]bool{},
	}
	for _, p := range s.Peers() {
		r.peers[p.Name] = p
	}
	for i := range s.Work.Rounds * s.Work.Stages {
		r.rounds = append(r.rounds, &round{
			run: r, step: uint64(1 + i/s.Work.Stages), stage: i % s.Work.Stages,
			startS: never, decidedS: never, wholeS: never, parts: map[string]*part{},
		})
	}
	// The plans come last in a history, but they say to which round a hand-in belongs.
	for _, add := range []func(history.Event) error{r.addToRun, r.addToRound} {
		for _, e := range events {
			if err := add(e); err != nil {
				return nil, fmt.Errorf("the history's %s event at %.6f does not fit the scenario: %w", e.Kind, e.AtS, err)
			}
		}
	}
	for _, f := range r.faults {
		r.takeSides(f)
	}
	return r, r.replayLines()
}

func (r *run) addToRun(e history.Event) error {
	r.endS = e.AtS
	if e.ID != "" {
		r.nameOf[e.ID] = e.Name
	}
	if e.Diverged {
		r.diverged[turn{e.ID, e.Step}] = true
	}
	r.repairs = r.repairs || e.Serial > 0 || e.Receipt != nil && slices.ContainsFunc(e.Receipt.Members, hasContributions)
	switch e.Kind {
	case history.Started:
		r.addStart(e)
	case history.Reply:
		if e.Op == trainer.OpAverage && e.Receipt != nil {
			r.toldStage[turn{e.ID, e.Step}] = e.Receipt.Stage
		}
	case history.Accepted:
		r.accepted[naming{e.Seed, e.HandIn}] = true
	case history.Worked:
		e.Passes = cmp.Or(e.Passes, &history.Passes{})
		r.worked[e.Step] = append(r.worked[e.Step], e)
	case history.Exited:
		r.exits = append(r.exits, e)
	case history.RoundStarted:
		r.stepStartS[e.Step] = cmp.Or(r.stepStartS[e.Step], e.AtS)
	case history.FaultFired:
		return r.addFault(e)
	case history.FaultEnded:
		r.endFault(e)
	case history.Leader:
		r.addTerm(e.Name, e.AtS)
	case history.Sent:
		if r.sentBytes[e.Step] == nil {
			r.sentBytes[e.Step] = map[string]uint64{}
		}
		r.sentBytes[e.Step][e.Name] += e.Bytes
		fallthrough
	case history.Archived, history.LedgerCheckpoint:
		r.byKind[e.Kind] = append(r.byKind[e.Kind], e)
	case history.LineStarted:
		r.lineStartS[e.Name] = e.AtS
	case history.Competed:
		r.competed = append(r.competed, e)
	case history.Load:
		r.loads = append(r.loads, e)
	case history.Used:
		if e.Usage != nil && e.Usage.ElapsedS > 0 {
			r.usages = append(r.usages, e)
		}
	case history.LedgerPlan:
		r.ledgers[e.Name] = true
		return r.addPlan(e)
	case history.LedgerReceipt:
		r.ledgers[e.Name] = true
	default:
	}
	return nil
}

func (r *run) addStart(e history.Event) {
	if _, again := r.firstStartS[e.Name]; !again {
		r.firstStartS[e.Name] = e.AtS
	}
	_, known := r.peers[e.Name]
	if entry, ok := r.Entry(e.Entry); ok && !known {
		replacement := entry.Peer(0)
		replacement.Name, replacement.JoinsAtRound = e.Name, math.MaxInt
		r.peers[e.Name] = replacement
	}
	for _, f := range r.faultsOn[e.Name] {
		if f.Stops() && len(f.hit) == 1 {
			f.toS = min(f.toS, e.AtS)
		}
	}
}

func (r *run) addToRound(e history.Event) error {
	if e.Receipt != nil {
		r.addSighting(e)
	}
	if e.Kind != history.HandIn && e.Kind != history.Reply {
		return nil
	}
	if _, known := r.peers[e.Name]; !known {
		return fmt.Errorf("no peer is named %q", e.Name)
	}
	stage := r.stageOf(e)
	round := r.round(e.Step, stage)
	if round == nil {
		return fmt.Errorf("there is no round %d in stage %d", e.Step, stage)
	}
	p := round.part(e.Name)
	if e.Kind == history.HandIn {
		r.handIns = append(r.handIns, e)
		p.handIns = append(p.handIns, e)
		round.noteHandIn(e)
		return nil
	}
	p.replies = append(p.replies, e)
	if e.ResultHash != "" {
		p.heldS = min(p.heldS, e.AtS)
	}
	return nil
}

// noteHandIn starts the round at the last planned hand-in. That is the first that is not early, if there is one.
func (r *round) noteHandIn(e history.Event) {
	if !r.timed {
		r.startS, r.timed = e.AtS, !e.Early
	} else if !e.Early {
		r.startS = min(r.startS, e.AtS)
	}
}

// stageOf says where a hand-in or a reply belongs. A trainer only knows the stage of its peer's last
// status, which is wrong for a peer that has just been placed or moved.
func (r *run) stageOf(e history.Event) int {
	if e.Op == trainer.OpResult && e.Receipt != nil {
		return e.Receipt.Stage
	}
	if seat, placed := r.seatIn(e.Step, e.ID); placed {
		return seat.stage
	}
	if stage, told := r.toldStage[turn{e.ID, e.Step}]; told {
		return stage
	}
	return e.Stage
}

func (r *run) addSighting(e history.Event) {
	round := r.round(e.Receipt.Step, e.Receipt.Stage)
	if round == nil {
		r.violate(WrongReply, "%s has a receipt for step %d of stage %d, which nobody ran", e.Name, e.Receipt.Step, e.Receipt.Stage)
		return
	}
	round.sightings = append(round.sightings, e)
	if e.Kind == history.Reply {
		round.decidedS = min(round.decidedS, e.AtS)
	}
	if round.receipt != nil || e.Receipt.Excerpt {
		return
	}
	round.receipt = e.Receipt
	for _, m := range e.Receipt.Members {
		// A peer may end before its trainer has learnt its ID.
		r.nameOf[m.ID] = cmp.Or(r.nameOf[m.ID], m.Name)
		if _, known := r.peers[m.Name]; known && round.committed() {
			round.part(m.Name).member = true
		}
	}
	for _, d := range e.Receipt.Dropped {
		r.nameOf[d.ID] = cmp.Or(r.nameOf[d.ID], d.Name)
	}
}

func (r *run) round(step uint64, stage int) *round {
	if step < 1 || step > uint64(r.Work.Rounds) || stage < 0 || stage >= r.Work.Stages {
		return nil
	}
	return r.roundsOf(step)[stage]
}

func (r *run) roundsOf(step uint64) []*round {
	return r.rounds[int(step-1)*r.Work.Stages:][:r.Work.Stages]
}

func (r *round) part(name string) *part {
	if r.parts[name] == nil {
		r.parts[name] = &part{Peer: r.peers[name], heldS: never}
	}
	return r.parts[name]
}

func (r *round) sortedParts() []*part {
	return slices.SortedFunc(maps.Values(r.parts), func(a, b *part) int { return cmp.Compare(a.Name, b.Name) })
}

// tookPart is false for a peer that at most asked for the result.
func (p *part) tookPart() bool { return p.member || len(p.handIns) > 0 }

func (r *round) committed() bool { return r.receipt != nil && r.receipt.Aborted == "" }
