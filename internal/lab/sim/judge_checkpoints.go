package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// What may be written as a checkpoint: invariants 2 to 6.

// A computation is a state that a trainer has saved.
type computation struct {
	by   uint64
	file *file
	data []byte
	model
}

// A comparison is of a peer's own computation with a file.
type comparison struct {
	by          uint64
	own, theirs model
	digest      []byte
	at          time.Duration
}

// An appointment is what a conductor has told a peer to do about a step.
type appointment struct {
	id, step uint64
	// digest is that of a file to fetch, or empty for the step's save.
	digest string
}

// A casebook is what the judge remembers of states.
type casebook struct {
	updated      map[update]uint64
	computations []computation
	comparisons  []comparison
	appointments map[appointment]bool
	named        [mostStages][]*named
	adopted      [mostStages][]model // wrong states that were settled by the rules
	highestFloor [mostStages]uint64
	votes        map[stepKey][]vote
	lineages     int
}

// advised notes an order as a conductor sends it.
func (j *judge) advised(to uint64, order *pb.Order) {
	j.noteAdvice(to, order.Advice)
	for _, stage := range order.ArchiveAdvice {
		j.noteAdvice(to, stage.Advice)
	}
}

func (j *judge) noteAdvice(to uint64, advice *pb.Advice) {
	if a := advice.GetAppointment(); a != nil {
		j.appointments[appointment{step: a.Step}] = true
	}
	for _, source := range []*pb.Source{advice.GetAppointment().GetCheck(), advice.GetTake()} {
		if s := source.GetSnapshot(); s != nil {
			j.appointments[appointment{to, s.Step, string(s.Digest)}] = true
		}
	}
}

func (j *judge) saved(p *peer, m model, f *file) {
	j.computations = append(j.computations, computation{p.id, f, bytes.Clone(f.data), m})
}

func (j *judge) compared(p *peer, own, theirs model, digest []byte) {
	j.comparisons = append(j.comparisons, comparison{p.id, own, theirs, digest, j.w.now})
	if !own.agrees(theirs) {
		j.w.tally.Disagreements++
	}
}

// computationsOf lists what one key has saved of a step.
func (j *judge) computationsOf(id uint64, stage uint32, step uint64) []computation {
	return slices.DeleteFunc(slices.Clone(j.computations), func(c computation) bool { return c.by != id || c.at.Stage != stage || c.at.Step != step })
}

// proposedCheckpoint checks a record as its conductor decides on it.
func (j *judge) proposedCheckpoint(t *term, c *pb.Checkpoint) {
	w := j.w
	var stages []uint32
	for _, f := range c.Files {
		stages = append(stages, f.Stage)
	}
	if len(stages) == 0 || !slices.Equal(stages, w.lineOf(stages[0])) {
		j.violate(oneRecord, "a checkpoint of step %d has the stages %v", c.Step, stages)
	}
	for _, f := range c.Files {
		if r := w.ledger.receipt(int(f.Stage), c.Step); r == nil || r.History != f.History {
			j.violate(oneRecord, "a checkpoint of step %d of stage %d has a history that no receipt has", c.Step, f.Stage)
		}
		author := j.authorOf(c.Step, f)
		j.checkComputers(c.Step, f, author)
		j.checkSketch(t, c.Step, f, author)
		j.checkDisks(c, f, author)
		j.checkPreference(c.Step, f)
		if c.Settled {
			j.checkSeconded("settled", c.Step, f)
		}
		if c.Settled && isOneMachines(f.Basis) {
			j.checkSettling(c.Step, f)
		}
	}
}

func isOneMachines(basis pb.Checkpoint_Basis) bool {
	return basis == pb.Checkpoint_BASIS_SINGLE || basis == pb.Checkpoint_BASIS_ONCE
}

// authorOf finds the bytes that a record names. A forger that is believed by itself may name what nobody has saved.
func (j *judge) authorOf(step uint64, f *pb.Checkpoint_File) computation {
	for _, c := range j.computations {
		if s := c.file.snapshot; s.Stage == f.Stage && s.Step == step && s.SizeBytes == f.SizeBytes && bytes.Equal(s.Digest, f.Digest) {
			c.model, _ = undump(s, c.data)
			return c
		}
	}
	if len(f.ComputedBy) != 1 || !j.w.byID[f.ComputedBy[0].Id].isForger() {
		j.violate(oneRecord, "the checkpoint of step %d of stage %d names bytes that nobody has saved", step, f.Stage)
	}
	m := j.modelAfter(f.Stage, step)
	m.flaw = forgedFlaw
	return computation{model: m}
}

