package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/door"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// Lies is the archive's story, with one more key that saves false states under the true sketch, and lies in what it
// reports of them. In even seeds it trains as the others do. In odd ones it has a seat, and never hands in.
const Lies Story = "lies"

// A lie is one kind of false claim in a standing.
type lie struct {
	name string
	tell func(f *forger, s *pb.Standing)
}

const (
	otherSketch = "its saves have another sketch"
	everyFile   = "it holds every file that it has heard of"
)

var lies = []lie{
	{"it has saved the others' very bytes", (*forger).echoSaves},
	{"its saves are larger", ofEachSave(func(s *pb.Save) { s.Snapshot.SizeBytes += 4 })},
	{otherSketch, ofEachSave(func(s *pb.Save) { s.Sketch = falseSketch })},
	{"its saves have no sketch", ofEachSave(func(s *pb.Save) { s.Sketch = nil })},
	{"its saves are of another history", ofEachSave(func(s *pb.Save) { s.Snapshot.History++ })},
	{"an older release has borne its saves out", ofEachSave(func(s *pb.Save) { s.Inherited = true })},
	{"it has each save twice", func(_ *forger, s *pb.Standing) { s.Saves = slices.Concat(s.Saves, s.Saves) }},
	{everyFile, (*forger).claimFiles},
	{"whatever it is to compare agrees", verdictOf(true)},
	{"nothing that it is to compare agrees", verdictOf(false)},
	{"it has no verdict yet", func(_ *forger, s *pb.Standing) { s.Verdict, s.FetchedBytes = nil, s.AgeMs }},
	{"its trainer has the last step", (*forger).claimLastStep},
	{"its disk leads to the last step", (*forger).claimSpan},
	{"it is stuck", func(_ *forger, s *pb.Standing) { s.Stuck = true }},
	{"it lacks a result", func(_ *forger, s *pb.Standing) { s.Lacking = true }},
	{"it computes", func(_ *forger, s *pb.Standing) { s.Computes = true }},
	{"it is finishing", func(_ *forger, s *pb.Standing) { s.Finishing = s.AgeMs/2000%2 == 0 }},
	{"it cannot replay", func(_ *forger, s *pb.Standing) { s.CannotReplay = true }},
	{"its disk is full", func(_ *forger, s *pb.Standing) { s.Full = s.AgeMs/3000%2 == 0 }},
	{"it has audited the last checkpoint, and objects", (*forger).object},
}

var falseSketch = model{weights: 0xf0f0 << spareBits}.sketch()

func ofEachSave(change func(*pb.Save)) func(*forger, *pb.Standing) {
	return func(_ *forger, s *pb.Standing) {
		for _, save := range s.Saves {
			change(save)
		}
	}
}

// verdictOf answers at once, without a fetch or a replay.
func verdictOf(agrees bool) func(*forger, *pb.Standing) {
	return func(f *forger, s *pb.Standing) {
		a := f.peer.advice.GetAppointment()
		compared := a.GetCheck().GetSnapshot()
		if i := slices.IndexFunc(s.Saves, func(save *pb.Save) bool { return save.Snapshot.Step == a.GetStep() }); a.GetTwice() && i >= 0 {
			compared = s.Saves[i].Snapshot
		}
		if compared != nil {
			s.Verdict = &pb.Verdict{Attempt: a.Attempt, Compared: proto.CloneOf(compared), Agrees: agrees}
		}
	}
}

// A forger is the machine that lies about states.
type forger struct {
	*machine
	trains bool
	// falsifies means that its files are false, garbles that so are the chunks of states that it serves, and
	// missketches that its hand-ins have a false sketch in every other step.
	falsifies, garbles, missketches bool
	lies                            []lie
	hasVotedFalsely                 bool // in its standing, as a follower would
	forgedFor                       [mostStages]uint64
}

