package team

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/trainer"
)

// A worker is one trainer, for one step's tasks.
type worker struct {
	*call
	passes      int // that it has been given, or will be for the microbatches that it holds
	answered    int
	tookS       float64 // for those
	freeAt      time.Time
	forget      []uint64 // with its next task
	contributed int      // of its finished microbatches
}

// A foreman shares tasks out so that all trainers work equally long. A backward pass goes where its forward pass went.
type foreman struct {
	mu      sync.Mutex
	workers []*worker
	holders map[uint64]*worker // by microbatch
	writing sync.Mutex         // to the peer
	lastS   float64            // stands in for the passes of a trainer that has done none
}

func newForeman(calls []*call) *foreman {
	f := &foreman{holders: map[uint64]*worker{}, lastS: 1}
	for _, one := range calls {
		f.workers = append(f.workers, &worker{call: one})
	}
	return f
}

// assign leaves the task only what its trainer is to forget.
func (f *foreman) assign(event string, task *trainer.Task) given {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, microbatch := range task.Forget {
		if w := f.holders[microbatch]; w != nil {
			w.forget, w.passes = append(w.forget, microbatch), w.passes-1
			delete(f.holders, microbatch)
		}
	}
	w := f.holders[task.Microbatch]
	if w == nil {
		w = slices.MinFunc(f.workers, func(a, b *worker) int { return cmp.Compare(f.loadS(a), f.loadS(b)) })
	}
	switch event {
	case trainer.EventForward:
		f.holders[task.Microbatch], w.passes = w, w.passes+2
	case trainer.EventBackward:
		delete(f.holders, task.Microbatch)
	default:
		w.passes++
	}
	task.Forget, w.forget = w.forget, nil
	return given{worker: w, microbatch: task.Microbatch, counts: event == trainer.EventBackward && !task.Repeat}
}

// loadS is how long a trainer will have worked in this step, with one more pass.
func (f *foreman) loadS(w *worker) float64 {
	return float64(w.passes+1) * cmp.Or(w.tookS/float64(max(1, w.answered)), f.lastS)
}

// note returns an answer's head as that of one trainer that is as quick as all together, and needs tasks ahead for each.
func (f *foreman) note(task given, a answer) trainer.Answer {
	f.mu.Lock()
	defer f.mu.Unlock()
	w := task.worker
	if a.OtherOutput { // it still has the graph, and another gradient follows
		f.holders[task.microbatch], w.passes = w, w.passes+1
	} else if task.counts && !a.Lost && !a.BadInput && !a.Refused {
		w.finished++
	}
	if f.lastS = a.TookS; f.lastS <= 0 {
		f.lastS = max(time.Microsecond, min(a.at.Sub(task.at), a.at.Sub(w.freeAt))).Seconds()
	}
	w.answered, w.tookS, w.freeAt = w.answered+1, w.tookS+f.lastS, a.at
	a.TookS, a.BesideS = f.lastS/float64(len(f.workers)), a.BesideS+queuedPasses*f.lastS
	return a.Answer
}

// askAll gives each trainer the peer's call for a contribution, with the tally of its own sum.
func (f *foreman) askAll(event trainer.Reply) {
	for _, w := range f.workers {
		f.mu.Lock()
		event.Tally, w.contributed = &trainer.Tally{Finished: w.finished - w.contributed}, w.finished
		f.mu.Unlock()
		w.Tell(event)
	}
}

// beat tells the peer that the machine's trainer is alive while all of them are, until done is closed.
func (f *foreman) beat(peer upstream, done <-chan struct{}) {
	ticker := time.NewTicker(trainer.AliveEvery / 2)
	defer ticker.Stop()
	for {
		if !slices.ContainsFunc(f.workers, func(w *worker) bool { return !w.isAlive(time.Now()) }) {
			f.writing.Lock()
			_ = pass(peer, trainer.Answer{Alive: true}, nil, 0, nil) // relay notices a peer that has gone
			f.writing.Unlock()
		}
		select {
		case <-done:
			return
		case <-ticker.C:
		}
	}
}

// Backward passes come in runs for one trainer, and answers leave in order. So many tasks for each keep the others busy.
const queuedPasses = 4

type given struct {
	worker     *worker
	microbatch uint64
	at         time.Time
	counts     bool // as finished, unless it is lost
}

func hasTasks(r trainer.Request) bool { return r.Op == trainer.OpPipeline || r.Op == trainer.OpTrial }

// relay gives every event to all trainers, and each task to one. It returns the final reply, or nil.
func relay(peer upstream, v verdict) *trainer.Reply {
	f, tasks, room := newForeman(v.calls), make(chan given, 16*MostTrainers), newRoom()
	if hasTasks(v.request) {
		for _, one := range v.calls { // the others' sums are of no use without its own
			defer context.AfterFunc(one.ctx, func() { peer.Close() })()
		}
	}
	go f.collect(peer, tasks)
	defer close(tasks)
	if v.request.Contributes && !v.request.Idle {
		done := make(chan struct{})
		defer close(done)
		go f.beat(peer, done)
	}
	reply := peer.await(func(event trainer.Reply) error {
		if event.Event == trainer.EventContribute {
			f.askAll(event)
			return nil
		}
		if event.Task == nil {
			for _, one := range v.calls {
				one.Tell(one.own(event))
			}
			return nil
		}
		task := f.assign(event.Event, event.Task)
		task.at = time.Now()
		tasks <- task
		return pass(task.worker.Conn, event, peer.incoming, event.Task.Bytes, room())
	})
	if hasTasks(v.request) && slices.ContainsFunc(v.calls, func(one *call) bool { return caller.Check(one.Conn) != nil || one.isGone() }) {
		return outOfStep(nil).reply
	}
	return reply
}

// collect gives the peer the answers in the order of its tasks. If the peer refuses one, it says why.
func (f *foreman) collect(peer upstream, tasks <-chan given) {
	room := newRoom()
	for task := range tasks {
		select {
		case a := <-task.worker.answers:
			f.writing.Lock()
			err := pass(peer, f.note(task, a), a.output, a.Bytes, room())
			f.writing.Unlock()
			if close(a.taken); err != nil {
				return
			}
		case <-task.worker.ctx.Done():
			return
		}
	}
}

// newRoom gives a buffer that stays in a core's cache.
func newRoom() func() []byte { return sync.OnceValue(func() []byte { return make([]byte, 256<<10) }) }

// pass writes a line, and copies the bytes that follow it.
func pass(to io.Writer, head any, from io.Reader, count int, room []byte) error {
	err := json.NewEncoder(to).Encode(head)
	for ; count > 0 && err == nil; count -= len(room) {
		room = room[:min(len(room), count)]
		if _, err = io.ReadFull(from, room); err == nil {
			_, err = to.Write(room)
		}
	}
	return err
}
