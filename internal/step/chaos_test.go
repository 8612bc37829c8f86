package step_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

var chaosSeeds = flag.Int("chaos-seeds", 400, "how many runs TestChaos makes")

// TestChaos shares no code with internal/lab/stepsearch, and grants the cores less than that does. Two leaders rule at once, each
// with its own false roster and its own rounds, which end with it. Any message that was ever sent may come again. Trainers
// have many tasks, and answer in any order. Then all is calm, and the open steps must end though no time passes.
//
// The trainers do real arithmetic, so a receipt is judged by the gradient that its members add up to.
func TestChaos(t *testing.T) {
	t.Parallel()
	commits := 0
	for seed := range uint64(*chaosSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newChaos(t, seed)
			for range 200 + c.IntN(3000) {
				c.stir()
			}
			c.settle()
			commits += c.commits
		})
	}
	t.Logf("%d commits", commits)
	if commits < *chaosSeeds {
		t.Fatal("too few steps commit to show anything")
	}
}

type chaos struct {
	*rand.Rand
	t      *testing.T
	config step.Config
	shape  step.Shape
	// hasMasks is whether any trainer draws them, and faults how many of a thousand events are one.
	hasMasks bool
	faults   int
	pace     time.Duration // between two events

	peers   []*peer // all that there have been
	leaders [2]*leader
	ledger  []step.Entry
	// due has the messages that have yet to arrive, and past those that may come again.
	due, past []func()
	sums      map[step.ID]*sum
	uploaded  []upload
	decided   uint64
	commits   int
	now       time.Time
}

type upload struct {
	key   step.Key
	stage int
	step.Contribution
}

func newChaos(t *testing.T, seed uint64) *chaos {
	c := &chaos{Rand: rand.New(rand.NewPCG(seed, 600)), t: t, sums: map[step.ID]*sum{}}
	shape := step.Shape{Stages: 1 + c.IntN(3), Microbatches: 1 + c.IntN(6)}
	shape.Ring = shape.Stages > 1 && c.IntN(3) == 0
	c.shape, c.config = shape, step.Config{Depth: 1 + c.IntN(3)}
	c.hasMasks, c.faults, c.pace = c.IntN(2) == 0, 1+c.IntN(40), time.Duration(c.IntN(3))*100*time.Millisecond
	for stage := range shape.Stages {
		for range 1 + c.IntN(3) {
			c.start(step.Worker{Peer: uint64(len(c.peers))}, stage)
		}
	}
	c.leaders = [2]*leader{c.elect(), c.elect()}
	return c
}

func (c *chaos) failf(format string, args ...any) {
	for _, p := range c.peers {
		if !p.isDead {
			c.t.Logf("%v reports %+v", p.id, p.Report().Steps)
		}
	}
	c.t.Fatalf(format, args...)
}

func (c *chaos) post(arrive func()) { c.due = append(c.due, arrive) }

func (c *chaos) deliver(i int) {
	arrive := c.due[i]
	c.due, c.past = slices.Delete(c.due, i, i+1), append(c.past, arrive)
	arrive()
}

// stir makes one thing happen.
func (c *chaos) stir() {
	c.now = c.now.Add(c.pace)
	p, l := c.peers[c.IntN(len(c.peers))], c.leaders[c.IntN(8)/7]
	switch draw := c.IntN(100); {
	case c.IntN(1000) < c.faults:
		c.strike(p, l)
	case draw < 50 && len(c.due) > 0:
		c.deliver(c.IntN(len(c.due)))
	case draw < 55 && len(c.past) > 0:
		c.past[len(c.past)-1-c.IntN(min(len(c.past), 1<<c.IntN(10)))]()
	case draw < 88:
		p.work(c.IntN(3))
	case draw < 90:
		p.repeat()
	default:
		l.tick(c.IntN(5) == 0)
	}
}