// drawForger returns a seed's, without a machine, and the dice for what it does.
func drawForger(seed uint64) (*forger, dice) {
	own := dice{rand.New(rand.NewPCG(seed, 29))}
	f := &forger{trains: seed%2 == 0, falsifies: own.chance(0.8), garbles: own.chance(0.2), missketches: own.chance(0.15)}
	share := pick(own, 0.1, 0.2, 0.4)
	for _, l := range lies {
		if own.chance(share) {
			f.lies = append(f.lies, l)
		}
	}
	return f, own
}

// claims is false of a nil forger.
func (f *forger) claims(name string) bool {
	return f != nil && slices.ContainsFunc(f.lies, func(l lie) bool { return l.name == name })
}

// brewLies adds the forger, on the best link of all. The organiser may revoke it, and does if it has one honest replica beside it.
func (w *world) brewLies(seed uint64) {
	f, own := drawForger(seed)
	m := w.newMachine()
	f.machine = m
	w.forger, m.name, m.open, m.declared, m.struck = f, "forger", true, nil, true
	for _, other := range w.machines {
		m.up.rate, m.down.rate = max(m.up.rate, other.up.rate), max(m.down.rate, other.down.rate)
	}
	w.say("FAULT", "the forger trains: %v, falsifies: %v, garbles: %v, missketches: %v", f.trains, f.falsifies, f.garbles, f.missketches)
	for _, l := range f.lies {
		w.say("FAULT", "the forger will claim that %s", l.name)
	}
	if w.liar == nil {
		w.liar = f
	}
	if !f.trains {
		m.habits.hungUntil = never
		f.forge()
	}
	w.after(own.upTo(pick(own, bootWithin, w.calmAt/2)), m.boot)
	if own.chance(0.3) {
		f.pry()
	}
	if own.chance(0.25) {
		w.after(own.upTo(w.calmAt), f.expel)
	}
	w.after(w.calmAt+recoverWithin/3, f.expelIfInTheWay)
}

// expelIfInTheWay spares a forger that has two honest replicas beside it in every stage. The run must then be well by itself.
func (f *forger) expelIfInTheWay() {
	w := f.w
	for stage := range w.settings.Stages {
		if len(w.crew(stage)) < 2 && !w.judge.satisfied {
			f.expel()
			return
		}
	}
	w.after(w.deadline(), f.expelIfInTheWay)
}

func (f *forger) expel() {
	w := f.w
	for _, id := range slices.Sorted(maps.Keys(w.byID)) {
		if w.byID[id] == f.machine && !slices.Contains(w.revoked, id) {
			w.revoke(id)
		}
	}
}

// forge makes up its stage's state as soon as a step is decided, and so before any trainer has saved it.
func (f *forger) forge() {
	w := f.w
	if p := f.peer; p != nil && p.restored && p.advice != nil {
		if stage := p.advice.Goal.Stage; w.ledger.lastStep(stage) > f.forgedFor[stage] {
			f.forgedFor[stage] = w.ledger.lastStep(stage)
			p.trainer.save(p.trainer.held.Saving(f.forgedFor[stage]), w.judge.modelAfter(stage, f.forgedFor[stage]))
		}
	}
	if !f.gone {
		w.after(reportBusy/2, f.forge)
	}
}

// pry asks now and then for the newest state that another has saved.
func (f *forger) pry() {
	w := f.w
	if saves := w.judge.computations; f.peer != nil && len(saves) > 0 && saves[len(saves)-1].by != f.id {
		var first vector.Set
		first.Add(0)
		last, payload := saves[len(saves)-1], first.Append(nil)
		name := vector.Digest(last.file.snapshot.Digest).Short()
		f.peer.transmit(last.by, wire.Frame{Kind: wire.Want, Step: last.at.Step, Name: name, Payload: payload, Checksum: vector.Checksum(payload)})
	}
	if !f.gone {
		w.after(time.Second, f.pry)
	}
}

