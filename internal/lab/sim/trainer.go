package sim

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	api "github.com/commonweal/swarmweave/trainer"
)

// habits are the ways in which a machine's trainer misbehaves, each until some time.
type habits struct {
	slowness          time.Duration // for good, but well within the deadline
	absentUntil       time.Duration
	hungAt, hungUntil time.Duration // it does nothing at all
	updateTakes       time.Duration // beyond a moment, with any save or evaluation
	handInTakes       time.Duration // likewise
	isUntimed         bool          // it sends no trial
	weightlessUntil   time.Duration
	badUntil          time.Duration // it hands in NaNs
	twiceUntil        time.Duration // it restarts, and hands in another gradient for the same step
	scribblingUntil   time.Duration // it writes to its input after handing it in
	eagerUntil        time.Duration // it does not wait for the round, nor for its last result
	absurdUntil       time.Duration
	absurdity         absurdity
	sluggishUntil     time.Duration // its microbatches take ten times as long
	refusesUntil      time.Duration // their numbers are not finite
	losesUntil        time.Duration // it has no memory for them
	rejectsUntil      time.Duration // it calls every parcel bad
	poisonsUntil      time.Duration // its outputs are not finite, and it does not notice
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
	ahead    []*sitting // for the steps after its last call's, in order
	recall   uint64     // a past step whose result it will ask for next
	backIn   uint64     // the round in which it first handed in after the faults
	onTimeIn uint64     // the same, but for hand-ins that the faults made late
	busy     bool       // computing
	life     int        // counts its restarts
	model    model
	doubted  int           // the lineage that it had when its peer last heard of a disagreement of its own, or 0
	edition  *pb.Edition   // nil until it has been launched
	savedAt  time.Duration // when its last save is done
	// unchangedSince is where its last update has brought it, unless it has loaded a state since. An abort cancels no save that waits.
	unchangedSince *pb.Position
	// isLast says that it has done its last step, and isDone that it has since been told that it is current.
	isLast, isDone bool
	isToldOfEnd    bool // that the run has ended while it rested

	held *core.Holdings
	// catchingUp is nil unless it waits for such a reply. After one that gave it nothing to do, it asks again at askAgainAt.
	catchingUp *request
	askAgainAt time.Duration
	isCurrent  bool // by the last reply
}

// restart begins a life with no state.
func (t *trainer) restart() {
	t.hangUp(t.catchingUp)
	for _, s := range t.ahead {
		t.giveUp(s)
	}
	t.endCall()
	*t = trainer{peer: t.peer, life: t.life + 1, held: t.held}
}

func (t *trainer) endCall() {
	if c := t.call; c != nil {
		t.giveUp(c.sitting)
		t.hangUp(c.request)
	}
	t.call = nil
}

// A call is a trainer's way through one step: its microbatches, its hand-in, and the result.
type call struct {
	step      uint64
	averaging bool // or else it only asks for the result
	request   *request
	handedIn  bool // or refused
	fetching  bool
	// fetchingSince is when the peer had the receipt, and lacked the result.
	fetchingSince time.Duration

	model   model  // on which its gradient is computed
	stage   uint32 // for which it is
	edition *pb.Edition
	idle    bool // it takes no microbatches
	vector  gradient
	*sitting
	hasAskedAhead [2]bool
}

// A gradient is what a trainer hands in.
type gradient struct {
	data      []byte
	weight    float64
	absurdity absurdity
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
	if t.busy || t.isDone || p.w.now < p.habits.hungUntil || (t.call != nil && !t.advance()) {
		return
	}
	if t.endCall(); t.busy || !t.catchUp() {
		return
	}
	if t.isDone = t.isLast; t.hasWork() && !t.isDone {
		t.begin(t.nextStep())
	}
}

// nextStep is the one that its peer's status names, or 0.
func (t *trainer) nextStep() uint64 { return t.peer.core.Status(t.peer.clock()).Step }