func (c *chaos) strike(p *peer, l *leader) {
	open := l.Open()
	switch draw := c.IntN(16); {
	case draw == 0 && !p.isDead:
		p.restart()
	case draw == 1:
		p.isLeaving = true
		p.Leave()
	case draw == 2:
		p.Fail()
		p.tasks, p.graphs, p.open = nil, map[pass]graph{}, map[desk]*sum{}
	case draw == 3:
		p.mishap.IsRefused = true
	case draw == 4:
		p.mishap.IsLeftOut = true
	case draw == 5:
		l.unlisted[p.id] = !l.unlisted[p.id]
	case draw == 6:
		l.rates[p.id] = []float64{0, 1e-3, 0.1, 1, 1e3}[c.IntN(5)]
	case draw == 7:
		*l = *c.elect()
		l.tick(false)
	case draw == 8 && len(c.due) > 0:
		c.due = c.due[1:]
	case draw == 9 && len(c.uploaded) > 0:
		l.dropped[c.uploaded[len(c.uploaded)-1].ID] = true
	case draw == 11 && len(open) > 0 && c.IntN(4) == 0:
		open[c.IntN(len(open))].Doom(step.Abort{Cause: step.Cancelled})
	case draw == 12:
		p.Window = 1 + c.IntN(4)
	case draw == 13:
		p.mishap.IsInputBad = true
	case draw == 14:
		p.Shun(c.peers[c.IntN(len(c.peers))].id.Peer)
	case draw == 15:
		clear(l.unlisted)
		clear(l.rates)
	}
}

// settle ends the faults. One leader goes on, knows the truth, and opens two more steps, which must commit whole.
func (c *chaos) settle() {
	l := c.leaders[0]
	clear(l.unlisted)
	clear(l.rates)
	for _, p := range c.peers {
		if p.mishap = (worker.Result{}); p.isLeaving && !p.isDead {
			p.restart()
		}
	}
	for _, u := range c.uploaded {
		l.delivered[u.ID] = l.delivered[u.ID] || !c.peer(u.Worker).isDead
	}
	c.drain()
	l.read()
	l.lastStep = c.decided + uint64(c.config.Depth) + 2
	for turns := 0; c.decided < l.lastStep; turns++ {
		if turns > 2000 {
			c.failf("step %d stands still", c.decided+1)
		}
		c.turn(l)
	}
	if r := c.ledger[len(c.ledger)-1].Records[0]; r.Commit == nil || r.Commit.Missing.CountWithout() > 0 {
		c.failf("a step with no fault ends with %+v and %+v", r.Commit, r.Abort)
	}
	c.turn(l)
	c.turn(l)
	for _, p := range c.peers {
		if !p.isDead && len(p.graphs)+len(p.open)+p.BytesKept() > 0 {
			c.failf("all is over, and %v has %d graphs, %d sums and %d bytes", p.id, len(p.graphs), len(p.open), p.BytesKept())
		}
	}
}

func (c *chaos) turn(l *leader) {
	l.tick(true)
	c.drain()
	for _, p := range c.peers {
		p.work(len(p.tasks))
		p.repeat()
	}
	c.drain()
}

func (c *chaos) drain() {
	for len(c.due) > 0 {
		c.deliver(0)
	}
}

type leader struct {
	*step.Queue
	c                  *chaos
	entries            int // that it has read
	lastStep           uint64
	unlisted           map[step.Worker]bool
	rates              map[step.Worker]float64
	dropped, delivered map[step.ID]bool
}

func (c *chaos) elect() *leader {
	l := &leader{
		Queue: step.New(c.config, 0, 1), c: c,
		unlisted: map[step.Worker]bool{}, rates: map[step.Worker]float64{}, dropped: map[step.ID]bool{}, delivered: map[step.ID]bool{},
	}
	if old := c.leaders[1]; old != nil {
		decided, oldest := old.Oldest()
		l.Queue, l.entries = step.New(c.config, decided, oldest), int(oldest-1)
	}
	l.read()
	return l
}

func (l *leader) read() {
	for ; l.entries < len(l.c.ledger); l.entries++ {
		l.Stored(l.c.ledger[l.entries])
	}
}

