package steptime

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// A node is one life of a peer, with its trainer.
type node struct {
	machine
	line
	w    *world
	slot int
	id   step.Worker
	core *worker.Worker
	// believed is the machine as its station has it, and work what the leader has last heard of that.
	believed machine
	work     *pb.WorkReport
	form     crew.Form

	state, firstStep uint64
	isComputing      bool
	moves            uint64
	trainers         int // that it has had

	isListed, isOff, isDead, isFrozen bool
	pausedUntil                       float64
}

func (w *world) start(slot int, m machine) *node {
	n := &node{machine: m, believed: m, w: w, slot: slot, id: step.Worker{Peer: uint64(len(w.byID) + 1), Incarnation: 1}, isListed: true}
	n.believed.up *= 0.8 + 0.25*w.chance.Float64()
	n.believed.computeS *= 1 + w.Misjudged*(2*w.chance.Float64()-1)
	n.core, n.readyAt = worker.New(n.id, worker.Config{KeptBytes: math.MaxInt32}), map[*node]float64{}
	n.work, n.state = n.word(), w.applied
	w.byID[n.id] = n
	n.roughen()
	w.every(reportS, func() bool {
		if n.isRunning() {
			n.report()
		}
		return !n.isDead
	})
	return n
}

func (n *node) isRunning() bool { return !n.isDead && n.w.now >= n.pausedUntil }

func (n *node) toLeaderS() float64 {
	network := &n.w.Network
	return (network.RTTMs[network.SiteIndex(n.w.CoordinatorSites[0])][n.site] + n.AccessMs) / 2000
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

func (n *node) word() *pb.WorkReport {
	m := n.believed
	return &pb.WorkReport{Rate: float32(n.w.rate(m, n.w.flowS)), ComputeS: float32(m.computeS), Link: float32(min(m.up, m.down))}
}

func (n *node) report() {
	w, report, work := n.w, n.core.Report(), n.word()
	report.Pulse = step.Pulse{Moves: n.moves, IsBusy: n.isComputing}
	for i := range report.Steps {
		report.Steps[i].Queued += n.queued(report.Steps[i].Key)
		for _, p := range n.outbox {
			if p.Key == report.Steps[i].Key {
				report.Steps[i].Withhold(p.IsGradient, n.stage+1 == w.Work.Stages)
			}
		}
	}
	w.after(n.toLeaderS(), func() {
		if n.work = work; w.leader != nil {
			w.leader.queue.Hear(report)
		}
	})
}

func (n *node) obey(order step.Order, window int) {
	n.core.Window = window
	n.core.Obey(order)
	n.outbox = slices.DeleteFunc(n.outbox, func(p posted) bool { return !n.core.IsWanted(p.Parcel) })
}

// ability lets a trainer contribute only to the round that is open.
func (n *node) ability(key step.Key) worker.Ability {
	switch {
	case key.Base > n.state:
		return worker.Unable
	case key.Step > n.state+1:
		return worker.Computes
	}
	return worker.Contributes
}

func (n *node) compute() {
	for !n.isComputing && !n.isFrozen {
		task, exists := n.core.NextFor(n.ability)
		if !exists {
			return
		}
		if task.Kind < worker.Forget {
			n.begin(task)
		}
	}
}

func (n *node) begin(task worker.Task) {
	w, tookS, trainer := n.w, contributeS, n.trainers
	if task.Kind != worker.Contribute {
		share := [...]float64{worker.Forward: 1.0 / 3, worker.Backward: 2.0 / 3, worker.Loss: 1}[task.Kind]
		tookS = share * n.computeS * (0.9 + 0.2*w.chance.Float64())
		w.notePass(n, task, share, tookS)
	}
	n.isComputing = true
	w.after(tookS, func() {
		n.do(func() {
			if n.trainers != trainer || n.isFrozen {
				return
			}
			n.isComputing, n.moves = false, n.moves+1
			if c := n.core.Done(task, worker.Result{Weight: n.weight(task), IsRepeatable: !w.HasDropout()}); c != nil {
				n.handIn(task.Key, *c)
			}
		})
	})
}

func (n *node) weight(task worker.Task) float64 {
	if task.Kind != worker.Contribute {
		return 0
	}
	if c := n.core.Contribution(task, 0); c != nil {
		return float64(c.Cells.CountWithout())
	}
	return 0
}

func (n *node) handIn(key step.Key, c step.Contribution) {
	w := n.w
	if t := w.tries[key]; t != nil {
		t.marksOf(n).handedIn = w.now
		if !t.hasHandIn {
			t.hasHandIn = true
			w.strike(key.Step, false)
		}
	}
	n.beginUpload(key, c)
}

func (n *node) deliver(key step.Key, contributions []step.Contribution) {
	w := n.w
	w.after(n.toLeaderS(), func() {
		if t := w.tries[key]; t != nil {
			t.marksOf(n).delivered = w.now
			t.rounds[n.stage].Delivered = append(t.rounds[n.stage].Delivered, contributions...)
		}
	})
}
