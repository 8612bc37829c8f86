package stepsearch

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// parcelBytes is the length of a made-up parcel: a stamp that says where it belongs, and a value.
const parcelBytes = 16

// A Violation is a broken promise.
type Violation string

func (v Violation) Error() string { return "broken promise: " + string(v) }

// violate ends a run. Run and the search catch it.
func violate(format string, args ...any) { panic(Violation(fmt.Sprintf(format, args...))) }

// A place is a cell as the judge knows it, with no help from the cores.
type place struct{ position, microbatch int }

type desk struct {
	key  step.Key
	seat int
}

// A sum is a trainer's own record of what it has added up.
type sum struct {
	desk
	worker step.Worker
	serial uint64 // 0 until it is handed in
	places []place
	weight float64
}

type graph struct {
	desk
	place
}

type pass struct {
	input, output uint64
	counts        bool
}

// poison stands for a parcel of numbers that are not finite.
var poison = make([]byte, parcelBytes)

// A trainer computes with hashes. An output is a hash of its input, and of a mask if the stage draws any.
// A gradient is the activation for which it was made. So a pass can tell whether it was given the right parcel.
type trainer struct {
	id       step.Worker
	stage    int
	stages   int
	hasMasks bool
	masks    uint64
	graphs   map[graph]pass
	sums     []*sum
}

func newTrainer(id step.Worker, stage, stages int, hasMasks bool) *trainer {
	return &trainer{id: id, stage: stage, stages: stages, hasMasks: hasMasks, graphs: map[graph]pass{}}
}

func mix(values ...uint64) (hash uint64) {
	for _, value := range values {
		hash = (hash ^ value ^ 0x2545f4914f6cdd1d) * 0x9e3779b97f4a7c15
		hash ^= hash >> 29
	}
	return hash
}

// stamp is that of the parcels between a position and the one before.
func stamp(task worker.Task, position int, isGradient uint64) uint64 {
	return mix(task.Step, task.Plan, task.Base, task.Entry, uint64(task.Microbatch), uint64(position), isGradient)
}

func pack(stamp, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(make([]byte, 0, parcelBytes), stamp), value)
}

func unpack(task worker.Task, stamp uint64) uint64 {
	if len(task.Data) != parcelBytes || binary.LittleEndian.Uint64(task.Data) != stamp {
		violate("microbatch %d got a parcel of another step, plan, base or cell in position %d", task.Microbatch, task.Position)
	}
	return binary.LittleEndian.Uint64(task.Data[8:])
}

// weightOf differs between microbatches, as their tokens do.
func weightOf(microbatch int) float64 { return float64(100 + microbatch%7) }

func (t *trainer) run(task worker.Task) worker.Result {
	at := graph{desk{task.Key, task.Seat}, place{task.Position, task.Microbatch}}
	if slices.Equal(task.Data, poison) {
		delete(t.graphs, at)
		return worker.Result{IsInputBad: true}
	}
	switch task.Kind {
	case worker.Forward:
		input := t.input(task)
		output := mix(input, uint64(task.Position))
		if t.hasMasks {
			t.masks++
			output = mix(output, t.id.Peer, t.id.Incarnation, t.masks)
		}
		if _, exists := t.graphs[at]; exists {
			violate("microbatch %d has a second graph in position %d", task.Microbatch, task.Position)
		}
		t.graphs[at] = pass{input, output, task.Counts}
		return worker.Result{Data: pack(stamp(task, task.Position+1, 0), output), IsRepeatable: !t.hasMasks}
	case worker.Loss:
		t.count(task, at)
		return worker.Result{Data: pack(stamp(task, task.Position, 1), t.input(task))}
	case worker.Backward:
		forward, exists := t.graphs[at]
		if !exists || forward.output != unpack(task, stamp(task, task.Position+1, 1)) {
			violate("microbatch %d has a backward pass in position %d with the gradient of another forward pass", task.Microbatch, task.Position)
		}
		if forward.counts != task.Counts {
			violate("only one of the two passes of microbatch %d counts in position %d", task.Microbatch, task.Position)
		}
		delete(t.graphs, at)
		t.count(task, at)
		return worker.Result{Data: pack(stamp(task, task.Position, 1), forward.input)}
	case worker.Contribute:
		return t.handIn(task, t.open(at.desk))
	case worker.Forget:
		delete(t.graphs, at)
	case worker.Discard:
		for other := range t.graphs {
			if other.desk == at.desk {
				delete(t.graphs, other)
			}
		}
	}
	return worker.Result{}
}

// runBadly has a task go wrong in the way that a result says. One with Data spoils only what the task sends.
func (t *trainer) runBadly(task worker.Task, mishap worker.Result) worker.Result {
	if mishap.Data == nil {
		delete(t.graphs, graph{desk{task.Key, task.Seat}, place{task.Position, task.Microbatch}})
		return mishap
	}
	result := t.run(task)
	if result.Data != nil {
		result.Data = mishap.Data
	}
	return result
}

func (t *trainer) input(task worker.Task) uint64 {
	if task.Position%t.stages != t.stage {
		violate("a trainer of stage %d has a pass in position %d", t.stage, task.Position)
	}
	if task.Position == 0 {
		return stamp(task, 0, 0)
	}
	return unpack(task, stamp(task, task.Position, 0))
}

func (t *trainer) count(task worker.Task, at graph) {
	if task.Counts {
		open := t.open(at.desk)
		// In order, so that the search takes two sums of the same cells for one.
		i, _ := slices.BinarySearchFunc(open.places, at.place, func(a, b place) int {
			return (a.position-b.position)<<32 + a.microbatch - b.microbatch
		})
		open.places = slices.Insert(open.places, i, at.place)
	}
}

func (t *trainer) open(d desk) *sum {
	i := slices.IndexFunc(t.sums, func(s *sum) bool { return s.desk == d && s.serial == 0 })
	if i < 0 {
		i, t.sums = len(t.sums), append(t.sums, &sum{desk: d, worker: t.id})
	}
	return t.sums[i]
}

func (t *trainer) handIn(task worker.Task, s *sum) worker.Result {
	s.serial = task.Serial
	for _, p := range s.places {
		if p.position < t.stages { // a ring's loss adds no samples
			s.weight += weightOf(p.microbatch)
		}
	}
	return worker.Result{Weight: s.weight}
}

// catch returns the violation or the failed assertion with which a run ends, if any.
func catch(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case Violation:
			err = cause
		case string:
			err = Violation(cause)
		default:
			panic(cause)
		}
	}()
	run()
	return nil
}
