package stepsearch

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// This file has the real cores as the search drives them.

type event uint8

const (
	obeys event = iota
	receives
	finishes
	refuses
	leavesOut
	poisons
	leaves
	fails
	retries
	shuns

	hears
	learns
	ticks
)

var mishaps = map[event]worker.Result{refuses: {IsRefused: true}, leavesOut: {IsLeftOut: true}, poisons: {Data: poison}}

// A letter is a request or a parcel.
type letter struct {
	request *worker.Request
	parcel  *worker.Parcel
}

func (l letter) route() worker.Route {
	if l.request != nil {
		return l.request.Route
	}
	return l.parcel.Route
}

func (l letter) String() string {
	r := l.route()
	about := fmt.Sprintf("of step %d from worker %d to worker %d", r.Step, r.From.Peer, r.To.Peer)
	if l.request != nil {
		return fmt.Sprintf("a request %s, for outputs %v and gradients %v", about, slices.Collect(l.request.Outputs.All()), l.request.Gradients)
	}
	return fmt.Sprintf("a parcel %s, for cell %d, gradient %t, trace %v", about, l.parcel.Cell, l.parcel.IsGradient, l.parcel.Trace)
}

// A volunteer is a worker with its trainer, which takes a task as soon as there is one.
type volunteer struct {
	worker  *worker.Worker
	trainer *trainer
	task    *worker.Task
	made    []contribution
	once    bool
	// refusedIn has the steps in which it has refused a pass.
	refusedIn []step.Key
	isLeaving bool
	// closedThrough is the last step, by its entry, for which this trainer has begun to contribute.
	closedThrough uint64
}

func (v *volunteer) begin(task worker.Task) {
	if task.Entry <= v.closedThrough {
		violate("worker %v has a task of step %d, whose base its trainer lacks", v.trainer.id, task.Step)
	}
	if v.task = &task; v.once && task.Kind == worker.Contribute {
		v.closedThrough = task.Entry
	}
}

type contribution struct {
	step.Key
	step.Contribution
}

type workerInput struct {
	event event
	id    id // of the order or the letter
}

type workerOutput struct {
	letters []id
	isTaken bool
}

type workerView struct {
	report, sums, made id
	version            uint64
	task               *worker.Task
	// cannot has the steps for which it is no worker any more.
	cannot func(step.Key) bool
}

type workerMachine = machine[*volunteer, workerInput, workerOutput, workerView]

func nameOf(i int) step.Worker { return step.Worker{Peer: uint64(i), Incarnation: 1} }

func (s *search) newWorker(i int, kind kind) *workerMachine {
	fresh := func() *volunteer {
		v := &volunteer{once: kind.Once, worker: worker.New(nameOf(i), kind.Config), trainer: newTrainer(nameOf(i), s.stageOf[i], s.config.Stages, kind.hasMasks)}
		v.worker.Window = max(1, s.window)
		return v
	}
	look := func(v *volunteer) workerView {
		report, refusedIn, isLeaving, closedThrough := v.worker.Report(), v.refusedIn, v.isLeaving, v.closedThrough
		for i := range report.Steps {
			report.Steps[i].Queued = 0 // it matters only as time passes
		}
		return workerView{
			report: s.reports.id(report), sums: s.sums.id(v.trainer.sums), made: s.made.id(v.made), version: report.Version,
			task: v.task,
			cannot: func(key step.Key) bool {
				return isLeaving || slices.Contains(refusedIn, key) || (closedThrough > 0 && key.Entry <= closedThrough)
			},
		}
	}
	return &workerMachine{fresh: fresh, apply: s.applyToWorker, look: look}
}

func (s *search) applyToWorker(v *volunteer, input workerInput) (output workerOutput) {
	switch w := v.worker; input.event {
	case shuns:
		for _, peer := range w.Awaited() {
			w.Shun(peer)
		}
	case obeys:
		w.Obey(s.orders.at(input.id))
	case receives:
		if l := s.letters.at(input.id); l.request != nil {
			w.Request(*l.request)
		} else {
			output.isTaken = w.Receive(*l.parcel)
		}
	case finishes:
		if c := w.Done(*v.task, v.trainer.run(*v.task)); c != nil {
			v.made = append(v.made, contribution{v.task.Key, *c})
		}
		v.task = nil
	case refuses, leavesOut, poisons:
		w.Done(*v.task, v.trainer.runBadly(*v.task, mishaps[input.event]))
		v.refusedIn, v.task = append(v.refusedIn, v.task.Key), nil
	case leaves:
		w.Leave()
		v.isLeaving = true
	case fails:
		w.Fail()
		v.task, v.closedThrough = nil, 0
		clear(v.trainer.graphs)
	case retries:
		for _, peer := range w.Awaited() {
			w.Retry(peer)
		}
	}
	for v.task == nil {
		task, exists := v.worker.Next(math.MaxUint64)
		if !exists {
			break
		}
		if task.Kind < worker.Forget {
			v.begin(task)
		} else {
			v.trainer.run(task)
		}
	}
	v.worker.News()
	requests, parcels := v.worker.Outbox()
	for _, request := range requests {
		output.letters = append(output.letters, s.letters.id(letter{request: &request}))
	}
	for _, parcel := range parcels {
		output.letters = append(output.letters, s.letters.id(letter{parcel: &parcel}))
	}
	return output
}

