package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/pb"
)

// As in package coordinator.
const (
	surveyEvery = 200 * time.Millisecond
	readEvery   = 100 * time.Millisecond
)

// A term is one epoch of conducting. It stands in for package coordinator, and drives the real conductor.
// One that has been replaced goes on, as a zombie, until it is ended or tries to write.
type term struct {
	process
	w         *world
	epoch     uint64
	name      string
	conductor *conductor.Conductor
	// hiddenUntil is, by machine, when it can first reach this coordinator.
	hiddenUntil           [mostMachines]time.Duration
	announced             map[uint32]uint64       // by stage: the serial of the last schedule
	wholes                map[uint64]*pb.Schedule // by serial
	electedAt             time.Duration
	reached               map[uint32]time.Duration // by stage: when it first heard one of its peers
	knownStep             [mostStages]uint64       // the last that it knows to be stored
	heardAt               map[uint64]time.Duration // by peer
	newsAt                map[uint64]time.Duration // likewise, of a report that no later one had overtaken
	newest                map[[2]uint64]uint64     // the highest number of a report, by peer and life
	deafUntil, listenedAt time.Duration            // the end of the last second in which it heard no seat, and when it last heard one
	knownRollbacks        int
	proposed              uint64 // the version of its last plan
}

// elect claims a new epoch and starts a conductor from what the ledger then holds.
func (w *world) elect() *term {
	l := &w.ledger
	l.epoch++
	t := &term{process: w.newProcess(), w: w, epoch: l.epoch, name: fmt.Sprintf("epoch%d", l.epoch), announced: map[uint32]uint64{}, heardAt: map[uint64]time.Duration{}}
	t.newsAt, t.newest = map[uint64]time.Duration{}, map[[2]uint64]uint64{}
	t.electedAt, t.reached, t.wholes = w.now, map[uint32]time.Duration{}, map[uint64]*pb.Schedule{}
	w.judge.noteElection(t)
	settings := proto.CloneOf(w.settings)
	settings.Values *= uint64(w.magnified())
	config := conductor.Config{Settings: settings, ChunkValues: w.chunkValues * w.magnified(), Epoch: t.epoch, Log: t.log(), Record: proto.CloneOf(l.record)}
	config.Extras = w.extras()
	if w.isLarge {
		config.LargeStage = largeStage
	}
	if w.isHeavy {
		config.LargeStateBytes = 1
	}
	config.Seed, config.Interval, config.SettleAfter = l.recordDice.Uint64(), w.interval, w.settleAfter
	for _, c := range l.checkpoints {
		config.Checkpoints = append(config.Checkpoints, proto.CloneOf(c))
	}
	t.knownRollbacks = w.tally.Rollbacks
	config.RecordedAt = t.clock().Add(l.recordedAt - w.now)
	for _, plan := range l.plans {
		config.Plans = append(config.Plans, proto.CloneOf(plan))
	}
	for stage := range l.receipts {
		config.LastReceipts = append(config.LastReceipts, proto.CloneOf(l.receipt(stage, l.openStep(stage)-1)))
		t.knownStep[stage] = l.openStep(stage) - 1
	}
	w.say(t.name, "conducts")
	for _, entry := range l.entries {
		config.Entries = append(config.Entries, proto.CloneOf(entry))
	}
	t.conductor = conductor.New(t.clock(), config)
	if w.hasExtras { // as a real leader does before its first plan. In other stories that plan may be of level 10.
		t.conductor.Control(w.controls)
	}
	for _, id := range w.revoked {
		t.conductor.Revoke(id)
	}
	w.terms = append(w.terms, t)
	t.soon(0, func() {
		for _, m := range w.machines {
			t.sendOrder(m.peer, &pb.Order{Epoch: t.epoch, Introduce: true})
		}
	})
	t.soon(conductor.TickEvery, t.tick)
	t.soon(surveyEvery, t.plan)
	if w.hasState() || w.isTraining() || w.isProduction() {
		t.soon(0, t.readLedger)
	}
	return t
}

func (t *term) end() {
	if !t.dead {
		t.w.say(t.name, "ends")
		t.noteOrphan()
		t.dead, t.w.terms = true, slices.DeleteFunc(t.w.terms, func(other *term) bool { return other == t })
	}
}

