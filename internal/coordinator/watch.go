package coordinator

import (
	"cmp"
	"context"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// creditEvery is how many glances share one sum of the contributions, for which up to a minute's receipts are read.
const creditEvery = 20

// invitesEvery is how many share one reading of the key for code and the invites, of which there may be thousands.
const invitesEvery = 4

// A watcher keeps this coordinator's record of the run. Readers take its lock and never the conductor's, so no
// number of them can hold a round up. Every coordinator has its own record, which therefore outlasts a takeover.
type watcher struct {
	pb.UnimplementedWatchServer
	*Coordinator
	shown atomic.Pointer[pb.Glance] // nil unless this coordinator conducts

	surveyed atomic.Pointer[survey.Survey] // the last that this coordinator has placed

	invites   atomic.Pointer[[]*pb.InviteUse]
	signsCode atomic.Bool // the run's own key does

	recordMu sync.Mutex
	record   *observe.Record
	settings *pb.Settings     // of the record
	machines observe.Machines // they outlast the record
	peekedAt sync.Map         // by coordinator's address

	isolation isolation // only run uses it
}

func (w *watcher) run(ctx context.Context) {
	// Each read of the ledger takes round trips between continents, and no glance should wait for them.
	seen := make(chan struct{}, 1)
	defer close(seen)
	w.running.Go(func() {
		glances := 0
		for range seen {
			w.readLedger(ctx)
			if glances%creditEvery == 0 {
				w.readContributions(ctx)
				w.readChronicle(ctx)
			}
			if glances%invitesEvery == 0 {
				w.readInvites(ctx)
				w.followCodeKey(ctx)
			}
			glances++
		}
	})
	for every, lookedAt := observe.Every(nil), time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case lookedAt = <-time.After(every - time.Since(lookedAt)):
		}
		if glance := w.glance(ctx, every); glance != nil {
			every = observe.Every(glance)
			if glance.Epoch > 0 {
				w.rollCall.relieved.Store(true)
			}
			w.WithRecord(func(r *observe.Record) { r.See(time.Now(), glance) })
			select {
			case seen <- struct{}{}:
			default:
			}
		}
		w.resignIfIsolated(every)
	}
}

// glance asks the conductor, wherever it is. It returns nil if there is none.
func (w *watcher) glance(ctx context.Context, every time.Duration) (glance *pb.Glance) {
	w.mu.Lock()
	if t := w.term.Load(); t != nil {
		glance = t.conductor.Glance(time.Now())
		w.replaceIfDawdling(t, every, glance)
	} else if !isClosed(w.rollCall.over) && w.ledger.Leads() {
		glance = proto.CloneOf(w.rollCall.glance)
		glance.AgeMs = w.emptyGlance().AgeMs // or the record would take it for one that it has seen
	} else if w.awaitsRecipe() {
		glance = w.emptyGlance()
	}
	w.mu.Unlock()
	if glance != nil {
		glance.Coordinators = w.heardOf(2 * (ledgerTimeout + every))
	}
	w.shown.Store(glance)
	if leader, self := w.ledger.Leader(); leader != "" && !self {
		return w.peek(ctx, leader, every)
	}
	return glance
}

// peek soon gives up on a leader that may be dead, so as to see the next one's first moves.
func (w *watcher) peek(ctx context.Context, leader string, every time.Duration) *pb.Glance {
	conn, err := w.relay.to(leader, w.credentials)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second+every)
	defer cancel()
	glance, err := pb.NewWatchClient(conn).Peek(ctx, &pb.PeekRequest{Address: w.ledger.Address()}) // the page shows a lasting failure
	if status.Code(err) == codes.DeadlineExceeded {
		w.relay.dropIfQuiet(control.RedialAfter + every)
	} else {
		w.relay.hear()
	}
	return glance
}

// heardOf lists this coordinator, and the others that have peeked lately and whose disks answer.
func (w *watcher) heardOf(within time.Duration) []string {
	heard := []string{w.ledger.Address()}
	for _, address := range w.ledger.Coordinators() {
		if w.hasPeeked(address, within) && !w.ledger.Hangs(address) {
			heard = append(heard, address)
		}
	}
	return heard
}

func (w *watcher) hasPeeked(address string, within time.Duration) bool {
	at, ok := w.peekedAt.Load(address)
	return ok && time.Since(at.(time.Time)) < within
}

