package sim

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

// habits are the ways in which a machine's trainer misbehaves, each until some time.
type habits struct {
	slowness          time.Duration // for good, but well within the deadline
	absentUntil       time.Duration
	hungUntil         time.Duration // it does nothing at all
	isUntimed         bool          // it sends no trial
	weightlessUntil   time.Duration
	badUntil          time.Duration // it hands in NaNs
	twiceUntil        time.Duration // it restarts, and hands in another gradient for the same step
	scribblingUntil   time.Duration // it writes to its input after handing it in
	eagerUntil        time.Duration // it does not wait for the round, nor for its last result
	absurdUntil       time.Duration
	absurdity         absurdity
	sluggishUntil     time.Duration // its microbatches take ten times as long
	slipsUntil        time.Duration // it gets one step of its optimizer wrong
	faultyUntil       time.Duration // it gets every one wrong
	slips             int           // so far
	errsUnseen        bool          // in a way that no sketch shows
	refusedUntil      time.Duration // it has another recipe
	roundsDifferently bool          // for good
}

// A trainer makes one call after another to its peer.
type trainer struct {
	peer     *peer
	call     *call
	ahead    *sitting // for the step after its last call's
	recall   uint64   // a past step whose result it will ask for next
	backIn   uint64   // the round in which it first handed in after the faults
	onTimeIn uint64   // the same, but for hand-ins that the faults made late
	busy     bool     // computing
	life     int      // counts its restarts
	model    model
	doubted  int           // the lineage that it had when its peer last heard of a disagreement of its own, or 0
	edition  *pb.Edition   // nil until it has been launched
	savedAt  time.Duration // when its last save is done
	// unchangedSince is where its last update has brought it, unless it has loaded a state since. An abort cancels no save that waits.
	unchangedSince *pb.Position
	// isLast says that it has done its last step, and isDone that it has since been told that it is current.
	isLast, isDone bool

	shelf   *shelf.Shelf
	replica *replica.Replica
}

// restart begins a life with no state.
func (t *trainer) restart() {
	if t.ahead.rise(); t.call != nil {
		t.call.rise()
	}
	*t = trainer{peer: t.peer, life: t.life + 1, shelf: t.shelf, replica: t.replica}
}

// A call is one wait for one step, as package peer serves it.
type call struct {
	step      uint64
	averaging bool // or else it only asks for the result
	handedIn  bool
	inspected bool
	readingAt time.Duration // when the receipt was last asked of the ledger
	fetching  bool

	model   model // on which its gradient is computed
	edition *pb.Edition
	beganAt time.Duration
	cleared bool // to compute on that model
	idle    bool // it takes no microbatches
	*sitting
	hasAskedAhead bool
}

// resume asks, after a restart, for the result of the step that the trainer was in.
func (t *trainer) resume() {
	if p := t.peer; p.w.chance(0.7) {
		t.recall = p.lastStep
	}
}

// poll takes the trainer as far as it can go now.
func (t *trainer) poll() {
	p := t.peer
	if p.archivist != nil {
		p.archivist.poll()
		return
	}
	defer t.workAhead()
	s := p.member.Schedule()
	if t.busy || t.isDone || p.w.now < p.habits.hungUntil || (t.call != nil && (t.call.step > s.Step+1 || !t.advance())) {
		return
	}
	if t.call != nil {
		t.call.rise()
	}
	if t.call = nil; t.busy || !t.catchUp() {
		return
	}
	if t.isDone = t.isLast; s != nil && !t.isDone {
		t.begin(s.Step)
	}
}

// think keeps the trainer busy for a time, and then does something, unless it has been restarted.
func (t *trainer) think(takes time.Duration, then func()) {
	life := t.life
	t.busy = true
	t.peer.soon(takes, func() {
		if hung := t.peer.habits.hungUntil; t.life == life && t.peer.w.now < hung && hung != never {
			t.think(hung-t.peer.w.now, then)
		} else if t.life == life {
			t.busy = false
			then()
			t.poll()
		}
	})
}

// begin computes for a moment, and then makes the next call if there is one to make.
func (t *trainer) begin(step uint64) {
	p, w := t.peer, t.peer.w
	if p.member.IsPast(step) {
		step++
	}
	switch {
	case t.recall != 0 && t.recall < step:
		t.call = &call{step: t.recall}
	case w.now < p.habits.absentUntil || (step > w.round && w.now >= p.habits.eagerUntil):
		return
	default:
		t.call, p.lastStep = &call{step: step, averaging: true, model: t.model, edition: t.edition, beganAt: w.now, idle: w.now < p.habits.weightlessUntil}, step
		t.call.sitting = t.sittingFor(step, t.call.idle)
	}
	t.recall = 0
	thinking := 10*time.Millisecond + w.upTo(150*time.Millisecond)
	if t.call.averaging {
		if thinking += p.habits.slowness; w.lags(int(p.member.Schedule().Stage)) {
			thinking += w.lag.by
		}
	}
	t.think(thinking, func() {})
}