func (t *term) tick() {
	t.conductor.Tick(t.clock())
	t.drain()
	t.soon(conductor.TickEvery, t.tick)
}

// drain does what the conductor wants done.
func (t *term) drain() {
	w, out := t.w, t.conductor.Drain()
	for _, s := range out.Schedules {
		t.wholes[s.Serial] = s
	}
	for _, dispatch := range out.Orders {
		if s := t.wholes[dispatch.Order.Schedule.GetSerial()]; s != nil && s.Serial > t.announced[s.Stage] {
			t.announced[s.Stage] = s.Serial
			w.judge.announced(t, s)
			w.noteActivation(s)
		}
		w.judge.advised(dispatch.To, dispatch.Order)
		t.sendOrder(w.running(dispatch.To), dispatch.Order)
	}
	for _, receipt := range out.Receipts {
		t.commit(nil, receipt)
	}
	if write := out.Entry; write != nil {
		t.commit(write, write.Receipts...)
	}
	for _, c := range out.Checkpoints {
		t.writeCheckpoint(c)
	}
	for _, c := range out.Forgotten {
		w.ledger.write(t, w.ledger.recordDice, func() { w.ledger.forgetCheckpoint(c) }, func() {})
	}
	if record := out.Record; record != nil {
		written := proto.CloneOf(record)
		w.ledger.write(t, w.ledger.recordDice, func() { w.ledger.storeRecord(written) }, func() { t.conductor.Recorded(t.clock(), record) })
	}
}

func (t *term) writeCheckpoint(c *pb.Checkpoint) {
	w, written, decidedAt := t.w, proto.CloneOf(c), t.w.now
	if w.say(t.name, "writes the checkpoint of step %d", c.Step); t.epoch == w.ledger.epoch {
		w.judge.proposedCheckpoint(t, written)
	}
	w.ledger.write(t, w.ledger.recordDice, func() { w.ledger.storeCheckpoint(written, decidedAt) }, func() {
		t.conductor.Named(t.clock(), c)
		t.drain()
	})
	w.strikeAt(writingCheckpoint)
}

// readLedger keeps the conductor up with what others write there, and reads old receipts for it.
func (t *term) readLedger() {
	w := t.w
	if t.soon(readEvery, t.readLedger); w.now < w.ledger.downUntil {
		return
	}
	for _, at := range t.conductor.Unread() {
		t.conductor.Learn(proto.CloneOf(w.ledger.receipt(int(at.Stage), at.Step)))
	}
	t.conductor.FirstWeights(slices.DeleteFunc(slices.Clone(w.firsts[:]), func(first *pb.FirstWeights) bool { return first == nil }))
	if t.epoch == w.ledger.epoch {
		if objection := t.conductor.Objection(); objection != nil {
			w.object(objection)
		}
		if harm := t.conductor.Harm(); harm.GetStep() > w.controls.GetHarm().GetStep() {
			w.pauseFor(harm)
		}
		w.endStalls(t)
		w.attend(t)
		w.beginEdition(t)
	}
	t.conductor.Control(w.controls)
}

// commit stores a plain stage's receipt, or a pipeline's entry together with any receipts.
func (t *term) commit(write *conductor.Write, receipts ...*pb.Receipt) {
	w := t.w
	var written []*pb.Receipt
	for _, receipt := range receipts {
		w.say(t.name, "writes a receipt for step %d of stage %d", receipt.Step, receipt.Stage)
		w.judge.roundEnded(t, receipt)
		w.imprint(receipt)
		w.judge.checkWarrant(t, receipt)
		written = append(written, proto.CloneOf(receipt))
		w.reduce(nil, written[len(written)-1])
	}
	var entry *pb.Entry
	var needed uint64
	if write != nil {
		entry, needed = proto.CloneOf(write.Entry), write.Needed
		w.imprint(entry)
	}
	w.ledger.write(t, w.dice, func() { w.ledger.commit(entry, needed, written) }, func() {
		for _, r := range receipts {
			if t.knownStep[r.Stage] = r.Step; r.Rollback() != nil {
				t.knownRollbacks++
			}
		}
		if write != nil {
			t.conductor.Entered(t.clock(), write)
		} else {
			t.conductor.Stored(t.clock(), receipts...)
		}
		t.drain()
		t.conductor.Resume(t.clock())
		t.drain()
	})
	if receipts != nil {
		w.strikeAt(writingReceipt)
	} else if len(entry.Records[0].Fences) > 0 {
		w.strikeAt(writingRepair)
	}
}