type leaderInput struct {
	event event
	id    id // of the report or the entry
	sight sight
}

type leaderView struct {
	proposal id
	orders   [mostWorkers]id
	// complete has the members of each round that has all of them.
	complete []roundMembers
	isIdle   bool
}

type roundMembers struct {
	key     step.Key
	stage   int
	members bits
}

type leaderMachine = machine[*step.Queue, leaderInput, []step.Worker, leaderView]

func (s *search) newLeader() *leaderMachine {
	look := func(q *step.Queue) (view leaderView) {
		if proposal := q.Proposal(); proposal != nil {
			view.proposal = s.entries.id(*proposal)
		}
		for i := range s.stageOf {
			view.orders[i] = s.orders.id(q.Order(nameOf(i)))
		}
		for _, open := range q.Open() {
			for stage := range s.config.Stages {
				if members, areAll := open.Members(stage); areAll {
					view.complete = append(view.complete, roundMembers{open.Key(), stage, bitsOf(members)})
				}
			}
		}
		view.isIdle = len(q.Open()) == 0
		return view
	}
	return &leaderMachine{fresh: func() *step.Queue { return step.New(s.config.Config, 0, 1) }, apply: s.applyToLeader, look: look}
}

func (s *search) applyToLeader(q *step.Queue, input leaderInput) (news []step.Worker) {
	switch input.event {
	case hears:
		q.Hear(s.reports.at(input.id))
	case learns:
		q.Stored(s.entries.at(input.id))
	case ticks:
		q.Tick(time.Time{}, seenWorld{s, input.sight})
	}
	return q.News()
}

// bits has one for each contribution.
type bits uint32

const mostSerials = 5

func bitOf(id step.ID) bits {
	if id.Serial > mostSerials {
		violate("worker %d contributes again and again", id.Peer)
	}
	return 1 << (id.Peer*mostSerials + id.Serial - 1)
}

func bitsOf(contributions []step.Contribution) (b bits) {
	for _, c := range contributions {
		b |= bitOf(c.ID)
	}
	return b
}

// A sight is all that the conductor knows of the workers and the rounds.
type sight struct {
	unlisted, slow, resting               uint8 // by worker
	made                                  [mostWorkers]id
	delivered, dropped, refused, averaged bits
}

type seenWorld struct {
	*search
	sight
}

func (w seenWorld) IsAwaited(step.Key) bool { return true }

func (w seenWorld) Deadline(step.Key) time.Duration { return time.Hour }

func (w seenWorld) Plan(number, decided uint64) (step.Key, step.Shape, bool) {
	return step.Key{Step: number, Plan: 1, Base: decided}, w.config.Shape, number <= uint64(max(1, w.steps))
}

func (w seenWorld) Roster(step.Key) [][]step.Candidate {
	roster := make([][]step.Candidate, w.config.Stages)
	for i, stage := range w.stageOf {
		candidate := step.Candidate{Worker: nameOf(i), Rate: 1}
		if w.slow>>i&1 == 1 {
			candidate.Rate = 0.01
		}
		candidate.IsExcused = w.resting>>i&1 == 1
		if w.unlisted>>i&1 == 0 {
			roster[stage] = append(roster[stage], candidate)
		}
	}
	return roster
}

func (w seenWorld) Round(key step.Key, stage int) (round step.Round) {
	for _, c := range w.contributions(key, stage) {
		bit := bitOf(c.ID)
		if w.delivered&bit != 0 {
			round.Delivered = append(round.Delivered, c)
		}
		if w.dropped&bit != 0 {
			round.Dropped = append(round.Dropped, c.ID)
		}
		if w.refused&bit != 0 {
			round.Refused = append(round.Refused, c.ID)
		}
		if w.averaged&bit != 0 {
			round.Averaged = append(round.Averaged, c.ID)
		}
	}
	return round
}

func (w seenWorld) contributions(key step.Key, stage int) (all []step.Contribution) {
	for i, own := range w.stageOf {
		for _, c := range w.search.made.at(w.sight.made[i]) {
			if own == stage && c.Key == key {
				all = append(all, c.Contribution)
			}
		}
	}
	return all
}
