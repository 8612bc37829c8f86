package stepsim

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

const (
	reportS = 0.5
	// An uplink changes to an older step's bytes within this.
	sliceS = 0.1
)

// A node is one incarnation of a peer: the shell around a worker, with its trainer and its link.
type node struct {
	Machine
	w       *world
	id      step.Worker
	core    *worker.Worker
	trainer *trainer

	// state is the trainer's, and first the one with which it began.
	state, first  uint64
	version       uint64 // of its order, which has these desks
	desks         []desk
	running       int // tasks
	restarts      int // of the trainer, whose tasks end with it
	closedThrough uint64
	refusedIn     []step.Key
	// mishap is how its next task goes wrong, if it does, and so many more after that.
	mishap  worker.Result
	mishaps int

	uplink          []transfer
	isSending       bool
	downFreeAt      float64
	jam             float64 // how many times slower it is than it should be
	cutFrom         uint64
	cutAt, cutUntil float64
	heardAt         map[uint64]float64

	// rate is what the conductor believes, which is misjudged times the truth. Slowness is how many times longer the trainer takes than it should.
	rate, misjudged, slowness                  float64
	diedAt, pausedUntil, breakFrom, breakUntil float64

	isDead, isListed, isLeaving, isFrozen, isAway bool
}

type transfer struct {
	step   uint64
	bits   float64
	parcel *worker.Parcel
	sent   func()
}

// start runs a machine's next incarnation, which has the latest state.
func (w *world) start(slot int) {
	id := step.Worker{Peer: uint64(slot), Incarnation: 1}
	if old := w.slots[slot]; old != nil {
		id.Incarnation += old.id.Incarnation
	}
	m := w.Machines[slot]
	n := &node{
		Machine: m, w: w, id: id, core: worker.New(id, m.Config), trainer: newTrainer(id, m.Stage, w.Stages, m.HasMasks),
		state: w.decided, first: w.decided, heardAt: map[uint64]float64{}, slowness: 1, jam: 1, misjudged: 1 + w.Misjudged*(2*w.chance.Float64()-1),
		isListed: true,
	}
	w.slots[slot], w.nodes, w.byID[id] = n, append(w.nodes, n), n
	n.estimate()
	w.every(reportS, func() bool {
		if w.now >= n.pausedUntil {
			n.do(n.tick)
		}
		return !n.isDead
	})
}

// estimate is the conductor's, which never learns how much it errs.
func (n *node) estimate() {
	m := n.Machine
	m.ComputeS *= n.slowness
	n.rate = n.w.capacity(m, n.w.floorS) * n.misjudged
}

func (n *node) candidate(key step.Key) step.Candidate {
	c := step.Candidate{Worker: n.id, Rate: n.rate, IsExcused: key.Base < n.first || (n.isAway && n.isLeaving)}
	if n.isAway || (n.w.now > n.breakFrom+1 && n.w.now < n.breakUntil) {
		c.Rate = 0
	}
	return c
}

// isAble is the truth about whether it could still compute for a step, now or after a break.
func (n *node) isAble(key step.Key) bool {
	isClosed := n.isLeaving || (n.Once && key.Entry <= n.closedThrough)
	return n.isListed && !n.isDead && key.Base >= n.first && !isClosed && !slices.Contains(n.refusedIn, key)
}

func (n *node) fromLeaderS() float64 { return n.w.OneWayS[n.w.LeaderSite][n.Site] + n.AccessS }

func (n *node) oneWayS(to *node) float64 {
	return n.w.OneWayS[n.Site][to.Site] + n.AccessS + to.AccessS
}

// do has the peer handle an event, once it runs, and act on what the core then wants.
func (n *node) do(handle func()) {
	switch {
	case n.isDead:
	case n.w.now < n.pausedUntil:
		n.w.after(n.pausedUntil-n.w.now+1e-6, func() { n.do(handle) })
	default:
		handle()
		n.compute()
		n.post()
		if n.core.News() {
			n.report()
		}
	}
}

func (n *node) tick() {
	n.report()
	for _, peer := range n.core.Awaited() {
		if n.w.now-n.heardAt[peer] > n.w.RetryS {
			n.heardAt[peer] = n.w.now
			n.core.Retry(peer)
		}
	}
	if n.isCutFrom(n.cutFrom) && n.w.now > n.cutAt+n.w.NoticeS {
		n.core.Shun(n.cutFrom)
	}
	kept := n.core.BytesKept()
	if kept < 0 || kept > n.KeptBytes {
		violate("worker %v keeps %d bytes, and may keep %d", n.id, kept, n.KeptBytes)
	}
	n.w.tally.MostKept = max(n.w.tally.MostKept, kept/parcelBytes)
}

func (n *node) isCutFrom(peer uint64) bool { return peer == n.cutFrom && n.w.now < n.cutUntil }

func (n *node) report() {
	w, report := n.w, n.core.Report()
	for i := range report.Steps {
		if n.downFreeAt > w.now+sliceS {
			report.Steps[i].Queued++
		}
		for _, t := range n.uplink {
			if t.parcel != nil && t.parcel.Key == report.Steps[i].Key {
				report.Steps[i].Queued++
			}
		}
	}
	w.send(n.fromLeaderS(), func() {
		if w.leader != nil {
			w.leader.hear(report)
		}
	})
}

