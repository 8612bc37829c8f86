package conductor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/placement"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
	"github.com/commonweal/swarmweave/internal/voice"
)

// Package step decides all about a pipeline's steps. This file gives it the reports and the ledger's entries, and is its world.

// piping is the conductor's part in a run with microbatches.
type piping struct {
	queue    *step.Queue
	passages []*passage // the stages' own step, and those that may be open beside it
	// writing is the proposal that is on its way to the ledger, or nil.
	writing *step.Entry
	orders
	watchedAt time.Time
	// These are of the latest survey.
	spareIDs map[uint64]bool
	ranks    map[uint64]int
}

// A Write is one transaction in a pipeline's ledger.
type Write struct {
	Entry *pb.Entry
	// Receipts are by stage, if the entry ends a step.
	Receipts []*pb.Receipt
	// Needed is the first entry that must be kept.
	Needed uint64
}

func (c *commons) isPipelined() bool { return c.settings.Pipeline.GetMicrobatches() > 0 }

// openQueue takes the entries that the ledger has kept.
func (c *Conductor) openQueue(entries []*pb.Entry) {
	config, first := step.Config{Depth: step.MostDepth, Forgo: float64(c.settings.Pipeline.GetForgo())}, uint64(1) // the passages may be fewer
	if len(entries) > 0 {
		first = entries[0].Number
	}
	c.queue = step.New(config, c.stages[0].last.GetStep(), first)
	for _, entry := range entries {
		c.queue.Stored(message.ToEntry(entry))
	}
}

// hearWork takes a volunteer's latest report.
func (c *Conductor) hearWork(v *volunteer) {
	for _, p := range c.passages {
		for _, own := range p.crews {
			own.Hear(v.id, v.last.Work)
		}
	}
	widthOf := func(key step.Key) int {
		if p := c.passageOf(key); p != nil && p.work != nil {
			return p.work.Width(0)
		}
		return 0
	}
	c.queue.Hear(message.ToReport(v.last.Work, step.Worker{Peer: v.id, Incarnation: v.last.Life}, widthOf))
}

// lead moves the steps on, and sends the orders that have changed.
func (c *Conductor) lead(now time.Time) {
	if len(c.passages) == 0 || c.isRecovering() {
		return
	}
	for _, p := range c.inUse() {
		c.muster(now, p)
	}
	if c.writing == nil {
		c.propose(now)
	}
	c.instruct(now)
}

func (c *Conductor) propose(now time.Time) {
	c.noteUploads()
	c.reconsider(now)
	c.endHopeless(now)
	c.queue.Tick(now, world{c})
	c.writing = c.queue.Proposal()
	if c.writing != nil {
		c.shared.out.Entry = &Write{Entry: message.FromEntry(*c.writing), Receipts: c.withIntakes(c.conclude(now, c.writing.Records[0])), Needed: c.queue.Needed()}
	}
}

// isConcluding reports whether the stages' verdicts are on their way to the ledger.
func (c *commons) isConcluding() bool {
	return c.writing != nil && (c.writing.Records[0].Commit != nil || c.writing.Records[0].Abort != nil)
}

// Entered says that the ledger holds the last write. Send its orders, and then call Resume.
func (c *Conductor) Entered(now time.Time, write *Write) {
	entry := *c.writing
	c.logRepairs(entry)
	ended := c.queue.Stored(entry)
	c.writing = nil
	if len(ended) > 0 {
		c.judgeWorkers(ended[0])
	}
	if write.Receipts != nil {
		c.Stored(now, write.Receipts...)
	}
	c.turnPassages(now)
	c.lead(now)
}

// inUse leaves out a third passage that no trainer is there for, as in most runs.
func (c *commons) inUse() []*passage {
	isWanted := func(own *crew.Crew) bool { return own.Has((*crew.Stint).IsThere) }
	if len(c.passages) > 2 && c.passages[2].work == nil && !slices.ContainsFunc(c.passages[2].crews, isWanted) {
		return c.passages[:2]
	}
	return c.passages
}

// A world answers the queue.
type world struct{ *Conductor }

