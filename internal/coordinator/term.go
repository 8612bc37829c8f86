package coordinator

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	ledgerTimeout   = 3 * time.Second
	claimAgainAfter = 100 * time.Millisecond
	// Newcomers that arrive within this of each other share a plan.
	surveyEvery = 100 * time.Millisecond
	// Reports wait for the conductor, which takes them all at once. Beyond this many, their streams wait.
	mostWaiting = 1 << 14
)

// A term is one epoch of conducting. Its fields are guarded by the coordinator's lock.
type term struct {
	ctx       context.Context
	end       context.CancelCauseFunc
	ledger    *records.Term
	conductor *conductor.Conductor
	settings  *pb.Settings
	recipe    *pb.Recipe // the last that the conductor was told of
	recalled  uint64     // the version of the controls whose intakes it has been told
	routes    map[uint64]route
	missing   map[uint32]missing // first weights, by stage
	reports   chan incomingReport
	stored    chan []*pb.Receipt
	entered   chan *conductor.Write
	// name is random, and plan is the newest that is stored.
	name, plan   uint64
	doubtfulFrom uint64
	testimony    *pb.Testimony
	// deadline is the longest of any plan, as a stage may follow an earlier one.
	deadline  time.Duration
	dawdling  dawdling
	witnesses witnesses
	computers computer.Register
}

// An incomingReport is a report, and the stream on which it came.
type incomingReport struct {
	from   *session
	report *pb.Report
}

// A route is the stream on which a peer's latest report came first, and so the best way back.
type route struct {
	session      *session
	life, number uint64
	shown        []*pb.Testimony
}

func (c *Coordinator) leadWhenElected(ctx context.Context) {
	for ctx.Err() == nil {
		changed := c.ledger.LeaderChanged()
		var retry <-chan time.Time
		if c.ledger.Leads() {
			if !c.ledgerIsOld() {
				c.log.Info("stopped conducting", "why", c.conduct(ctx, changed))
			}
			retry = time.After(claimAgainAfter)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-retry:
		}
	}
}

// conduct runs one term, and returns why it ended.
func (c *Coordinator) conduct(ctx context.Context, deposed <-chan struct{}) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	c.running.Go(func() {
		select {
		case <-deposed:
			end(errors.New("the leader changed"))
		case <-ctx.Done():
		}
	})
	claimed, config, err := c.claim(ctx)
	if err != nil {
		return err
	}
	config.RelayRate = c.relayRate
	t := &term{
		ctx: ctx, end: end, ledger: claimed, conductor: conductor.New(time.Now(), config), routes: map[uint64]route{},
		reports: make(chan incomingReport, mostWaiting), stored: make(chan []*pb.Receipt, config.Settings.Stages),
		settings: config.Settings, missing: map[uint32]missing{}, dawdling: dawdling{},
		entered: make(chan *conductor.Write, 1), name: rand.Uint64(),
		doubtfulFrom: c.credence.record.Load().GetDoubtfulFrom(), witnesses: witnesses{told: map[uint64]*session{}},
	}
	c.noteSteps(&t.witnesses, config.LastReceipts)
	for _, plan := range config.Plans {
		c.notePlan(t, plan)
		if err := c.recallIntakes(t, plan.Controls); err != nil {
			return err
		}
	}
	c.log.Info("conducting", "epoch", claimed.Epoch)
	c.tendCheckpoints(t) // no advice may go out without the first weights
	c.startTerm(t)
	defer c.endTerm()
	c.running.Go(func() { c.plan(t) })

	for tick := time.Tick(conductor.TickEvery); ctx.Err() == nil; {
		conducted := c.watchdog.Begin(conducting)
		select {
		case <-ctx.Done():
		case <-tick:
			c.deliver(t, waiting(t.reports)) // so that nobody is judged silent whose report is here
			c.drive(t, t.conductor.Tick)
		case first := <-t.reports:
			c.deliver(t, waiting(t.reports, first))
		case first := <-t.stored:
			c.drive(t, func(now time.Time) {
				receipts := slices.Concat(waiting(t.stored, first)...)
				c.noteSteps(&t.witnesses, receipts)
				t.conductor.Stored(now, receipts...)
			})
			c.drive(t, t.conductor.Resume)
		case write := <-t.entered:
			c.drive(t, func(now time.Time) {
				c.noteSteps(&t.witnesses, write.Receipts)
				t.conductor.Entered(now, write)
			})
			c.drive(t, t.conductor.Resume)
		}
		conducted()
	}
	return context.Cause(ctx)
}