// checkComputers holds a file's basis against what was really computed and compared.
func (j *judge) checkComputers(step uint64, f *pb.Checkpoint_File, author computation) {
	w := j.w
	var ids []uint64
	for _, c := range f.ComputedBy {
		ids = append(ids, c.Id)
	}
	slices.Sort(ids)
	keys := map[pb.Checkpoint_Basis]int{pb.Checkpoint_BASIS_TWO_KEYS: 2}
	if w.isProduction() {
		keys[pb.Checkpoint_BASIS_ARCHIVE] = 2
	}
	if ids = slices.Compact(ids); len(ids) != cmp.Or(keys[f.Basis], 1) || (f.Basis == pb.Checkpoint_BASIS_ARCHIVE && w.byID[f.ComputedBy[0].Id] != w.archive) {
		j.violate(appointed, "step %d of stage %d is %v, by %v", step, f.Stage, f.Basis, f.ComputedBy)
	}
	switch f.Basis {
	case pb.Checkpoint_BASIS_TWO_KEYS:
		j.checkVouches(ids[0], f, author)
		j.checkVouches(ids[1], f, author)
	case pb.Checkpoint_BASIS_ARCHIVE:
		if w.isProduction() {
			j.checkVouches(ids[0], f, author)
			j.checkVouches(ids[1], f, author)
		} else {
			j.checkTwice(ids[0], author)
		}
		if f.UnauditedStep == 0 && j.isBorrowed(author.file.snapshot, author.data) {
			j.violate(appointed, "step %d of stage %d passes for the archive's own, and rests on volunteers", step, f.Stage)
		}
	case pb.Checkpoint_BASIS_SINGLE:
		j.checkTwice(ids[0], author)
		j.checkAlone(ids[0], step, f.Stage)
	case pb.Checkpoint_BASIS_ONCE:
		j.checkAlone(ids[0], step, f.Stage)
	case pb.Checkpoint_BASIS_ACCEPTED:
		if !w.accepted[step] {
			j.violate(organiserOnly, "step %d of stage %d is accepted, and not by the organiser", step, f.Stage)
		}
		return
	default:
		j.violate(twoAgree, "step %d of stage %d is %v in a new run", step, f.Stage, f.Basis)
	}
	if !isOneMachines(f.Basis) && !j.isTrue(author.model) {
		j.violate(twoAgree, "the checkpoint of step %d, which is %v, is not the state of stage %d", step, f.Basis, f.Stage)
	}
}

// checkVouches holds that an honest key has saved the very bytes, or has been appointed to compare them and found them like its own.
func (j *judge) checkVouches(id uint64, f *pb.Checkpoint_File, author computation) {
	m, step := j.w.byID[id], author.at.Step
	if m.isForger() || slices.ContainsFunc(j.computationsOf(id, f.Stage, step), func(c computation) bool { return bytes.Equal(c.data, author.data) }) {
		return
	}
	made := slices.DeleteFunc(slices.Clone(j.comparisons), func(c comparison) bool {
		return c.by != id || c.own.at.Step != step || !bytes.Equal(c.digest, f.Digest)
	})
	switch {
	case len(made) == 0 || !j.appointments[appointment{id, step, string(f.Digest)}]:
		j.violate(appointed, "%s is said to agree with step %d of stage %d, and has not compared those bytes", m.name, step, f.Stage)
	case !slices.ContainsFunc(made, func(c comparison) bool { return c.own.agrees(c.theirs) }):
		j.violate(nobodyWins, "step %d of stage %d is written, though %s has found another state", step, f.Stage, m.name)
	}
}

// checkTwice holds that a machine has come to a state by two computations that share no step.
func (j *judge) checkTwice(id uint64, author computation) {
	lineages := map[int]bool{}
	for _, c := range j.computationsOf(id, author.at.Stage, author.at.Step) {
		if c.agrees(author.model) && c.fromStep < c.at.Step {
			lineages[c.number] = true
		}
	}
	if m := j.w.byID[id]; len(lineages) < 2 && !m.isForger() {
		j.violate(singleWaits, "%s has not computed step %d of stage %d twice", m.name, author.at.Step, author.at.Stage)
	}
}

// checkAlone holds that one key is believed only of a stage whose last commit had no other member.
func (j *judge) checkAlone(id, step uint64, stage uint32) {
	for before := step; before > 0; before-- {
		r := j.w.ledger.receipt(int(stage), before)
		if r.Aborted != "" {
			continue
		}
		isOther := func(m *pb.Receipt_Member) bool {
			return m.Id != id && j.isAtWork(m.Id) && j.w.byID[id] != j.w.archive
		}
		if other := slices.IndexFunc(r.Members, isOther); other >= 0 {
			j.violate(singleWaits, "%s alone is believed for step %d, though %s has trained beside it", j.w.nameOf(id), step, j.w.nameOf(r.Members[other].Id))
		}
		break
	}
	if m := j.w.byID[id]; m.isForger() && !j.w.forger.trains {
		j.violate(singleWaits, "step %d of stage %d rests on a key that has never trained", step, stage)
	}
}

