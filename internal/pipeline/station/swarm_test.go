package station

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
	"github.com/commonweal/swarmweave/internal/step/worker"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	instant     = 10 * time.Millisecond
	parcelBytes = 40_000
	relayID     = 99
)

// A swarm is some stations under a real queue, with made-up trainers, links and rounds. It is their member, and the queue's world.
type swarm struct {
	t     testing.TB
	now   time.Time
	shape step.Shape
	queue *step.Queue
	nodes []*node
	relay *Station // if there is one, all frames cross it

	plan, decided uint64
	values        int                                // of a vector
	delivered     map[step.Key][][]step.Contribution // by stage
	fences        []step.Fault
	latency       time.Duration
	flying        []flight
	// rate is the pipeline's, as orders have it. An uplink carries so many bytes a second, or any number if that is 0.
	rate, uplink float64
	freeAt       map[*Station]time.Time
	// tamper may change a frame, or drop it.
	tamper    func(hop uint64, f *wire.Frame) (arrives bool)
	isGarbled bool // so inputs may be wrong
	parcels   int  // that have begun to leave their senders
}

type flight struct {
	at       time.Time
	from, to uint64
	frame    wire.Frame
}

// A node is a station with its trainer, whose outputs repeat a byte that names their microbatch and place.
type node struct {
	*Station
	stage  int
	memory *budget.Budget
	sitter Sitter
	takes  time.Duration // for each pass
	beats  bool
	isDead bool

	frozenUntil time.Time
	sitting     *Sitting
	task        *Task
	doneAt      time.Time
	graphs      map[uint64]bool
	sum         []uint64 // the cells of its backward passes and losses
	repeats     int
	faults      []Fault
	// answer may change what the trainer says.
	answer func(*Task, *Answer)
}

func newSwarm(t testing.TB, shape step.Shape, each int) *swarm {
	w := &swarm{
		t: t, now: time.Unix(1e9, 0), shape: shape, plan: 1, latency: 2 * instant, delivered: map[step.Key][][]step.Contribution{},
		queue: step.New(step.Config{Depth: 1}, 0, 1), freeAt: map[*Station]time.Time{},
	}
	for i := range shape.Stages * each {
		w.nodes = append(w.nodes, w.newNode(uint64(i+1), 1, i/each))
	}
	return w
}

func (w *swarm) newNode(id, life uint64, stage int) *node {
	n := &node{Station: New(id, life<<32|id, w), stage: stage, memory: budget.New(64 << 20), sitter: Sitter{Contributes: true}, takes: 2 * instant, beats: true}
	n.HoldWithin(n.memory)
	n.Trial(2 * n.takes)
	return n
}

func (w *swarm) Schedule() *allreduce.Schedule {
	return &allreduce.Schedule{Schedule: &pb.Schedule{Plan: w.plan, Step: w.decided + 1}, Layout: vector.Layout{Values: w.values}}
}
func (w *swarm) IsPast(number uint64) bool { return number <= w.decided }
func (w *swarm) IsAwaited(step.Key) bool   { return true }

func (w *swarm) Deadline(step.Key) time.Duration { return time.Minute }

func (w *swarm) Plan(number, decided uint64) (step.Key, step.Shape, bool) {
	return step.Key{Step: number, Plan: w.plan, Base: decided}, w.shape, true
}

func (w *swarm) Roster(step.Key) [][]step.Candidate {
	roster := make([][]step.Candidate, w.shape.Stages)
	for _, n := range w.nodes {
		if !n.isDead {
			c := step.Candidate{Worker: n.self, Rate: 10, IsExcused: n.isLeaving}
			if n.sitting != nil && n.sitting.fault != "" {
				c.Rate = 0
			}
			roster[n.stage] = append(roster[n.stage], c)
		}
	}
	return roster
}

// Round has the average of whatever the step wants.
func (w *swarm) Round(key step.Key, stage int) (r step.Round) {
	if w.delivered[key] != nil {
		r.Delivered = w.delivered[key][stage]
	}
	members, _ := w.queue.Open()[0].Members(stage)
	for _, member := range members {
		r.Averaged = append(r.Averaged, member.ID)
	}
	return r
}