// tick reads the ledger only afterwards, so it may decide on a table that is out of date.
func (l *leader) tick(ordersAll bool) {
	l.Tick(l.c.now, l)
	if proposal := l.Proposal(); proposal != nil {
		l.c.post(func() { l.c.store(*proposal) })
	}
	l.read()
	news := l.News()
	for _, p := range l.c.peers {
		if !p.isDead && (ordersAll || slices.Contains(news, p.id)) {
			order := l.Order(p.id)
			l.c.post(func() { p.Obey(order) })
		}
	}
}

func (l *leader) IsAwaited(step.Key) bool { return true }

func (l *leader) Deadline(step.Key) time.Duration { return time.Hour }

func (l *leader) Plan(number, decided uint64) (step.Key, step.Shape, bool) {
	return step.Key{Step: number, Plan: number, Base: decided}, l.c.shape, l.lastStep == 0 || number <= l.lastStep
}

func (l *leader) Roster(step.Key) [][]step.Candidate {
	roster := make([][]step.Candidate, l.c.shape.Stages)
	for _, p := range l.c.peers {
		rate, isMisjudged := l.rates[p.id]
		if !isMisjudged {
			rate = 1
		}
		if !p.isDead && !l.unlisted[p.id] {
			roster[p.stage] = append(roster[p.stage], step.Candidate{Worker: p.id, Rate: rate})
		}
	}
	return roster
}

// Round has to hear of each upload from its sender. A member whose sender has died before that is dropped.
func (l *leader) Round(key step.Key, stage int) (r step.Round) {
	s := l.Open()[slices.IndexFunc(l.Open(), func(s *step.Step) bool { return s.Key() == key })]
	for _, u := range l.c.uploaded {
		switch {
		case u.key != key || u.stage != stage:
		case l.dropped[u.ID] || (!l.delivered[u.ID] && l.c.peer(u.Worker).isDead):
			r.Dropped = append(r.Dropped, u.ID)
		case l.delivered[u.ID]:
			r.Delivered = append(r.Delivered, u.Contribution)
		}
	}
	members, _ := s.Members(stage)
	for _, member := range members {
		if l.delivered[member.ID] && !l.dropped[member.ID] {
			r.Averaged = append(r.Averaged, member.ID)
		}
	}
	return r
}

func (c *chaos) store(entry step.Entry) {
	if entry.Number != uint64(len(c.ledger))+1 {
		return
	}
	c.ledger = append(c.ledger, entry)
	for _, r := range entry.Records {
		if r.Entry == entry.Number && r.Plan != r.Step {
			c.failf("step %d opens under plan %d", r.Step, r.Plan)
		}
		if r.Commit != nil || r.Abort != nil {
			if c.decided++; r.Step != c.decided {
				c.failf("step %d is decided out of turn", r.Step)
			}
		}
		if r.Commit != nil {
			c.judge(r.Key, r.Commit)
		}
	}
}

// judge holds a receipt against the trainers' sums, and those against one process.
func (c *chaos) judge(key step.Key, receipt *step.Receipt) {
	c.commits++
	shape := c.shape
	gradients, passes := make([]uint64, shape.Stages), map[[2]int]int{}
	for stage, members := range receipt.Members {
		for _, member := range members {
			s := c.sums[member.ID]
			if s == nil || s.key != key || s.weight != member.Weight || !slices.Equal(slices.Sorted(slices.Values(s.cells)), slices.Collect(member.Cells.All())) {
				c.failf("step %d lists %+v, and the trainer has summed %+v", key.Step, member, s)
			}
			gradients[stage] += s.gradient
			for _, cell := range s.cells {
				passes[[2]int{stage + cell/shape.Microbatches*shape.Stages, cell % shape.Microbatches}]++
			}
		}
	}
	for microbatch := range shape.Microbatches {
		want, loss := 1, sample(key, microbatch)
		if receipt.Missing.Has(microbatch) {
			want = 0
		}
		for position := range shape.Positions() {
			if got := passes[[2]int{position, microbatch}]; got != want {
				c.failf("step %d counts microbatch %d %d times in position %d", key.Step, microbatch, got, position)
			}
			loss *= weightAt(key, position)
		}
		for position := range shape.Positions() {
			gradients[position%shape.Stages] -= uint64(want) * loss * loss
		}
	}
	if !c.hasMasks && slices.Max(gradients) != 0 {
		c.failf("step %d has another gradient than one process", key.Step)
	}
}