// startTerm lets reports through to a new conductor, and asks every session to introduce itself.
func (c *Coordinator) startTerm(t *term) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range c.revoked {
		t.conductor.Revoke(id)
	}
	c.term.Store(t)
	bare := c.testify(&pb.Testimony{Epoch: t.ledger.Epoch, Term: t.name, DoubtfulFrom: t.doubtfulFrom}) // no plan may replace one that a peer has yet to show
	for s := range c.sessions {
		if s.name == identity.ArchiveName {
			t.conductor.ExpectArchive(s.id)
		}
		s.send(&pb.Order{Epoch: t.ledger.Epoch, Introduce: true, Testimony: bare})
	}
}

func (c *Coordinator) endTerm() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.term.Store(nil)
}

// claim takes a new epoch and only then reads the ledger, so that no older conductor's write can follow.
func (c *Coordinator) claim(ctx context.Context) (*records.Term, conductor.Config, error) {
	defer c.watchdog.Begin(writing)()
	ctx, cancel := context.WithTimeout(ctx, 3*c.writeTimeout())
	defer cancel()
	config := conductor.Config{Settings: c.ledger.Settings(), ChunkValues: vector.ChunkValues, Log: c.log, Abreast: inParallel, Seed: rand.Uint64()}
	config.UnsentBytes = recipe.UnsentBytes(c.ledger.LastRecipe())
	claimed, err := c.ledger.Claim(ctx)
	if err != nil {
		return nil, config, err
	}
	if err := c.readCredence(ctx); err != nil {
		return nil, config, err
	}
	kept, err := c.ledger.Recipe(ctx)
	if err != nil {
		return nil, config, err
	}
	config.Extras = recipe.Extras(config.Settings, kept)
	config.Epoch, config.LeftBehind = claimed.Epoch, c.leftBehind(claimed.Epoch)
	config.RecordedAt, _ = c.recordedAt.Load().(time.Time)
	if config.Record, err = claimed.Rounds(ctx); err != nil {
		return nil, config, err
	}
	if config.Checkpoints, err = claimed.Checkpoints(ctx); err != nil {
		return nil, config, err
	}
	if config.Entries, err = claimed.Entries(ctx); err != nil {
		return nil, config, err
	}
	config.Plans, config.LastReceipts, err = claimed.Inheritance(ctx)
	return claimed, config, err
}

// deliver gives the conductor some reports, and notes the way back to each sender.
func (c *Coordinator) deliver(t *term, reports []incomingReport) {
	c.drive(t, func(now time.Time) {
		arrivals := make([]conductor.Arrival, len(reports))
		for i, l := range reports {
			s, report := l.from, l.report
			if r := t.routes[s.id]; c.sessions[s] && (r.life != report.Life || r.number < report.Number) {
				t.routes[s.id] = route{s, report.Life, report.Number, report.Testimonies}
			}
			if report.Archive != nil {
				c.enlist(t, s.id)
			}
			report.Host = t.computers.Name(computer.SeenFrom(c.computer, report.Host))
			arrivals[i] = conductor.Arrival{ID: s.id, Name: s.name, Person: s.person, Report: report}
		}
		t.conductor.Hear(now, arrivals...)
	})
}