// finish runs until one more step has committed, and returns how long that took.
func (w *swarm) finish() time.Duration {
	w.t.Helper()
	began := w.now
	for last := w.decided; w.decided == last; w.tick() {
		if w.now.Sub(began) > 10*time.Minute {
			w.t.Fatalf("step %d does not end", last+1)
		}
	}
	return w.now.Sub(began)
}

func (w *swarm) run(d time.Duration) {
	for range d / instant {
		w.tick()
	}
}

func (w *swarm) tick() {
	w.now = w.now.Add(instant)
	w.lead()
	flying := w.flying
	w.flying = nil
	for _, f := range flying {
		switch s := w.station(f.to); {
		case f.at.After(w.now):
			w.flying = append(w.flying, f)
		case s != nil:
			s.Receive(w.now, f.from, f.frame)
		}
	}
	for _, n := range w.nodes {
		if !n.isDead {
			w.train(n)
			w.send(n.Station)
		}
	}
	if w.relay != nil {
		w.send(w.relay)
	}
}

func (w *swarm) station(id uint64) *Station {
	if id == relayID {
		return w.relay
	}
	if id-1 < uint64(len(w.nodes)) && !w.nodes[id-1].isDead {
		return w.nodes[id-1].Station
	}
	return nil
}

// lead exchanges reports and orders at a beat, and at once when there is news.
func (w *swarm) lead() {
	isBeat := w.now.UnixNano()%int64(250*time.Millisecond) == 0
	for _, n := range w.nodes {
		if hasNews := n.News(); !n.isDead && (hasNews || isBeat) {
			w.queue.Hear(message.ToReport(n.Report(w.now), n.self, func(step.Key) int { return w.shape.Width(n.stage) }))
		}
	}
	if w.queue.Tick(w.now, w); w.queue.Proposal() != nil {
		entry := *w.queue.Proposal()
		for _, r := range entry.Records {
			for _, fence := range r.Fences {
				w.fences = append(w.fences, fence.Fault)
			}
			if r.Abort != nil {
				w.t.Fatalf("step %d aborts: %s", r.Step, r.Abort.Detail)
			}
		}
		w.decided += uint64(len(w.queue.Stored(entry)))
	}
	news := w.queue.News()
	for _, n := range w.nodes {
		if isBeat || slices.Contains(news, n.self) {
			n.Steer(w.now, 1, w.order(n))
		}
	}
}

func (w *swarm) order(n *node) *pb.WorkOrder {
	order := message.FromOrder(w.queue.Order(n.self))
	order.Rate = float32(w.rate)
	order.Window, order.Pipeline = 8, &pb.Pipeline{Microbatches: uint32(w.shape.Microbatches), ActivationBytes: parcelBytes}
	for _, other := range w.nodes {
		if w.relay != nil {
			order.Neighbours = append(order.Neighbours, &pb.Neighbour{Id: other.self.Peer, Hop: relayID, SealKey: other.sealKey.PublicKey().Bytes()})
		}
	}
	return order
}

func (w *swarm) send(s *Station) {
	if w.now.UnixNano()%int64(TickEvery) == 0 {
		s.Tick(w.now)
	}
	for {
		var write Write
		if turn, _ := s.Next(w.now, func(uint64) bool { return true }); turn != nil && !w.freeAt[s].After(w.now) {
			write = s.Take(w.now, turn, chunkBytes)
		}
		if w.uplink > 0 && write.bytes > 0 {
			w.freeAt[s] = w.now.Add(time.Duration(float64(write.bytes) / w.uplink * float64(time.Second)))
		}
		for _, f := range write.Frames {
			if f.Kind != wire.Note && f.Chunk == 0 && s != w.relay {
				w.parcels++
			}
			w.carry(s.self.Peer, write.Hop, f)
		}
		for _, letter := range s.Letters() {
			w.carry(s.self.Peer, letter.Hop, letter.Frame)
		}
		if len(write.Frames) == 0 {
			return
		}
	}
}

func (w *swarm) carry(from, hop uint64, f wire.Frame) {
	if w.tamper == nil || w.tamper(from, &f) {
		w.flying = append(w.flying, flight{w.now.Add(w.latency), from, hop, f})
	}
}

func cargo(microbatch uint64, position int, isGradient bool) []byte {
	mark := byte(microbatch)*16 + byte(position)*2
	if isGradient {
		mark++
	}
	return bytes.Repeat([]byte{mark}, parcelBytes)
}