// advance reports whether the call is over.
func (t *trainer) advance() bool {
	p, c := t.peer, t.call
	if c.model.at != nil && !t.replica.MayCompute(c.step) {
		return true
	}
	if c.averaging && !c.handedIn {
		if cleared, void := t.clear(c); !cleared {
			return void
		}
		if p.w.isPipelined() {
			if over, void := t.pipe(); !over {
				return void
			}
		}
		if t.isHeld(c) {
			return false
		}
		c.handedIn = true
		t.handIn(c)
	}
	if c.averaging && !c.inspected {
		return false
	}
	if c.model.at != nil && t.replica.IsStale(c.model.at) {
		p.w.say(p.name, "has computed step %d for a stage that it has left", c.step)
		return true
	}
	outcome := p.member.Outcome(c.step)
	if outcome == nil {
		t.readMissed(c.step)
		return false
	}
	receipt := outcome.Receipt
	if c.model.at != nil && !t.replica.IsOf(receipt.Edition) {
		return true
	}
	p.w.judge.told(p, c.step, receipt)
	counted := slices.ContainsFunc(receipt.Members, func(m *pb.Receipt_Member) bool { return m.Id == p.id })
	if receipt.Aborted != "" || (!counted && c.averaging) {
		p.w.say(p.name, "learns that step %d has no average with its data", c.step)
		if receipt.Aborted == "" && p.w.chance(0.5) {
			t.recall = c.step
		}
		return true
	}
	return t.collect(outcome)
}

func (t *trainer) readMissed(step uint64) {
	if p, c := t.peer, t.call; p.member.IsPast(step) && p.w.now-c.readingAt >= reportBusy {
		c.readingAt = p.w.now
		p.readReceipt(step)
	}
}

// collect takes the result once it is here and sound. The trainer gives up only if no copy is left to fetch.
func (t *trainer) collect(outcome *member.Outcome) bool {
	p, c := t.peer, t.call
	if result := outcome.Result(); result != nil {
		if data, damaged := p.w.readBack(outcome.Receipt, result); passes(result, damaged) {
			p.w.judge.delivered(p, outcome.Receipt, data, c.fetching)
			if c.model.at != nil {
				t.apply(outcome.Receipt, data)
			}
			return true
		}
	}
	if !c.fetching {
		c.fetching = true
		p.w.say(p.name, "fetches the result of step %d", c.step)
	}
	_, stalled := p.member.Fetch(p.clock(), c.step)
	p.settle()
	if stalled > 2*time.Second && !p.w.judge.isWithinReach(outcome.Receipt) {
		p.w.say(p.name, "gives up on the result of step %d, of which faults have left it no copy", c.step)
		return true
	}
	return false
}

// readBack returns a result as float32 values, which are good if no chunk is damaged.
func (w *world) readBack(receipt *pb.Receipt, result *member.Result) (data []byte, damaged []int) {
	layout := allreduce.LayoutOf(receipt, w.chunkValues)
	if layout.IsPlain() {
		return result.File.(*file).data, result.Reading().Audit()
	}
	if ready := result.TakeDecoding(receipt); ready != nil && ready.IsSound() {
		return ready.File.(*file).data, nil
	}
	plain := make(memory, layout.Plain().Bytes())
	damaged, _ = result.Reading().Decode(layout, allreduce.ResultCoder(receipt), plain) // memory cannot fail
	return plain, damaged
}

type memory []byte

func (m memory) WriteAt(b []byte, offset int64) (int, error) { return copy(m[offset:], b), nil }