// Peek gives another coordinator the latest glance.
func (w *watcher) Peek(ctx context.Context, request *pb.PeekRequest) (*pb.Glance, error) {
	if _, err := w.caller(ctx, identity.Coordinator); err != nil {
		return nil, err
	}
	if slices.Contains(w.ledger.Coordinators(), request.Address) {
		w.peekedAt.Store(request.Address, time.Now())
	}
	if glance := w.shown.Load(); glance != nil {
		return glance, nil
	}
	return nil, status.Error(codes.Unavailable, "this coordinator does not conduct: ask the leader")
}

// readLedger fetches what the last glance showed to be new. After a failure, the next glance shows the same.
func (w *watcher) readLedger(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	var from uint64
	var lacks bool
	for stage := range w.ledger.Settings().Stages {
		w.WithRecord(func(r *observe.Record) { from, lacks = r.LacksReceipts(int(stage)) })
		if lacks {
			receipts, _ := w.ledger.Receipts(ctx, stage, from)
			for _, receipt := range receipts {
				w.WithRecord(func(r *observe.Record) { r.Decided(time.Now(), receipt) })
			}
		}
	}
	w.WithRecord(func(r *observe.Record) { from, lacks = r.LacksPlans() })
	if lacks {
		plans, _ := w.ledger.Plans(ctx, from)
		for _, plan := range plans {
			w.WithRecord(func(r *observe.Record) { r.Planned(time.Now(), plan) })
		}
	}
}

func (w *watcher) readContributions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	if lines, err := w.ledger.Contributions(ctx); err == nil {
		w.WithRecord(func(r *observe.Record) { r.Credited(lines) })
	}
}

func (w *watcher) readInvites(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	if invites, err := w.ledger.Invites(ctx); err == nil {
		w.invites.Store(&invites)
	}
}

// followSettings starts the record afresh if the recipe has changed them.
func (w *watcher) followSettings() {
	w.WithRecord(func(*observe.Record) {
		if settings := w.ledger.Settings(); settings != w.settings {
			w.record, w.settings = observe.New(settings), settings
		}
	})
}

// WithRecord lends out the record.
func (w *watcher) WithRecord(use func(*observe.Record)) {
	w.recordMu.Lock()
	defer w.recordMu.Unlock()
	defer func() { // all coordinators see the same glances, so a bug here would otherwise end them all at once
		if bug := recover(); bug != nil {
			w.log.Error("the page's record failed, and starts afresh: please report this", "error", bug, "stack", string(debug.Stack()))
			w.record = observe.New(w.ledger.Settings())
		}
	}()
	use(w.record)
}

// Overview sums the record up.
func (w *watcher) Overview() (overview observe.Overview) {
	coordinators := w.ledger.Coordinators()
	w.mu.Lock()
	revoked := slices.Clone(w.revoked)
	w.mu.Unlock()
	w.WithRecord(func(r *observe.Record) {
		overview = r.Overview(time.Now(), coordinators)
		overview.Fleet = w.machines.Fleet(time.Now(), revoked)
	})
	overview.Terms = observe.DescribeTerms(w.resizedSettings(context.Background()), w.controls(context.Background()))
	w.WithRecord(func(r *observe.Record) { overview.Terms = r.Qualify(overview.Terms) })
	if w.signsCode.Load() {
		overview.Terms = overview.Terms.WithSharedKey()
	}
	overview.InTouch = overview.InTouch && w.rollCall.whyWaiting() == ""         // It seats nobody.
	if hasGlanced := len(overview.Stages) > 0; hasGlanced && !overview.InTouch { // The last conductor's word is out of date.
		for i, c := range overview.Coordinators {
			overview.Coordinators[i].State = observe.Missing
			if w.ledger.IsSound(c.Address) {
				overview.Coordinators[i].State = observe.StandingBy
			}
		}
	}
	if overview.InTouch && !isClosed(w.rollCall.over) {
		overview.Health = observe.AwaitingPeers()
	}
	if overview.InTouch && w.ledger.Settings().Values == 0 {
		overview.Health = observe.AwaitingRecipe()
	}
	if why := cmp.Or(w.outOfDate(), w.rollCall.whyWaiting()); why != "" {
		overview.Health = observe.Health{Verdict: observe.Stalled, Concerns: []string{why}}
	}
	overview.Health = overview.Health.WithCouncil(w.council(context.Background()), w.ledger.Voters())
	for address, condition := range w.ledger.Conditions() {
		overview.Health = overview.Health.WithDisk(address, condition.FillsIn)
	}
	overview.Health = overview.Health.WithLaggards(w.census(w.controls(context.Background()), nil).Laggards())
	if invites := w.invites.Load(); invites != nil {
		overview.Health = overview.Health.WithInvites(time.Now(), *invites)
	}
	return overview
}