func (w *swarm) train(n *node) {
	if w.now.Before(n.frozenUntil) {
		return
	}
	if n.sitting == nil {
		n.sitting, n.graphs, n.sum = n.Sit(w.now, w.decided+1, n.sitter), map[uint64]bool{}, nil
	}
	if n.beats && w.now.UnixNano()%int64(time.Second) == 0 {
		n.Alive()
	}
	if n.task != nil && !w.now.Before(n.doneAt) {
		w.compute(n)
	}
	if n.task != nil {
		return
	}
	d := n.sitting
	if n.task, n.doneAt = d.Task(), w.now.Add(n.takes); n.task != nil {
		return
	}
	if serial, _ := d.Due(); serial != 0 {
		w.contribute(n)
	}
	if fault := d.Fault(); fault != "" || w.IsPast(d.step) {
		if d.Rise(w.now); fault != "" {
			n.faults = append(n.faults, fault)
		}
		n.sitting = nil
	}
}

func (w *swarm) compute(n *node) {
	task, position := n.task, n.stage
	if n.task = nil; task.Pass == Loss {
		position = task.Stages
	}
	for _, microbatch := range task.Forget {
		delete(n.graphs, microbatch)
	}
	var input []byte
	answer := Answer{Result: worker.Result{IsRepeatable: true, Data: cargo(task.Microbatch, position, task.Pass != Forward)}}
	if task.Pass != Backward && position > 0 {
		input = cargo(task.Microbatch, position-1, false)
	} else if task.Pass == Backward && position < w.shape.Positions()-1 {
		input = cargo(task.Microbatch, position+1, true)
	}
	if (!bytes.Equal(task.Input, input) && !w.isGarbled) || (task.Pass != Loss && n.graphs[task.Microbatch] != (task.Pass == Backward)) {
		w.t.Fatalf("peer %d has pass %d of microbatch %d with a wrong input, or out of turn", n.self.Peer, task.Pass, task.Microbatch)
	}
	if n.answer != nil {
		n.answer(task, &answer)
	}
	isVoid := answer.IsLeftOut || answer.IsInputBad
	if task.Pass != Loss {
		n.graphs[task.Microbatch] = task.Pass == Forward && !isVoid
	}
	if task.Repeat {
		n.repeats++
	} else if _, cell := w.shape.Cell(position, int(task.Microbatch)); task.Pass != Forward && !isVoid {
		n.sum = append(n.sum, uint64(cell))
	}
	n.sitting.Done(w.now, answer)
}

// contribute holds the cells that the station names against those that the trainer has summed.
func (w *swarm) contribute(n *node) {
	d := n.sitting
	c, _ := d.Contribution(float64(len(n.sum)*w.shape.Microbatches) / float64(w.shape.Width(n.stage)))
	var summed step.Set
	for _, cell := range n.sum {
		summed.Add(int(cell))
	}
	if !slices.Equal(slices.Collect(summed.All()), slices.Collect(c.Cells.All())) || len(n.sum) != c.Cells.CountWithout() {
		w.t.Fatalf("peer %d has summed %v, and contributes %v", n.self.Peer, n.sum, slices.Collect(c.Cells.All()))
	}
	if w.delivered[d.key] == nil {
		w.delivered[d.key] = make([][]step.Contribution, w.shape.Stages)
	}
	w.delivered[d.key][n.stage], n.sum = append(w.delivered[d.key][n.stage], *c), nil
	d.Contributed(w.now, c.Weight)
}

func (w *swarm) repeats() (count int) {
	for _, n := range w.nodes {
		count += n.repeats
	}
	return count
}

func (w *swarm) wantFences(want ...step.Fault) {
	w.t.Helper()
	if !slices.Equal(w.fences, want) {
		w.t.Errorf("the fences are for %v, want %v", w.fences, want)
	}
}

// losing drops a share of all frames.
func losing(share float64) func(uint64, *wire.Frame) bool {
	dice := rand.New(rand.NewPCG(1, 2))
	return func(uint64, *wire.Frame) bool { return dice.Float64() >= share }
}

var line = step.Shape{Stages: 3, Microbatches: 16}