// The model is a product of odd numbers, modulo 2^64, and its loss half the square of that.
// Sums have the gradient by each weight's logarithm, so that of one microbatch is the same square in every position.
func sample(key step.Key, microbatch int) uint64 { return odd(key.Step, uint64(microbatch)) }

func weightAt(key step.Key, position int) uint64 {
	return odd(key.Entry<<32+key.Base, uint64(position)+1000)
}

func odd(a, b uint64) uint64 { return rand.NewPCG(a, b).Uint64() | 1 }

type desk struct {
	key  step.Key
	seat int
}

type pass struct {
	desk
	cell int
}

type graph struct {
	input, factor uint64
	counts        bool
	isUnproven    bool // it was called repeatable, and yet its gradient may be another pass's
}

type sum struct {
	key      step.Key
	cells    []int
	gradient uint64
	weight   float64
}

type peer struct {
	*worker.Worker
	c                           *chaos
	id                          step.Worker
	stage                       int
	hasMasks, isDead, isLeaving bool
	mishap                      worker.Result
	tasks                       []worker.Task
	graphs                      map[pass]graph
	open                        map[desk]*sum
	stashed                     [][]byte
}

func (c *chaos) peer(id step.Worker) *peer {
	return c.peers[slices.IndexFunc(c.peers, func(p *peer) bool { return p.id == id })]
}

func (c *chaos) start(id step.Worker, stage int) {
	p := &peer{c: c, id: id, stage: stage, hasMasks: c.hasMasks && c.IntN(2) == 0, graphs: map[pass]graph{}, open: map[desk]*sum{}}
	p.Worker = worker.New(id, worker.Config{Once: c.IntN(5) == 0, KeptBytes: []int{0, 40, 1 << 20}[c.IntN(3)]})
	if id.Peer%2 == 0 {
		p.Stash = p
	}
	c.peers = append(c.peers, p)
}

// Put is a stash that refuses every fifth parcel, and loses every third.
func (p *peer) Put(_ uint64, data []byte) worker.Ticket {
	if p.stashed = append(p.stashed, data); len(p.stashed)%5 == 0 {
		return 0
	}
	return worker.Ticket(len(p.stashed))
}

func (p *peer) restart() {
	p.isDead = true
	p.c.start(step.Worker{Peer: p.id.Peer, Incarnation: p.id.Incarnation + 1}, p.stage)
}

// work answers some tasks, takes all new ones, and sends what there is to send.
func (p *peer) work(answers int) {
	if p.isDead {
		return
	}
	for range min(answers, len(p.tasks)) {
		i := p.c.IntN(len(p.tasks))
		task := p.tasks[i]
		p.tasks = slices.Delete(p.tasks, i, i+1)
		if made := p.Done(task, p.run(task)); made != nil {
			p.c.uploaded = append(p.c.uploaded, upload{task.Key, p.stage, *made})
		}
	}
	for task, exists := p.Next(p.c.decided); exists; task, exists = p.Next(p.c.decided) {
		p.take(task)
	}
	requests, parcels := p.Outbox()
	for _, request := range requests {
		p.c.post(func() { p.c.peer(request.To.Worker).Request(request) })
	}
	for _, parcel := range parcels {
		if parcel.Ticket != 0 && parcel.Ticket%3 == 0 {
			p.c.post(func() { p.Mislaid(parcel) })
			continue
		} else if parcel.Ticket != 0 {
			parcel.Data = p.stashed[parcel.Ticket-1]
		}
		p.c.post(func() { p.c.peer(parcel.To.Worker).Receive(parcel) })
	}
	if p.News() {
		p.report()
	}
}

func (p *peer) repeat() {
	if p.isDead {
		return
	}
	for _, awaited := range p.Awaited() {
		p.Retry(awaited)
	}
	p.report()
}