func (n *node) obey(order step.Order) {
	n.core.Obey(order)
	n.uplink = slices.DeleteFunc(n.uplink, func(t transfer) bool { return t.parcel != nil && !n.core.IsWanted(*t.parcel) })
	if order.Version < n.version {
		return
	}
	n.version, n.desks = order.Version, nil
	for _, a := range order.Steps {
		n.desks = append(n.desks, desk{a.Key, a.Seat.Number})
	}
	if len(order.Steps) > 0 {
		share := float64(order.Steps[len(order.Steps)-1].Holds.CountWithout()) / n.w.floorS
		n.core.Window = max(1, int(math.Ceil(share*n.w.WindowS)))
	}
	if len(order.Steps) == 0 && n.isLeaving {
		n.w.end(n, 0)
	}
}

func (n *node) compute() {
	for n.running < n.GPUs && !n.isFrozen && n.w.now >= n.breakUntil {
		task, exists := n.core.Next(n.state)
		if !exists {
			return
		}
		if task.Kind >= worker.Forget {
			n.trainer.run(task)
			continue
		}
		n.begin(task)
	}
}

func (n *node) begin(task worker.Task) {
	if task.Base < n.first || task.Base > n.state || (n.Once && task.Entry <= n.closedThrough) {
		violate("worker %v has a task of step %d, whose base its trainer lacks", n.id, task.Step)
	}
	tookS := contributeS
	if task.Kind == worker.Contribute {
		n.closedThrough = max(n.closedThrough, task.Entry)
	} else {
		share := [...]float64{worker.Forward: 1.0 / 3, worker.Backward: 2.0 / 3, worker.Loss: 1}[task.Kind]
		tookS = share * n.ComputeS * n.slowness
		if t := n.w.tries[task.Key]; t != nil {
			t.passes += share
			if task.Counts && task.Kind != worker.Forward {
				t.countedAt = n.w.now
			}
		}
	}
	n.running++
	restarts := n.restarts
	n.w.after(tookS, func() {
		n.do(func() {
			if n.restarts == restarts && !n.isFrozen {
				n.running--
				n.finish(task)
			}
		})
	})
}

func (n *node) finish(task worker.Task) {
	var result worker.Result
	switch isPass := task.Kind != worker.Contribute; {
	case !slices.Contains(n.desks, desk{task.Key, task.Seat}): // its graph may be discarded by now
	case n.mishap.IsRefused || (isPass && (n.mishap.IsLeftOut || n.mishap.IsInputBad || n.mishap.Data != nil)):
		result = n.trainer.runBadly(task, n.mishap)
		n.noteRefusal(task.Key)
		if t := n.w.tries[task.Key]; t != nil && result.IsLeftOut {
			t.leftOut[task.Microbatch]++
		}
		if n.mishaps--; n.mishaps < 0 {
			n.mishap, n.mishaps = worker.Result{}, 0
		}
	default:
		result = n.trainer.run(task)
	}
	if c := n.core.Done(task, result); c != nil {
		n.transmit(task.Step, n.w.contributionBits(n.Machine), nil, func() {
			n.w.after(n.fromLeaderS(), func() {
				if t := n.w.tries[task.Key]; t != nil {
					t.rounds[n.Stage].Delivered = append(t.rounds[n.Stage].Delivered, *c)
				}
			})
		})
	}
}

func (n *node) noteRefusal(key step.Key) {
	n.refusedIn = append(n.refusedIn, key)
	if t := n.w.tries[key]; t != nil {
		t.refusals++
	}
}

func (n *node) post() {
	w := n.w
	requests, parcels := n.core.Outbox()
	for _, request := range requests {
		to := w.byID[request.To.Worker]
		w.tally.Requests++
		n.heardAt[to.id.Peer] = w.now
		w.send(n.oneWayS(to), func() { to.do(func() { to.core.Request(request) }) })
	}
	for _, parcel := range parcels {
		to, bits := w.byID[parcel.To.Worker], forthBits*w.ActivationValues
		if parcel.IsGradient {
			bits = backBits * w.ActivationValues
		}
		if i := slices.IndexFunc(n.uplink, func(t transfer) bool { return t.parcel != nil && parcel.Repeats(*t.parcel) }); i >= 0 {
			*n.uplink[i].parcel = parcel
			continue
		}
		n.transmit(parcel.Step, bits, &parcel, func() {
			w.send(n.oneWayS(to), func() {
				to.downFreeAt = max(w.now, to.downFreeAt+bits/to.Down)
				if to.downFreeAt == w.now {
					to.do(func() { to.receive(parcel) })
				} else {
					w.after(to.downFreeAt-w.now, func() { to.do(func() { to.receive(parcel) }) })
				}
			})
		})
	}
}

func (n *node) receive(parcel worker.Parcel) {
	if n.isCutFrom(parcel.From.Peer) {
		return
	}
	n.heardAt[parcel.From.Peer] = n.w.now
	if n.core.Receive(parcel) {
		judgeSender(n.w.ledger, n.version, parcel.Key, parcel.From)
	}
}

// transmit queues bits for the uplink, which sends the oldest step's first. The last two may be nil.
func (n *node) transmit(number uint64, bits float64, parcel *worker.Parcel, sent func()) {
	i := len(n.uplink)
	for i > 0 && n.uplink[i-1].step > number {
		i--
	}
	n.uplink = slices.Insert(n.uplink, i, transfer{number, bits, parcel, sent})
	n.pump()
}

func (n *node) pump() {
	if n.isSending || len(n.uplink) == 0 {
		return
	}
	next := n.uplink[0]
	if most := sliceS * n.Up / n.jam; next.bits > most {
		n.uplink[0].bits -= most
		next = transfer{bits: most}
	} else {
		n.uplink = n.uplink[1:]
	}
	n.isSending = true
	n.w.after(next.bits*n.jam/n.Up+max(0, n.pausedUntil-n.w.now), func() {
		if n.isDead {
			return
		}
		if n.isSending = false; next.sent != nil {
			next.sent()
		}
		n.pump()
	})
}