// Plan lets a step open once every stage has a trainer for it. Until then a new plan or a pause can still hold for it, and no data is skipped.
// A third needs most trainers, or it would only wait for the others.
func (w world) Plan(number, _ uint64) (step.Key, step.Shape, bool) {
	i := slices.IndexFunc(w.passages, func(p *passage) bool { return p.key.Step == number })
	if i < 0 || (i > 1 && slices.ContainsFunc(w.passages[i].crews, (*crew.Crew).LacksMost)) {
		return step.Key{}, step.Shape{}, false
	}
	p := w.passages[i]
	holdsUp := func(s *stage) bool {
		return s.pausesFor(w.tickedAt) != nil || s.holdsMicrobatches() || s.backsOff(w.tickedAt)
	}
	isOfOneEdition := proto.Equal(p.plan.Controls.GetEdition(), w.stages[0].edition())
	isOfOneLevel := controls.Level(p.plan.Controls) == controls.Level(w.stages[0].plan.Controls) // peers have only that of their schedule
	return p.key, w.shapeOf(p), isOfOneEdition && isOfOneLevel && !p.lacksTrainers() && !controls.Halts(p.plan) && !w.plans.MayChange(0, number) && !slices.ContainsFunc(w.stages, holdsUp)
}

// backsOff spaces out the steps that abort for want of a worker, and the tries of one step's samples. One whose only worker refuses every pass would else skip the data
// as fast as the ledger can write, and no plan could hold for a step that is yet to open.
func (s *stage) backsOff(now time.Time) bool {
	const first, mostDoublings = 250 * time.Millisecond, 8
	wait := min(first<<min(s.last.Aborts(), mostDoublings), s.deadline/2)
	mayRecur := s.last.GetCause() == string(step.NoWorker) || controls.RetriesSamples(s.settings, s.last)
	return mayRecur && s.last.Aborts() > 1 && now.Sub(s.openedAt) < wait
}

func (w world) Roster(key step.Key) [][]step.Candidate {
	if p := w.passageOf(key); p != nil {
		return p.roster.Stages
	}
	return make([][]step.Candidate, len(w.stages))
}

// Round has news only of the oldest step, as a stage has one round at a time.
func (w world) Round(key step.Key, stage int) step.Round {
	if s := w.stages[stage]; s.followed != nil && s.followed.Key() == key {
		return s.roundNews()
	}
	return step.Round{}
}

// IsAwaited is false of a step that was begun ahead, until some trainer shows that the one before was not its last.
func (w world) IsAwaited(step.Key) bool {
	p, hasStayed := w.oldest(), w.tickedAt.Sub(w.stages[0].openedAt) > w.stages[0].deadline
	goesOn := func(later *passage) bool { return w.isAskedFor(w.tickedAt, later, p.key.Step-1) }
	return !p.isAhead() || p.work == nil || p.work.IsComplete() || (!p.askedAt.IsZero() && hasStayed) || slices.ContainsFunc(w.passages[1:], goesOn) || w.stages[0].holdsEditionUp()
}

func (w world) Deadline(step.Key) time.Duration { return w.stages[0].deadline }

// isPiping reports whether the stage's step is open, or about to be.
func (c *commons) isPiping() bool { return c.firstUnpiped() > c.oldest().key.Step }

// firstUnpiped is the step after the last of which that is so, or 0.
func (c *commons) firstUnpiped() (number uint64) {
	for _, work := range c.queue.Open() {
		number = work.Key().Step + 1
	}
	for _, r := range cmp.Or(c.writing, &step.Entry{}).Records {
		number = max(number, r.Step+1)
	}
	return number
}

func (c *commons) hasMemory(v *volunteer) bool {
	return placement.Peer{Contributes: true, MemoryBytes: float64(v.hello.GetStageMemoryBytes())}.Serves(c.work())
}

// neededMemoryBytes is 0 unless the volunteer lacks it for microbatches.
func (c *commons) neededMemoryBytes(v *volunteer) uint64 {
	if !c.isPipelined() || c.hasMemory(v) {
		return 0
	}
	return uint64(c.work().StageBytes())
}

// resultNorm is the norm of the result that a pipeline's stage commits.
func (s *stage) resultNorm() float64 {
	if !s.isPipelined() {
		return 0
	}
	return s.measuredNorm()
}

// measuredNorm is the median of what the result's holders have measured.
func (s *stage) measuredNorm() float64 {
	var squares voice.Words
	for _, seat := range s.seats {
		if holds, _ := seat.Confirms(); holds && seat.progress.GetNorms().GetResultSquares() < math.Inf(1) {
			squares.Add(seat.person, max(0, seat.progress.GetNorms().GetResultSquares()))
		}
	}
	return math.Sqrt(squares.Upper())
}