func (p *peer) report() {
	report := p.Report()
	for _, l := range p.c.leaders {
		p.c.post(func() {
			l.Hear(report)
			for _, account := range report.Steps {
				for _, made := range account.Contributions {
					l.delivered[made.ID] = l.delivered[made.ID] || !p.isDead
				}
			}
		})
	}
}

func (p *peer) take(task worker.Task) {
	at := desk{task.Key, task.Seat}
	switch task.Kind {
	case worker.Forget:
		delete(p.graphs, pass{at, task.Cell})
	case worker.Discard:
		delete(p.open, at)
		maps.DeleteFunc(p.graphs, func(other pass, _ graph) bool { return other.desk == at })
		p.tasks = slices.DeleteFunc(p.tasks, func(other worker.Task) bool { return desk{other.Key, other.Seat} == at })
	default:
		p.tasks = append(p.tasks, task)
	}
}

// A parcel has a value, and the activation that it is or was made for.
func pack(value, activation uint64) worker.Result {
	return worker.Result{Data: binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, value), activation)}
}

func mayDrawUnseen(task worker.Task) bool { return task.Microbatch%3 == 1 }

func (p *peer) run(task worker.Task) (result worker.Result) {
	at := pass{desk{task.Key, task.Seat}, task.Cell}
	g, hasGraph := p.graphs[at]
	if task.Kind != worker.Contribute {
		delete(p.graphs, at)
	}
	if p.mishap.IsRefused || ((p.mishap.IsLeftOut || p.mishap.IsInputBad) && task.Kind != worker.Contribute) {
		result, p.mishap = p.mishap, result
		return result
	}
	if task.Kind == worker.Contribute {
		s := p.open[at.desk]
		delete(p.open, at.desk)
		p.c.sums[step.ID{Worker: p.id, Seat: task.Seat, Serial: task.Serial}] = s
		return worker.Result{Weight: s.weight}
	}
	if hasGraph != (task.Kind == worker.Backward) {
		p.c.failf("%v has a graph too many or too few for %+v", p.id, task)
	}
	value, isRepeatable := sample(task.Key, task.Microbatch), false
	if task.Data != nil {
		value = binary.LittleEndian.Uint64(task.Data)
	}
	if task.Kind != worker.Backward {
		g = graph{input: value, factor: weightAt(task.Key, task.Position), counts: task.Counts}
		isRepeatable = !p.hasMasks || p.c.IntN(2) == 0
		if !isRepeatable || (p.hasMasks && mayDrawUnseen(task) && p.c.IntN(2) == 0) {
			g.factor *= p.c.Uint64() | 1
		}
		g.isUnproven = isRepeatable && mayDrawUnseen(task)
		value *= g.factor
	}
	switch {
	case task.Kind == worker.Forward:
		p.graphs[at] = g
		result = pack(value, value)
		result.IsRepeatable = isRepeatable
		return result
	case task.Kind == worker.Backward && binary.LittleEndian.Uint64(task.Data[8:]) != g.input*g.factor && g.isUnproven:
		g.isUnproven = false
		p.graphs[at] = g
		return worker.Result{IsForOtherOutput: true}
	case task.Kind == worker.Backward && binary.LittleEndian.Uint64(task.Data[8:]) != g.input*g.factor:
		p.c.failf("%v has the gradient of another forward pass for %+v", p.id, task)
	case task.Counts != g.counts:
		p.c.failf("only one of the passes of %+v counts", task)
	case task.Counts:
		p.count(task, value*g.factor*g.input)
	}
	return pack(value*g.factor, g.input)
}

func (p *peer) count(task worker.Task, gradient uint64) {
	at := desk{task.Key, task.Seat}
	if p.open[at] == nil {
		p.open[at] = &sum{key: task.Key}
	}
	s := p.open[at]
	s.cells, s.gradient = append(s.cells, task.Cell), s.gradient+gradient
	weight := float64(2 + task.Microbatch)
	if p.c.shape.Ring && p.stage == 0 {
		weight /= 2
	}
	s.weight += weight
}