// isAtWork reports whether a key's trainer runs, and no fault has ever touched it.
func (j *judge) isAtWork(id uint64) bool {
	p := j.w.running(id)
	return p != nil && !p.struck && p.habits.hungUntil != never && !p.isForger() && !j.w.isEnding && j.isQuiet(j.w.deadline())
}

// isQuiet reports whether there has been no fault for some time.
func (j *judge) isQuiet(lately time.Duration) bool {
	return !slices.ContainsFunc(j.disturbances, func(d span) bool { return d.to+lately > j.w.now })
}

// checkSketch holds a record against its own file, and against the sketch that several members have shown in the next step.
func (j *judge) checkSketch(t *term, step uint64, f *pb.Checkpoint_File, author computation) {
	if isOneMachines(f.Basis) && j.w.byID[f.ComputedBy[0].Id].isForger() || f.Basis == pb.Checkpoint_BASIS_ACCEPTED {
		return
	}
	isForger := func(c *pb.Checkpoint_Computer) bool { return j.w.byID[c.Id].isForger() }
	if f.Sketch == nil && (j.w.isOpaque || slices.ContainsFunc(f.ComputedBy, isForger)) { // it may withhold its own, and then the record has none
		return
	}
	if f.Sketch == nil || isUnlike(f.Sketch, author.sketch()) {
		j.violate(twoAgree, "the checkpoint of step %d of stage %d has a sketch that is not its file's", step, f.Stage)
	}
	next := j.w.ledger.receipt(int(f.Stage), step+1)
	if t.knownStep[f.Stage] > step && len(next.Members) > 1 && next.Sketch != nil && next.Rollback() == nil && isUnlike(next.Sketch, author.sketch()) && !j.isTrue(author.model) {
		j.violate(twoAgree, "the checkpoint of step %d of stage %d contradicts that step's sketches", step, f.Stage)
	}
}

// checkDisks holds that a file has been synced where it was computed, and in fair weather on three machines.
// An acceptance stores a record again that has passed this, and wantsCopies then has it made good.
func (j *judge) checkDisks(c *pb.Checkpoint, f *pb.Checkpoint_File, author computation) {
	w, step := j.w, c.Step
	isAcceptance := slices.ContainsFunc(c.Files, func(f *pb.Checkpoint_File) bool { return f.Basis == pb.Checkpoint_BASIS_ACCEPTED })
	disks := j.disksWith(func(c copyOnDisk) bool {
		return c.step == step && c.snapshot != nil && bytes.Equal(c.synced, author.data)
	})
	if len(disks) == 0 && author.data != nil && j.isQuiet(w.deadline()) {
		j.violate(twoAgree, "the checkpoint of step %d of stage %d is on no disk", step, f.Stage)
	}
	if able := j.couldHold(f.Stage, step); !isAcceptance && w.forger == nil && j.isQuiet(2*w.deadline()) && len(disks) < min(copiesOnDisk, able) {
		j.violate(twoAgree, "the checkpoint of step %d of stage %d is on %d disks, though %d could take it", step, f.Stage, len(disks), able)
	}
}

// disksWith lists the keys that have synced a file, and have not removed it themselves.
func (j *judge) disksWith(isIt func(copyOnDisk) bool) map[uint64]bool {
	disks := map[uint64]bool{}
	for _, c := range j.synced {
		if isIt(c) {
			disks[c.id] = true
		}
	}
	return disks
}

// couldHold counts the archive, and the members of a step that are still in its stage and can be dialled.
func (j *judge) couldHold(stage uint32, step uint64) (able int) {
	w := j.w
	for _, m := range w.ledger.receipt(int(stage), step).GetMembers() {
		p := w.running(m.Id)
		if p != nil && p.open && !p.leaving && !p.wasFull() && w.ledger.stageOf(p.id, w.round+1, -1) == int(stage) && !w.restsAnywhere(p.id, w.round+1) {
			able++
		}
	}
	if w.archive != nil && w.archive.peer != nil && w.archive.peer.startedAt+w.deadline() < w.now && !w.archive.wasFull() {
		able++
	}
	return able
}

// checkPreference holds that an archive which has kept up, before the first fault or long after the last, computes the checkpoint.
func (j *judge) checkPreference(step uint64, f *pb.Checkpoint_File) {
	w := j.w
	if !w.archiveComputes() || f.Basis == pb.Checkpoint_BASIS_ARCHIVE || f.Basis == pb.Checkpoint_BASIS_ACCEPTED || !j.isQuiet(3*w.deadline()) {
		return
	}
	if w.isProduction() && (f.ComputedBy[0].Id == w.archive.id || w.forger != nil) { // no member is left to second it, or a forger will not
		return
	}
	saves := j.computationsOf(w.archive.id, f.Stage, step)
	isUntouched := len(j.disturbances) == 0 && len(j.rotted) == 0 && w.archive.habits.slips == 0
	hasRecovered := step > j.lastStormyRound+2*w.interval
	hasKeptUp := len(saves) > 0 && w.archive.peer != nil && w.archive.peer.startedAt < saves[0].file.madeAt && saves[0].file.madeAt+w.deadline()/8 < w.now
	if (isUntouched || hasRecovered) && hasKeptUp && j.isTrue(saves[0].model) {
		j.violate(appointed, "step %d of stage %d is %v, though the archive computes", step, f.Stage, f.Basis)
	}
}