// hasWork reports whether the trainer has a call to make.
func (t *trainer) hasWork() bool {
	p, w := t.peer, t.peer.w
	step := t.nextStep()
	return step > 0 && ((t.recall != 0 && t.recall < step) || (w.now >= p.habits.absentUntil && (step <= w.round || w.now < p.habits.eagerUntil)))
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

// begin computes for a moment, and then makes the next call.
func (t *trainer) begin(step uint64) {
	p, w := t.peer, t.peer.w
	if t.recall != 0 && t.recall < step {
		t.call = &call{step: t.recall}
	} else {
		t.call, p.lastStep = &call{step: step, averaging: true, model: t.model, edition: t.edition, idle: w.now < p.habits.weightlessUntil}, step
		t.call.stage, t.call.sitting = p.member.Schedule().Stage, t.sittingFor(step, t.call.idle)
	}
	t.recall = 0
	thinking := 10*time.Millisecond + w.upTo(150*time.Millisecond)
	if t.call.averaging {
		if thinking += p.habits.slowness; w.lags(int(t.call.stage)) {
			thinking += w.lag.by
		}
	}
	t.think(thinking, func() {})
}

// advance reports whether the call is over.
func (t *trainer) advance() bool {
	c := t.call
	isPiped := c.averaging && t.peer.w.isPipelined()
	if isPiped {
		t.askAhead(c)
	}
	if isPiped && !c.over {
		if isVoid := t.serve(c.sitting); isVoid || t.busy || !c.over {
			return isVoid
		}
	}
	hasContributed := isPiped && !c.idle && !t.peer.script().handsInOnce
	if c.request == nil && c.averaging && !c.handedIn && !hasContributed {
		c.vector = t.gradientFor(c)
		c.request = t.open(t.handIn(c, c.vector))
	} else if c.request == nil {
		c.request = t.open(core.Request{Op: api.OpResult, Step: c.step, Trainer: t.word(c.model)})
	}
	for {
		switch action := t.next(c.request).(type) {
		case core.Inspect:
			c.handedIn = true
			t.offer(c, c.request, action.Inspector, c.vector)
		case core.Finish:
			return t.heed(c, action)
		default:
			return t.despairs(c)
		}
	}
}

// despairs reports whether the trainer gives up on a result. It does only if no copy is left to fetch.
func (t *trainer) despairs(c *call) bool {
	p, outcome := t.peer, t.peer.member.Outcome(c.step)
	if outcome == nil || c.request.isBlocked || t.busy {
		return false
	}
	if !c.fetching {
		c.fetching, c.fetchingSince = true, p.w.now
		p.w.say(p.name, "fetches the result of step %d", c.step)
	}
	if p.w.now-c.fetchingSince <= 2*time.Second || p.w.judge.isWithinReach(outcome.Receipt) {
		return false
	}
	p.w.say(p.name, "gives up on the result of step %d, of which faults have left it no copy", c.step)
	return true
}

// heed takes a reply, and reports whether the call is over.
func (t *trainer) heed(c *call, end core.Finish) bool {
	p, w := t.peer, t.peer.w
	if end.Receipt != nil {
		if w.judge.told(p, c.step, end.Receipt); c.averaging && !c.handedIn {
			t.noteReturn(c.step)
		}
	}
	switch code := codeOf(end); {
	case code == "":
		w.judge.delivered(p, end.Receipt, c.request.result, c.fetching)
		if c.model.at != nil {
			t.apply(end, c.request.result)
		}
		if p.habits.updateTakes > 0 {
			t.think(p.habits.updateTakes, func() {})
		}
	case code == api.CodeAborted, code == api.CodeDropped:
		w.say(p.name, "learns that step %d has no average with its data", c.step)
		if code == api.CodeDropped && w.chance(0.5) {
			t.recall = c.step
		}
	case code == api.CodeBadInput, code == api.CodeUnavailable, c.fetching && end.Receipt != nil:
		w.say(p.name, "is told in step %d, and asks again: %v", c.step, end.Err)
		c.request, c.fetching = nil, false
		t.think(time.Millisecond, func() {})
		return false
	default:
		w.say(p.name, "gives step %d up: %v", c.step, end.Err)
	}
	return true
}

// gradientFor makes a fresh one.
func (t *trainer) gradientFor(c *call) gradient {
	p, w, stage := t.peer, t.peer.w, c.stage
	if c.model.at != nil {
		stage = c.model.at.Stage
	} else if w.isPipelined() {
		stage = p.member.Schedule().Stage
	}
	g := gradient{data: w.gradient(stage), weight: cmp.Or(p.weight, pick(w.dice, 1, 32, 0.1+w.Float64(), 4096))}
	if w.isPipelined() {
		if g.weight = float64(c.tally.Finished); w.settings.Pipeline.Ring && len(c.finished) > 0 && c.finished[0].stage%int(w.settings.Stages) == 0 {
			g.weight = (g.weight + float64(c.losses)) / 2
		}
	} else if w.now < p.habits.weightlessUntil {
		g.weight = 0
	}
	if w.rogue != nil {
		g.weight = p.plausible(g.data, stage, c.step, g.weight)
	}
	if w.now < p.habits.absurdUntil {
		g.weight, g.absurdity = p.habits.absurdity.spoil(w, g.data, g.weight)
	}
	if w.now < p.habits.badUntil {
		binary.LittleEndian.PutUint32(g.data[4*w.IntN(len(g.data)/4):], math.Float32bits(float32(math.NaN())))
	}
	return g
}

// handIn is the request to average a gradient. One without a state names its stage, unless its tasks do.
func (t *trainer) handIn(c *call, g gradient) core.Request {
	r := core.Request{Op: api.OpAverage, Step: c.step, Trainer: t.word(c.model), Weight: g.weight}
	if c.serial != 0 {
		r.Op, r.Serial = api.OpContribute, c.serial
	}
	switch w := t.peer.w; {
	case c.model.at != nil:
		if t.peer.claimed = c.model; w.rogue != nil {
			r.Loss = new(w.rogue.loss())
		}
	case !w.isPipelined():
		r.Stage = &c.stage
	}
	return r
}

// noteReturn takes a step for which the trainer hands in.
func (t *trainer) noteReturn(step uint64) {
	if w := t.peer.w; w.now > w.calmAt && step > w.judge.lastStormyRound {
		t.backIn = cmp.Or(t.backIn, max(step, w.round))
		if t.onTimeIn == 0 && !w.judge.ranOutOnStormyClock(t.peer, step) {
			t.onTimeIn = max(step, w.round)
		}
	}
}

// offer has a gradient inspected, and gives it to the core.
func (t *trainer) offer(c *call, r *request, inspector member.Inspector, g gradient) {
	p, w, life, countsFrom := t.peer, t.peer.w, t.life, t.peer.w.now
	t.noteReturn(c.step)
	t.inspect(r, inspector, g.data, func(input member.Input, err error) {
		if t.life != life {
			t.hangUp(r)
			return
		}
		if !w.hasTarget { // only a target counts the inspection's time
			countsFrom = w.now
		}
		if c.model.at != nil {
			p.claimed = c.model
			w.judge.shown(p, c.model)
		}
		if err != nil {
			w.say(p.name, "is refused for step %d: %v", c.step, err)
		}
		if isTaken := r.Offer(p.clock(), input, err); isTaken {
			t.noteHandIn(c, input.Contribution, g, countsFrom)
		}
		if w.now < p.habits.scribblingUntil {
			p.soon(w.upTo(200*time.Millisecond), func() { g.data[w.IntN(len(g.data))] ^= 1 })
		}
		if w.now < p.habits.twiceUntil && w.chance(0.7) {
			p.soon(w.upTo(500*time.Millisecond), func() { t.handInAgain(c, life, r.Serial) })
		}
	})
}

func (t *trainer) noteHandIn(c *call, named allreduce.Contribution, g gradient, countsFrom time.Duration) {
	p, w := t.peer, t.peer.w
	w.say(p.name, "hands in %016x for step %d, with weight %g", named.HandIn, c.step, named.Weight)
	if t.doubted != 0 && t.doubted == t.model.number && c.model.at != nil {
		w.judge.violate(nobodyWins, "%s hands in for step %d on a state that is in doubt", p.name, c.step)
	}
	sum := p.fold(c, g, named.Weight)
	g = sum.gradient
	w.judge.handedIn(p, c.step, named, g.data)
	w.judge.offered(p, c.step, named, g.absurdity, countsFrom)
	w.judge.madeBy(p, sum, named)
	w.strikeAt(handingIn)
}

// handInAgain offers another gradient for a call's step, and waits for no reply.
func (t *trainer) handInAgain(c *call, life int, serial uint64) {
	if t.life != life {
		return
	}
	g := t.gradientFor(c)
	asked := t.handIn(c, g)
	if serial != 0 {
		asked.Op, asked.Serial = api.OpContribute, serial
	}
	r := t.open(asked)
	if action, isWanted := r.Advance(t.peer.clock()).(core.Inspect); isWanted {
		t.offer(c, r, action.Inspector, g)
	} else {
		t.hangUp(r)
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
	return w.enlargeExtras(stage, data)
}