// drive gives the conductor an event, and does what it then wants done.
func (c *Coordinator) drive(t *term, event func(now time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ledgerIsOld() {
		t.end(errOldLedger)
	}
	if latest := c.ledger.LastRecipe(); recipe.IsLater(latest, t.recipe) {
		if t.recipe = latest; !t.conductor.TakeExtras(recipe.Extras(t.settings, latest)) {
			t.end(errors.New("a recipe has come amid a round"))
		}
	}
	if t.ctx.Err() != nil {
		return
	}
	event(c.clock())
	t.witnesses.tell(t.routes)
	out := t.conductor.Drain()
	for _, dispatch := range out.Orders {
		if r := t.routes[dispatch.To]; r.session != nil {
			c.sealReceipt(dispatch.Order.Receipt)
			if now := c.testimonyOf(t); !isAmong(r.shown, now) {
				dispatch.Order.Testimony = now
			}
			r.session.send(dispatch.Order)
		}
	}
	for _, verdict := range out.Receipts {
		c.running.Go(func() { c.commit(t, verdict) })
	}
	if out.Entry != nil {
		c.running.Go(func() { c.enter(t, out.Entry) })
	}
	for _, record := range out.Checkpoints {
		c.running.Go(func() { c.name(t, record) })
	}
	for _, record := range out.Forgotten {
		c.running.Go(func() { c.store(t, func(ctx context.Context) error { return t.ledger.ForgetCheckpoint(ctx, record) }) })
	}
	if out.Record != nil {
		c.running.Go(func() { c.record(t, out.Record) })
	}
}

// record stores what must outlive this term. No receipt waits for it.
func (c *Coordinator) record(t *term, record *pb.RoundRecord) {
	if c.store(t, func(ctx context.Context) error { return t.ledger.RecordRounds(ctx, record) }) {
		c.drive(t, func(now time.Time) { t.conductor.Recorded(now, record) })
	}
}

// commit stores a stage's receipt, and only then lets the conductor announce it.
func (c *Coordinator) commit(t *term, verdict *pb.Receipt) {
	c.decide(t, []*pb.Receipt{verdict}, t.ledger.Commit, func(receipts []*pb.Receipt) { t.stored <- receipts })
}

// enter does the same for a pipeline's entry, with any receipts.
func (c *Coordinator) enter(t *term, write *conductor.Write) {
	store := func(ctx context.Context, receipts ...*pb.Receipt) error {
		return t.ledger.Enter(ctx, write.Entry, write.Needed, receipts...)
	}
	c.decide(t, write.Receipts, store, func(receipts []*pb.Receipt) {
		write.Receipts = receipts
		t.entered <- write
	})
}

func (c *Coordinator) decide(t *term, receipts []*pb.Receipt, store func(context.Context, ...*pb.Receipt) error, announce func([]*pb.Receipt)) {
	began := time.Now()
	receipts = c.named(t.ctx, receipts)
	if !c.store(t, func(ctx context.Context) error { return store(ctx, receipts...) }) {
		return
	}
	for _, receipt := range receipts {
		c.traced.note(history.MarkOf(receipt)) // its peers are about to show it
	}
	announce(receipts)
	for _, receipt := range receipts {
		c.log.Info("decided", "stage", receipt.Stage, "step", receipt.Step, "members", len(receipt.Members), "attempt", receipt.Attempt,
			"elapsed_ms", receipt.ElapsedMs, "stored_in", time.Since(began), "aborted", receipt.Aborted)
	}
}

// store repeats a write until its outcome is known. If it failed, so has the term. A try that is given up stays in the
// disk's queue, ahead of the next, so each gets twice the time.
func (c *Coordinator) store(t *term, write func(context.Context) error) bool {
	defer c.watchdog.Begin(writing)()
	for timeout := c.writeTimeout(); t.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(t.ctx, timeout)
		err := write(ctx)
		if ctx.Err() != nil {
			timeout *= 2
		}
		cancel()
		if err == nil {
			return true
		}
		if !errors.Is(err, records.ErrUnknown) {
			t.end(err)
		}
		time.Sleep(conductor.TickEvery)
	}
	return false
}

// plan keeps the plan up with the swarm and the organiser's controls. The search runs without the lock, so rounds go on meanwhile.
func (c *Coordinator) plan(t *term) {
	for ; t.ctx.Err() == nil; time.Sleep(surveyEvery) {
		if c.ledger.Settings() != t.settings {
			t.end(errors.New("the recipe was replaced"))
		}
		var survey *survey.Survey
		latest := c.controls(t.ctx)
		if c.recallIntakes(t, latest) != nil {
			continue
		}
		c.tendCheckpoints(t)
		polls, unread := c.openPolls(t.ctx, latest)
		c.drive(t, func(now time.Time) {
			if unread == nil {
				t.conductor.AwaitSettings(polls)
			}
			t.conductor.Control(latest)
			survey = t.conductor.Survey(now)
		})
		c.beginEdition(t)
		if survey == nil {
			continue
		}
		placed := c.watchdog.Begin(planning)
		err := survey.Place()
		placed()
		if err != nil {
			c.log.Error("cannot place the peers", "error", err)
			continue
		}
		var plan *pb.Plan
		c.drive(t, func(time.Time) { plan = t.conductor.Propose(survey) })
		c.watcher.surveyed.Store(survey)
		if plan != nil && c.store(t, func(ctx context.Context) error { return t.ledger.StorePlan(ctx, plan) }) {
			c.notePlan(t, plan)
			c.drive(t, t.conductor.PlanStored)
		}
	}
}

// notePlan is told of the plans in the ledger, in order.
func (c *Coordinator) notePlan(t *term, plan *pb.Plan) {
	c.credence.plan.Store(plan.Version)
	c.mu.Lock()
	defer c.mu.Unlock()
	t.plan, t.deadline = plan.Version, max(t.deadline, controls.Deadline(t.settings, plan))
}

// waiting adds what a channel holds now. Only the channel's one reader may call it.
func waiting[T any](channel <-chan T, taken ...T) []T {
	for range len(channel) {
		taken = append(taken, <-channel)
	}
	return taken
}

// inParallel gives each job a goroutine of its own.
func inParallel(count int, do func(int)) {
	var jobs sync.WaitGroup
	for i := range count {
		jobs.Go(func() { do(i) })
	}
	jobs.Wait()
}