// checkSettling holds that one machine's word permits deletions only after its line has had no better for long,
// or the organiser has had an edition begin on it.
func (j *judge) checkSettling(step uint64, f *pb.Checkpoint_File) {
	if f.Basis == pb.Checkpoint_BASIS_ONCE {
		j.violate(singleWaits, "step %d of stage %d is settled, and was computed once", step, f.Stage)
	}
	j.w.watchHalt()
	var better uint64
	for _, n := range j.settled(f.Stage) {
		if !n.isLone {
			better = n.step
		}
	}
	if step < better+j.w.settleAfter && !slices.Contains(j.w.boundaries, step) {
		j.violate(singleWaits, "step %d of stage %d is settled on one machine's word, though step %d had two", step, f.Stage, better)
	}
}

// storedCheckpoint checks a record as the ledger takes it.
func (j *judge) storedCheckpoint(c *pb.Checkpoint, decidedAt time.Duration) {
	j.w.tally.Checkpoints++
	isLone := slices.ContainsFunc(c.Files, func(f *pb.Checkpoint_File) bool { return isOneMachines(f.Basis) })
	for _, f := range c.Files {
		author := j.authorOf(c.Step, f)
		for _, earlier := range j.named[f.Stage] {
			if earlier.step == c.Step && earlier.settled {
				j.violate(oneRecord, "step %d of stage %d gets a second checkpoint, after one that was settled", c.Step, f.Stage)
			}
			earlier.replaced = earlier.replaced || earlier.step == c.Step
		}
		j.named[f.Stage] = append(j.named[f.Stage], &named{Checkpoint_File: f, step: c.Step, settled: c.Settled, isLone: isLone, decidedAt: decidedAt, storedAt: j.w.now, data: author.data})
		slices.SortStableFunc(j.named[f.Stage], func(a, b *named) int { return cmp.Compare(a.step, b.step) })
		j.highestFloor[f.Stage] = max(j.highestFloor[f.Stage], j.floor(f.Stage))
		j.w.tally.Bases[f.Basis]++
		if c.Settled && !j.isTrue(author.model) {
			j.w.say("world", "one machine's wrong state has become that of stage %d", f.Stage)
			j.adopted[f.Stage] = append(j.adopted[f.Stage], author.model)
			j.w.tally.Adopted++
		}
	}
}

// forgotCheckpoint holds that only one machine's word is taken back. No story is long enough for records to be thinned.
func (j *judge) forgotCheckpoint(c *pb.Checkpoint) {
	if c.Settled {
		j.violate(oneRecord, "the settled checkpoint of step %d is forgotten", c.Step)
	}
	for _, f := range c.Files {
		for _, n := range j.named[f.Stage] {
			n.replaced = n.replaced || n.step == c.Step
		}
	}
}

// objected holds that an archive pauses the run only for what a volunteer has got wrong, and not for one mishap of its own.
func (j *judge) objected(objection *pb.Verdict) {
	w, at := j.w, objection.Compared
	w.tally.Objections++
	j.disturbances = append(j.disturbances, span{w.now, w.now + 2*w.deadline()})
	next := &pb.Receipt{Stage: at.Stage, Step: at.Step + 1}
	isWrong := func(n *named) bool { return n.data == nil || !n.model().is(j.modelAfter(at.Stage, n.step)) }
	isUnsound := func(v vote) bool { return v.by != w.archive.id && !j.isSound(v.by, next) }
	// It cannot replay to a checkpoint that has nothing before it any more, and then it must go by its one computation.
	mayStandByItsSlip := w.archive.habits.slips > 1 || (w.archive.habits.slips == 1 && at.Step <= j.floor(at.Stage))
	hasCause := slices.ContainsFunc(j.named[at.Stage], isWrong) || slices.ContainsFunc(j.votes[stepKey{at.Stage, next.Step}], isUnsound) || mayStandByItsSlip
	mayBeRounding := at.Step >= roundingSteps && slices.ContainsFunc(w.machines, func(m *machine) bool { return m.habits.roundsDifferently })
	if !w.hasScript || (!hasCause && !mayBeRounding) {
		j.violate(onlyAnAlarm, "the run is paused for an objection to step %d, though no volunteer has erred", at.Step)
	}
}
