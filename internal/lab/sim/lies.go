package sim

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// Lies is the archive's story, with one more key that saves false weights under the true sketch, and lies in what it
// reports of them. In even seeds it trains as the others do. In odd ones it has a seat, and never hands in.
const Lies Story = "lies"

// A forger's weights are the true ones with these bits flipped.
const forgedBits = 0xf0f0 << 8

// A lie is one kind of false claim in a standing.
type lie struct {
	name string
	tell func(f *forger, s *pb.Standing)
}

var lies = []lie{
	{"two replicas agreed on its states", ofEachState(func(s *pb.Snapshot) { s.Sketch, s.Agreed, s.Close, s.Contradicted = nil, true, true, false })},
	{"two keys have held its states", ofEachState(func(s *pb.Snapshot) { s.Twice, s.GivenBy = true, 1 })},
	{"it computed its states from one that was vouched for", ofEachState(func(s *pb.Snapshot) { s.Traced, s.Copied = true, false })},
	{"it has each state three times", func(_ *forger, s *pb.Standing) { s.Saved = slices.Concat(s.Saved, s.Saved, s.Saved) }},
	{"it has the others' states", (*forger).claimOthersStates},
	{"its trainer has the last step", (*forger).claimLastStep},
	{"it is stuck", func(_ *forger, s *pb.Standing) { s.Stuck = true }},
}

func ofEachState(change func(*pb.Snapshot)) func(*forger, *pb.Standing) {
	return func(_ *forger, s *pb.Standing) {
		for _, saved := range s.Saved {
			change(saved)
		}
	}
}

// A forger is the machine that lies about states.
type forger struct {
	*machine
	trains    bool
	lies      []lie
	forged    map[string]bool // by their bytes
	forgedFor [mostStages]uint64
	// avoidable has the fetches of a forgery that began while two honest keys offered one true state.
	avoidable map[*file]bool
}

// brewLies adds the forger, on the best link of all. The organiser revokes it sooner or later.
func (w *world) brewLies(seed uint64) {
	own, m := dice{rand.New(rand.NewPCG(seed, 29))}, w.newMachine()
	f := &forger{machine: m, trains: seed%2 == 0, forged: map[string]bool{}, avoidable: map[*file]bool{}}
	w.forger, m.name, m.open, m.declared = f, "forger", true, nil
	for _, other := range w.machines {
		m.up.rate, m.down.rate = max(m.up.rate, other.up.rate), max(m.down.rate, other.down.rate)
	}
	for _, l := range lies {
		if own.chance(0.4) {
			w.say("FAULT", "the forger will claim that %s", l.name)
			f.lies = append(f.lies, l)
		}
	}
	if w.liar == nil {
		w.liar = f
	}
	if !f.trains {
		m.habits.hungUntil = never
		f.forge()
	}
	w.after(own.upTo(pick(own, bootWithin, w.calmAt/2)), m.boot)
	w.after(pick(own, own.upTo(w.calmAt), w.calmAt+recoverWithin/3, w.calmAt+recoverWithin/3), func() {
		for _, id := range slices.Sorted(maps.Keys(w.byID)) {
			if w.byID[id] == m && !slices.Contains(w.revoked, id) {
				w.revoke(id)
			}
		}
	})
}

// forge makes up every stage's state as soon as a step is decided, and so before any trainer has saved it.
func (f *forger) forge() {
	w := f.w
	for stage := range w.ledger.receipts {
		if p, step := f.peer, w.ledger.openStep(stage)-1; p != nil && p.restored && step > f.forgedFor[stage] {
			f.forgedFor[stage] = step
			p.save(w.judge.modelAfter(uint32(stage), step))
		}
	}
	if !f.gone {
		w.after(reportBusy/2, f.forge)
	}
}

// dump is a state as a peer writes it. First weights are anybody's to choose, so none are forged.
func (p *peer) dump(m model) []byte {
	f := p.w.forger
	if !p.isForger() || m.at.Step == 0 {
		return m.dump(p.w.stateBytes)
	}
	m.weights ^= forgedBits
	data := m.dump(p.w.stateBytes)
	f.forged[string(data)] = true
	return data
}

func (m *machine) isForger() bool { return m.w.forger != nil && m.w.forger.machine == m }

func (w *world) isForged(data []byte) bool { return w.forger != nil && w.forger.forged[string(data)] }

func (f *forger) frame(_ *peer, frame wire.Frame) wire.Frame { return frame }

func (f *forger) report(from *peer, honest *pb.Report) *pb.Report {
	if from.machine != f.machine || honest.Standing == nil {
		return honest
	}
	told := pb.ShallowCopy(honest)
	told.Standing = proto.CloneOf(honest.Standing)
	for _, l := range f.lies {
		l.tell(f, told.Standing)
	}
	return told
}

// claimOthersStates names the newest that any other volunteer has saved, and cannot serve it.
func (f *forger) claimOthersStates(s *pb.Standing) {
	var newest [mostStages]*pb.Snapshot
	for _, file := range f.w.judge.honestStates() {
		if at := file.snapshot; at.Step > newest[at.Stage].GetStep() {
			newest[at.Stage] = at
		}
	}
	for _, at := range newest {
		if at != nil {
			s.Saved = slices.Insert(s.Saved, 0, proto.CloneOf(at))
		}
	}
}

