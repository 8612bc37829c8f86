package rig

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// inputs makes the trainers' vectors. It uses their files again, since new pages cost more than the values do.
type inputs struct {
	folder  string
	vectors history.Inputs
	writers limiter
	// Without room for two, the next input is written over the last, between the rounds.
	hasRoomForTwo bool

	mu    sync.Mutex
	files int
	free  []string
}

// newInputs keeps two vectors for each trainer in memory, if they take half of it at most. Otherwise it keeps one,
// and if that takes more too, on the disk.
func (r *Rig) newInputs() *inputs {
	room := math.Inf(1)
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := proc.Meminfo(); err == nil {
			room = float64(*memory.MemTotalBytes/2) / (r.Scenario.Work.VectorMB * 1e6 * float64(r.volunteers()))
		}
	}
	// The trainers' own work gets few cores, so that it takes little from the swarm that is being timed.
	all := &inputs{folder: r.sweeper.Memory, vectors: history.InputsOf(r.Scenario), writers: newLimiter(runtime.NumCPU() / 8), hasRoomForTwo: room >= 2}
	if room < 1 {
		all.folder = r.sweeper.Disk
	}
	if !all.hasRoomForTwo { // then no swarm is being timed meanwhile
		all.writers = newLimiter(runtime.NumCPU())
	}
	return all
}

// An input is a vector in a file, or on its way there.
type input struct {
	path    string
	step    uint64
	vector  history.Vector
	written chan struct{}
	err     error
}

// begin returns an input that is yet to be written.
func (all *inputs) begin(step uint64, vector history.Vector) *input {
	all.mu.Lock()
	defer all.mu.Unlock()
	in := &input{step: step, vector: vector, written: make(chan struct{})}
	if last := len(all.free) - 1; last >= 0 {
		in.path, all.free = all.free[last], all.free[:last]
	} else {
		all.files++
		in.path = filepath.Join(all.folder, fmt.Sprint("input-", all.files))
	}
	return in
}

func (all *inputs) write(in *input, poison float32) {
	defer close(in.written)
	if err := all.vectors.Write(in.path, in.step, in.vector, poison); err != nil {
		in.err = fmt.Errorf("write a trainer's input (is there room in %s?): %w", all.folder, err)
	}
}

func (in *input) wait() error {
	<-in.written
	return in.err
}

// recycle takes back an input that no peer may read any more.
func (all *inputs) recycle(in *input) {
	<-in.written
	all.mu.Lock()
	defer all.mu.Unlock()
	all.free = append(all.free, in.path)
}

// discard removes an input whose request got no final answer. Its peer may still be reading, so it must not change.
func (in *input) discard() {
	_ = os.Remove(in.path) // the sweeper tries again
}

// vector differs with each life, each retake and each of a step's earlier contributions, as a real gradient would.
func (t *trainee) vector(step uint64, earlier int) history.Vector {
	return history.Vector{Seed: history.InputSeed(t.rig.Scenario.Seed, t.peer.Name, step, t.life+int(t.model.retakes.Load())<<16+earlier<<8)}
}

// gradient is the vector as a trainee's conduct makes it, and in the real job the number of its microbatches too.
func (t *trainee) gradient(step uint64, earlier, microbatches int) history.Vector {
	v, work, strikes := t.vector(step, earlier), t.rig.Scenario.Work, t.rig.inForce()
	if work.IsRealJob() && microbatches > 0 {
		mean := float64(work.Microbatches) / float64(max(1, t.status.Load().StagePeers))
		v.Spread = float32(math.Sqrt(mean / float64(microbatches)))
	}
	if strikes.Has(t.host, scenario.Scales) {
		v.Gain = -10
	} else if strikes.Has(t.host, scenario.Flips) {
		v.Gain = -1
	}
	return v
}

// prepare begins to write a step's input, if one is needed and can be known yet. Inputs of steps that the trainee has missed go back.
func (t *trainee) prepare(step uint64) *input {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peer.Weight == 0 || t.prepared == nil || t.rig.Scenario.Work.IsRealJob() {
		return nil
	}
	if in := t.prepared[step]; in != nil {
		return in
	}
	for earlier, in := range t.prepared {
		if earlier+1 < step {
			delete(t.prepared, earlier)
			t.rig.inputs.recycle(in)
		}
	}
	in := t.rig.inputs.begin(step, t.vector(step, 0))
	t.prepared[step] = in
	t.rig.tasks.Go(func() { t.rig.inputs.writers.do(func() { t.rig.inputs.write(in, 0) }) })
	return in
}

// input returns a vector of the step. One that was not prepared is written first.
// If that fails the peer refuses the file, and the next Prepare says why.
func (t *trainee) input(step uint64, vector history.Vector, poison float32) *input {
	t.mu.Lock()
	in := t.prepared[step]
	delete(t.prepared, step)
	t.mu.Unlock()
	if in != nil && in.wait() == nil && in.vector == vector && poison == 0 {
		return in
	}
	if in != nil {
		t.rig.inputs.recycle(in)
	}
	in = t.rig.inputs.begin(step, vector)
	t.rig.inputs.write(in, poison)
	return in
}

func (t *trainee) dropPrepared() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, in := range t.prepared {
		t.rig.inputs.recycle(in)
	}
	t.prepared = nil
}
