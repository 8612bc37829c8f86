package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

// SocketName is the organiser's socket in a coordinator's folder. It speaks HTTP.
const SocketName = "coordinator.sock"

// Status is the answer to GET /status.
type Status struct {
	Address string `json:"address"`
	Leading bool   `json:"leading"`
	Voters  int    `json:"voters"`
	// Peers counts those that report to this coordinator, so it is 0 unless it leads.
	Peers int `json:"peers"`
	// OutOfDate says what the ledger lacks, if a peer has shown it to be old, or that it is a copy which waits for its peers.
	OutOfDate string `json:"out_of_date,omitempty"`
	// Overlap is a pipeline's, once that is fixed.
	Overlap *bool `json:"overlap,omitempty"`
}

func (c *Coordinator) serveAdmin(dir string, watched page.Source) (*http.Server, error) {
	listener, err := local.Listen(filepath.Join(dir, SocketName))
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.Handle("GET /status", asJSON(c.status))
	routes.HandleFunc("GET /receipts", c.unlessOld(func(w http.ResponseWriter, r *http.Request) {
		last, _ := strconv.ParseUint(r.FormValue("last"), 10, 64) // without it, all
		asJSON(func(ctx context.Context) ([]*trainer.Receipt, error) { return c.receipts(ctx, last) })(w, r)
	}))
	routes.Handle("GET /plans", c.unlessOld(asJSON(c.plans)))
	routes.Handle("GET /contributions", c.unlessOld(asJSON(c.contributions)))
	routes.Handle("GET "+HistoryPath, c.unlessOld(asJSON(c.wholeHistory)))
	routes.Handle("GET "+CheckpointsPath, c.unlessOld(asJSON(c.checkpoints)))
	routes.HandleFunc("POST "+ControlsPath, c.onceTrusted(c.serveControls))
	routes.HandleFunc("POST "+RecoverPath, c.serveRecovery)
	routes.HandleFunc("POST "+ResizePath, c.serveResize)
	c.mountCode(routes)
	page.Mount(routes, watched)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: ledgerTimeout}
	go func() { _ = server.Serve(listener) }() // it ends only by Close
	return server, nil
}

// unlessOld lists nothing from a ledger that is known to lack something, or may yet be.
func (c *Coordinator) unlessOld(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := c.awaitRollCall(r.Context(), false)
		if why := c.outOfDate(); why != "" || err != nil {
			http.Error(w, cmp.Or(why, "ask again"), http.StatusServiceUnavailable)
			return
		}
		serve(w, r)
	}
}

// onceTrusted is for a command that changes the ledger.
func (c *Coordinator) onceTrusted(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := c.awaitTrust(r.Context()); err != nil {
			http.Error(w, "nothing was changed. "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		serve(w, r)
	}
}

func asJSON[T any](read func(context.Context) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		answer, err := read(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(answer) // a reader that has gone cannot be told so
	}
}

func (c *Coordinator) status(context.Context) (Status, error) {
	status := Status{Address: c.ledger.Address(), Voters: c.ledger.Voters(), OutOfDate: cmp.Or(c.outOfDate(), c.rollCall.whyWaiting())}
	if run := c.ledger.Settings(); run.GetValues() > 0 && run.Pipeline.GetMicrobatches() > 0 {
		status.Overlap = &run.Pipeline.Overlap
	}
	status.Leading = isClosed(c.rollCall.overdue) && (c.awaitsRecipe() || c.ledger.Leads() && !isClosed(c.rollCall.over))
	c.mu.Lock()
	defer c.mu.Unlock()
	if t := c.term.Load(); t != nil {
		status.Leading, status.Peers = true, t.conductor.Connected(time.Now())
	}
	return status, nil
}

// receipts reads the last steps of each stage, or with 0 all that are kept. Each read may cross an ocean, so no stage waits for another.
func (c *Coordinator) receipts(ctx context.Context, last uint64) ([]*trainer.Receipt, error) {
	byStage := make([][]*pb.Receipt, c.ledger.Settings().Stages)
	var reading errgroup.Group
	for stage := range uint32(len(byStage)) {
		reading.Go(func() (err error) {
			var from uint64
			if newest, err := c.ledger.LastReceipt(ctx, stage); err == nil && last > 0 {
				from = newest.Step - min(newest.Step, last-1)
			}
			byStage[stage], err = c.ledger.Receipts(ctx, stage, from)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	all := []*trainer.Receipt{}
	for _, receipt := range slices.Concat(byStage...) {
		all = append(all, view.Receipt(receipt))
	}
	return all, nil
}

func (c *Coordinator) plans(ctx context.Context) ([]trainer.Plan, error) {
	stored, err := c.ledger.Plans(ctx, 0)
	plans := make([]trainer.Plan, len(stored))
	for i, plan := range stored {
		plans[i] = view.Plan(plan)
	}
	return plans, err
}

func (c *Coordinator) contributions(ctx context.Context) ([]observe.Contribution, error) {
	lines, err := c.ledger.Contributions(ctx)
	return observe.ContributionsIn(c.ledger.Settings(), lines), err
}