func (f *forger) claimLastStep(s *pb.Standing) {
	l := &f.w.ledger
	stage := l.stageOf(f.id, f.w.round, 0)
	s.Trainer, s.SnapshotVotes = &pb.Position{Stage: uint32(stage), Step: l.openStep(stage) - 1}, true
}

// honestStates lists the true states that the other volunteers have on their disks.
func (j *judge) honestStates() (states []*file) {
	for _, m := range j.w.machines {
		for _, f := range m.files {
			s := f.snapshot
			if s != nil && !f.removed && !f.setAside && f.synced != nil && !m.isForger() && m != j.w.archive && !j.rollbacks(s.Stage).Undid(s.Step) && j.isState(s.Stage, s.Step, f.data) {
				states = append(states, f)
			}
		}
	}
	return states
}

// isOfferedTwice reports whether two honest keys have saved the same bytes of a step, or of a later one, and the leader
// has had time to hear that of both.
func (j *judge) isOfferedTwice(stage uint32, step uint64) bool {
	w := j.w
	from := w.now - noticeWithin
	if j.inOffice.electedAt > from || slices.ContainsFunc(j.outages, func(o span) bool { return o.to > from }) {
		return false
	}
	offered := slices.DeleteFunc(j.honestStates(), func(f *file) bool {
		m := f.machine
		_, stopped := m.since(from)
		isHeard := m.peer != nil && m.peer.startedAt < from && stopped == 0 && !m.gone
		return !isHeard || f.fetched || f.madeAt > from || f.snapshot.Stage != stage || f.step < step
	})
	return slices.ContainsFunc(offered, func(f *file) bool {
		return slices.ContainsFunc(offered, func(o *file) bool { return o.machine != f.machine && bytes.Equal(o.data, f.data) })
	})
}

// noteForgerAlone takes a commit whose only member is the forger. Its word is then believed, as any lone replica's is.
func (j *judge) noteForgerAlone(r *pb.Receipt) {
	if len(r.Members) == 1 && j.w.byID[r.Members[0].Id].isForger() {
		j.adopted[r.Stage] = true
	}
}

// fetches notes a fetch of a state as it begins.
func (j *judge) fetches(f *file) {
	if forger := j.w.forger; forger != nil {
		forger.avoidable[f] = j.isOfferedTwice(f.snapshot.Stage, f.step)
	}
}

// isStrangersWord reports whether a forgery is of a key that has never trained, while the others can make the true state.
func (j *judge) isStrangersWord(forgery *file) bool {
	files := j.inTrainers()
	for _, m := range j.w.machines {
		if !m.gone && !m.isForger() {
			files = append(files, m.files...)
		}
	}
	holds := func(f *file, data []byte) bool {
		return !f.removed && !f.setAside && f.synced != nil && bytes.Equal(f.data, data)
	}
	return !j.w.forger.trains && j.leadsTo(int(forgery.snapshot.Stage), forgery.step, files, holds)
}

// loadedForgery holds that no trainer is given a stranger's word, nor one key's bytes in place of two keys'.
// Otherwise nothing can tell them from the true ones, and the story ends. The forger itself knows which bits to flip.
func (j *judge) loadedForgery(p *peer, f *file) {
	w := j.w
	switch {
	case p.isForger():
		p.trainer.model.weights = binary.LittleEndian.Uint64(f.data)&^0xff ^ forgedBits
	case j.isStrangersWord(f):
		j.violate(rightState, "%s loads the forged state of step %d, of a key that has never trained", p.name, f.step)
	case w.forger.avoidable[f]:
		j.violate(rightState, "%s loads the forged state of step %d, though two keys offer the true one", p.name, f.step)
	default:
		w.say("world", "%s had only the forger's word to go by", p.name)
		w.tally.Misled++
		j.satisfied = true
	}
}

// archivedForgery holds the same of an archive, which may take a member's bytes until it is shown better ones.
func (j *judge) archivedForgery(f *file) {
	switch {
	case j.isStrangersWord(f):
		j.violate(rightState, "the archive keeps the forged state of step %d, of a key that has never trained", f.step)
	case f.snapshot.Twice:
		j.violate(rightState, "the archive takes the forged state of step %d for one that two keys have held", f.step)
	}
}

// checkLastBytes holds that an archive does not end with a forgery of a step of which two honest keys saved the same bytes.
func (j *judge) checkLastBytes(stage uint32, last uint64) {
	isLast := func(f *file) bool { return f.snapshot.GetStage() == stage && f.step == last }
	saved := slices.DeleteFunc(j.honestStates(), func(f *file) bool { return !isLast(f) || f.fetched || f.machine.gone })
	isTwice := slices.ContainsFunc(saved, func(f *file) bool {
		return slices.ContainsFunc(saved, func(o *file) bool { return o.machine != f.machine && bytes.Equal(o.data, f.data) })
	})
	isTrue := func(f *file) bool {
		return !f.removed && f.synced != nil && f.snapshot != nil && isLast(f) && !j.w.isForged(f.data)
	}
	if isTwice && !slices.ContainsFunc(j.w.archive.files, isTrue) {
		j.violate(rightState, "the run has ended with step %d, and the archive has only a forgery of stage %d, though two keys saved the true state", last, stage)
	}
}