// plan keeps the plan up with the swarm. The conductor goes on during the search and during the write.
func (t *term) plan() {
	w, survey := t.w, t.conductor.Survey(t.clock())
	if survey == nil {
		t.soon(surveyEvery, t.plan)
		return
	}
	if err := survey.Place(); err != nil {
		w.judge.violate(progress, "the peers cannot be placed: %v", err)
	}
	t.soon(w.upTo(surveyEvery), func() {
		plan := t.conductor.Propose(survey)
		if plan == nil {
			t.soon(surveyEvery, t.plan)
			return
		}
		if t.proposed = plan.Version; w.story == Idling {
			w.idleByChance(plan)
		}
		w.say(t.name, "writes plan %d", plan.Version)
		w.imprint(plan)
		written := proto.CloneOf(plan)
		w.ledger.write(t, w.dice, func() { w.ledger.storePlan(written) }, func() {
			t.conductor.PlanStored(t.clock())
			t.drain()
			t.soon(surveyEvery, t.plan)
		})
		w.strikeAt(writingPlan)
	})
}

// A hearsay is how new a conductor's knowledge was when it gave an order.
type hearsay struct {
	knownRollbacks int // receipts that have given steps up
	adviceSentAt   time.Duration
}

// ledUntil is now, unless the term has been replaced.
func (t *term) ledUntil() time.Duration {
	if t.epoch != t.w.ledger.epoch {
		return t.electedAt
	}
	return t.w.now
}

func (t *term) sendOrder(to *peer, order *pb.Order) {
	if to == nil || t.w.isCut(coordinators, to.index) || t.w.now < t.hiddenUntil[to.index] {
		return
	}
	t.w.judge.ordered(to.id, order)
	t.w.imprint(order)
	sent, basis := proto.CloneOf(order), hearsay{t.knownRollbacks, t.ledUntil()}
	t.w.reduce(sent.Schedule, sent.Receipt)
	t.w.travel(to.held()+to.delay+t.w.extraDelay(&to.down), func() { to.soon(0, func() { to.hear(sent, provenance{t, basis}) }) })
}

func (t *term) sendReport(from *peer, report *pb.Report) {
	if t.w.isCut(from.index, coordinators) || t.w.now < t.hiddenUntil[from.index] {
		return
	}
	if report.Hello != nil || len(t.w.terms) > 1 {
		report = proto.CloneOf(report) // any other was made afresh, and has one reader
	}
	t.w.travel(from.held()+from.delay+t.w.extraDelay(&from.up), func() {
		t.soon(0, func() {
			t.noteReport(from, report)
			t.w.judge.heard(t, from, report)
			report := report // it may arrive twice
			if t.w.liar != nil {
				report = t.w.liar.report(from, report)
			}
			t.conductor.Hear(t.clock(), conductor.Arrival{ID: from.id, Name: from.name, Report: report})
			t.drain()
		})
	})
}

func (t *term) noteReport(from *peer, report *pb.Report) {
	if report.Archive != nil {
		return
	}
	if t.w.now-t.listenedAt > time.Second {
		t.deafUntil = t.w.now
	}
	t.heardAt[from.id], t.listenedAt = t.w.now, t.w.now
	if life := [2]uint64{from.id, report.Life}; report.Number > t.newest[life] {
		t.newsAt[from.id], t.newest[life] = t.w.now, report.Number
	}
}

// log puts the conductor's own words in the transcript.
func (t *term) log() *slog.Logger {
	if t.w.transcript == nil {
		return slog.New(slog.DiscardHandler)
	}
	bare := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}
	return slog.New(slog.NewTextHandler(t, &slog.HandlerOptions{ReplaceAttr: bare}))
}

func (t *term) Write(line []byte) (int, error) {
	t.w.say(t.name, "%s", line[:len(line)-1])
	return len(line), nil
}