// dump is a state as a peer writes it. First weights are anybody's to choose, so none are forged.
func (p *peer) dump(m model) []byte {
	if p.isForger() && p.w.forger.falsifies && m.at.Step > 0 {
		m.flaw = forgedFlaw
	}
	return m.dump(p.w.stateBytes)
}

func (m *machine) isForger() bool { return m.w.forger != nil && m.w.forger.machine == m }

func (m *machine) showsFalseSketches() bool {
	return m.isForger() && (m.w.forger.missketches || m.w.forger.hasVotedFalsely)
}

// frame spoils the chunks of states, under a checksum that fits.
func (f *forger) frame(from *peer, frame wire.Frame) wire.Frame {
	isIt := func(held *file) bool {
		return held.snapshot != nil && held.step == frame.Step && vector.Digest(held.snapshot.Digest).Short() == frame.Name
	}
	if from.machine == f.machine && f.garbles && frame.Kind == wire.Kept && len(frame.Payload) > 0 && slices.ContainsFunc(f.files, isIt) {
		frame.Payload[0]++
		frame.Checksum = vector.Checksum(frame.Payload)
	}
	return frame
}

// report returns what a coordinator would let through.
func (f *forger) report(from *peer, honest *pb.Report) *pb.Report {
	if from.machine != f.machine || honest.Standing == nil || f.peer == nil {
		return honest
	}
	told := proto.CloneOf(honest)
	for _, l := range f.lies {
		l.tell(f, told.Standing)
	}
	if f.missketches && told.HandIn.GetSketch() != nil && told.Step%2 == 0 {
		told.HandIn.Sketch = falseSketch
	}
	return throughTheDoor(told)
}

func throughTheDoor(sent *pb.Report) *pb.Report {
	heard := &pb.Report{}
	encoded, err := proto.Marshal(sent)
	if err != nil {
		panic(err)
	}
	rebuilt, err := door.Rebuild(heard, encoded)
	if err == nil {
		err = rebuilt.Decode(heard)
	}
	if err != nil {
		panic(err)
	}
	return heard
}

// echoSaves names what an honest replica has saved of each step, and cannot serve it.
func (f *forger) echoSaves(s *pb.Standing) {
	for _, save := range s.Saves {
		for _, c := range slices.Backward(f.w.judge.computations) {
			if c.by != f.id && c.at.Stage == save.Snapshot.Stage && c.at.Step == save.Snapshot.Step {
				save.Snapshot.Digest = c.file.snapshot.Digest
				break
			}
		}
	}
}

func (f *forger) claimFiles(s *pb.Standing) {
	advice := f.peer.advice
	sources := []*pb.Source{advice.GetTake(), advice.GetAppointment().GetCheck()}
	for _, n := range advice.GetCheckpoints() {
		sources = append(sources, n.Source)
	}
	for _, source := range sources {
		if source != nil {
			s.Saved = append(s.Saved, proto.CloneOf(source.Snapshot))
		}
	}
}

func (f *forger) claimLastStep(s *pb.Standing) {
	if goal := f.peer.advice.GetGoal(); !proto.Equal(s.Trainer, goal) {
		s.Trainer, s.Sketch = proto.CloneOf(goal), nil // its sketch is of another step
	}
}

func (f *forger) claimSpan(s *pb.Standing) {
	goal := f.peer.advice.GetGoal()
	s.Spans = append(s.Spans, &pb.Span{Stage: goal.GetStage(), FromStep: newestStep(f.w.judge.settled(goal.GetStage())), ToStep: goal.GetStep()})
}

func (f *forger) object(s *pb.Standing) {
	for _, n := range f.peer.advice.GetCheckpoints() {
		s.Objection, s.Sketch = &pb.Verdict{Compared: proto.CloneOf(n.Source.Snapshot), Detail: "it says so"}, falseSketch
		f.hasVotedFalsely = true
	}
}