// handIn gives the member a fresh gradient.
func (t *trainer) handIn(c *call) {
	p, w, step := t.peer, t.peer.w, c.step
	if t.isHeld(c) {
		return // a second one
	}
	stage := p.member.Schedule().Stage
	if c.model.at != nil {
		stage = c.model.at.Stage
	}
	data, weight := w.gradient(stage), cmp.Or(p.weight, pick(w.dice, 1, 32, 0.1+w.Float64(), 4096))
	if w.isPipelined() {
		if weight = float64(c.tally.Finished); w.settings.Pipeline.Ring && len(c.finished) > 0 && c.finished[0].stage%int(w.settings.Stages) == 0 {
			weight = (weight + float64(c.losses)) / 2
		}
	} else if w.now < p.habits.weightlessUntil {
		weight = 0
	}
	if w.rogue != nil {
		weight = p.plausible(data, stage, step, weight)
	}
	var absurd absurdity
	if w.now < p.habits.absurdUntil {
		weight, absurd = p.habits.absurdity.spoil(w, data, weight)
	}
	if w.now < p.habits.badUntil {
		binary.LittleEndian.PutUint32(data[4*w.IntN(len(data)/4):], math.Float32bits(float32(math.NaN())))
	}
	if w.now > w.calmAt && step > w.judge.lastStormyRound {
		t.backIn = cmp.Or(t.backIn, max(step, w.round))
		if t.onTimeIn == 0 && !w.judge.ranOutOnStormyClock(p, step) {
			t.onTimeIn = max(step, w.round)
		}
	}
	p.member.MeetTrainer()
	begun := p.clock()
	p.inspect(step, data, weight, func(input member.Input, err error) {
		if t.edition != c.edition { // package peer drops the input of a trainer that has hung up meanwhile
			return
		}
		if !w.hasTarget { // as in package peer, only a target counts the inspection's time
			begun = p.clock()
		}
		t.offer(begun, c, data, absurd, input, err)
	})
}

// offer gives the member a gradient that has been inspected, or tells it why that failed.
func (t *trainer) offer(at time.Time, c *call, data []byte, absurd absurdity, input member.Input, err error) {
	p, w, step := t.peer, t.peer.w, c.step
	if c.inspected = true; c.model.at != nil {
		if input.Sketch, input.Trains = t.sketch(c.model), w.rogue != nil; input.Trains {
			input.Loss = new(w.rogue.loss())
		}
		w.judge.shown(p, c.model)
	}
	bound := c.model.at == nil || t.replica.Bind(p.clock(), t.word(c.model))
	switch {
	case err != nil && bound:
		w.say(p.name, "is refused for step %d: %v", step, err)
		p.member.Refuse(p.clock(), step, err)
	case bound && p.member.HandIn(at, step, input):
		w.say(p.name, "hands in %016x for step %d, with weight %g", input.HandIn, step, input.Weight)
		if t.doubted != 0 && t.doubted == t.model.number && c.model.at != nil {
			w.judge.violate(nobodyWins, "%s hands in for step %d on a state that is in doubt", p.name, step)
		}
		p.sender.Start(p.clock(), 0)
		w.judge.handedIn(p, step, input.Contribution, data)
		w.judge.offered(p, step, input.Contribution, absurd, w.now-p.clock().Sub(at))
		w.judge.madeBy(p, c, input.Contribution)
		w.strikeAt(handingIn)
	}
	p.settle()
	p.ring()
	if w.now < p.habits.scribblingUntil {
		p.soon(w.upTo(200*time.Millisecond), func() { data[w.IntN(len(data))] ^= 1 })
	}
	if w.now < p.habits.twiceUntil && w.chance(0.7) {
		p.soon(w.upTo(500*time.Millisecond), func() { t.handIn(c) })
	}
}

// gradient has values of many sizes, so that the order of a sum shows in its bits. The first is always among the
// larger, or a short vector's norm would be absurd beside another's by chance.
func (w *world) gradient(stage uint32) []byte {
	if w.story == Gigabytes {
		return w.likelyGradient()
	}
	const signAndFraction, exponents, larger = 0x807fffff, 0x1f << 23, 0x1c << 23
	data := make([]byte, 0, w.layout.Plain().Bytes())
	for i := range w.layoutOf(stage).Values {
		bits := w.Uint32()
		if i == 0 {
			bits |= larger
		}
		data = binary.LittleEndian.AppendUint32(data, bits&signAndFraction|(bits&exponents+110<<23))
	}
	return data
}

// readReceipt asks a coordinator for the receipt of a step that the peer missed.
func (p *peer) readReceipt(step uint64) {
	w, stage := p.w, int(p.member.Schedule().Stage)
	if receipt := w.ledger.receipt(w.ledger.stageOf(p.id, step, stage), step); receipt != nil && p.reachesLedger() {
		p.soon(p.held()+2*p.delay, func() {
			p.decide(receipt)
			p.trainer.poll()
		})
	}
}

func (p *peer) reachesLedger() bool {
	w := p.w
	return !w.isCut(p.index, coordinators) && !w.isCut(coordinators, p.index) && w.now >= w.ledger.downUntil
}
