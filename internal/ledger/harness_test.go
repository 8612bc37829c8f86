package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// longWait only keeps a broken test from hanging. No test judges speed.
const longWait = 60 * time.Second

func wantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func within(t testing.TB, limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for ctx := within(t, longWait); !holds(); {
		if pause(ctx, 5*time.Millisecond) != nil {
			t.Fatal("never saw ", what)
		}
	}
}

func testSettings() *pb.Settings {
	return &pb.Settings{Name: "test", Values: 1000, Stages: 8, GroupMin: 1, GroupMax: 64, DeadlineMs: 1000}
}

// A node is one coordinator through all its restarts.
type node struct {
	*Ledger // Nil unless it is open.
	t       testing.TB
	config  Config
	opened  chan *Ledger
	abandon context.CancelFunc
}

func newNode(t testing.TB, token string) *node {
	n := &node{t: t, config: Config{Dir: t.TempDir(), Address: testkit.CoordinatorAddress(t), JoinToken: token}}
	n.config.Log = slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", n.config.Address)
	if _, benchmark := t.(*testing.B); benchmark {
		n.config.Log = nil
	}
	t.Cleanup(n.kill)
	return n
}

// newRun returns coordinators that all vote. Each is shown to prepare before it starts.
func newRun(t testing.TB, count int, prepare ...func(*node)) []*node {
	settings := testSettings()
	settings.Coordinators = uint32(count)
	return newRunWith(t, settings, prepare...)
}

func newRunWith(t testing.TB, settings *pb.Settings, prepare ...func(*node)) []*node {
	nodes, count := []*node{newNode(t, "")}, int(settings.Coordinators)
	testkit.Check(t, Init(nodes[0].config.Dir, nodes[0].config.Address, settings))
	for len(nodes) < count {
		nodes = append(nodes, newNode(t, testkit.Must(ReadToken(nodes[0].config.Dir)).Encode()))
	}
	for _, n := range nodes {
		for _, do := range prepare {
			do(n)
		}
	}
	open(nodes...)
	awaitVoters(nodes)
	for _, n := range nodes {
		eventually(t, "the addresses saved", func() bool { return len(testkit.Must(ReadToken(n.config.Dir)).Coordinators) == count })
	}
	nodes[0].config.JoinToken = testkit.Must(ReadToken(nodes[0].config.Dir)).Encode()
	return nodes
}

func awaitVoters(nodes []*node) {
	for _, n := range nodes {
		eventually(n.t, "all voting", func() bool { return n.Voters() == len(nodes) })
	}
}

// begin starts to open the ledger, unless that is under way.
func (n *node) begin() {
	if n.opened != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), longWait)
	opened := make(chan *Ledger, 1)
	n.opened, n.abandon = opened, cancel
	go func() {
		ledger, err := Open(ctx, n.config)
		if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
			n.t.Error(err)
		}
		opened <- ledger
	}()
}

// open opens the ledgers at once, and waits for all.
func open(nodes ...*node) {
	for _, n := range nodes {
		n.begin()
	}
	for _, n := range nodes {
		n.Ledger, n.opened = <-n.opened, nil
		n.abandon()
		if n.Ledger == nil {
			n.t.FailNow()
		}
	}
}

// kill stops the coordinator without handing over.
func (n *node) kill() {
	if n.opened != nil {
		n.abandon()
		n.Ledger, n.opened = <-n.opened, nil
	}
	if n.Ledger != nil {
		n.replica.close()
		n.Close()
		n.Ledger = nil
	}
}

// copyDisk returns the folder as it is now, as an image of the machine would have it: it cannot tell that it is a copy.
func (n *node) copyDisk() string {
	disk := n.copyFiles()
	testkit.Check(n.t, os.RemoveAll(filepath.Join(disk, BirthmarkFile)))
	return disk
}

func (n *node) copyFiles() string {
	for {
		disk := n.t.TempDir()
		if os.CopyFS(disk, os.DirFS(n.config.Dir)) == nil { // It fails if a file is renamed meanwhile.
			return disk
		}
	}
}

// lead waits for one of the nodes to lead, and returns it, the others, and its new Term.
func lead(nodes []*node) (leader *node, others []*node, term *records.Term) {
	t := nodes[0].t
	eventually(t, "a leader", func() bool {
		for i, n := range nodes {
			if n.Ledger == nil {
				continue
			}
			if _, self := n.Leader(); self {
				leader, others = n, append(append([]*node{}, nodes[:i]...), nodes[i+1:]...)
				term, _ = n.Claim(t.Context())
				return term != nil
			}
		}
		return false
	})
	return leader, others, term
}

func receipt(stage uint32, step, plan uint64) *pb.Receipt {
	return &pb.Receipt{Stage: stage, Step: step, Plan: plan, Digest: fmt.Append(nil, "digest of ", step)}
}

// settle repeats a call until its outcome is known, as a coordinator must. A member that stands still for a second may
// set off an election at any time, and the call that is under way then ends with ErrUnknown.
func settle(t testing.TB, call func(context.Context) error) error {
	for ctx := within(t, longWait); ; {
		if err := call(ctx); !errors.Is(err, records.ErrUnknown) || pause(ctx, tick) != nil {
			return err
		}
	}
}

func storePlan(t testing.TB, term *records.Term, plan *pb.Plan) error {
	return settle(t, func(ctx context.Context) error { return term.StorePlan(ctx, plan) })
}

func storeReceipt(t testing.TB, term *records.Term, receipt *pb.Receipt) error {
	return settle(t, func(ctx context.Context) error { return term.Commit(ctx, receipt) })
}

// commit commits steps [from, to) of stage 0, under plan 1.
func commit(t testing.TB, term *records.Term, from, to uint64) {
	t.Helper()
	var plan uint64 // a way back makes a fresh one
	testkit.Check(t, settle(t, func(ctx context.Context) (err error) {
		plan, err = term.Book.NewestPlan(ctx)
		return err
	}))
	if plan <= 1 {
		testkit.Check(t, storePlan(t, term, &pb.Plan{Version: 1}))
	}
	for step := from; step < to; step++ {
		testkit.Check(t, storeReceipt(t, term, receipt(0, step, max(1, plan))))
	}
}

// wantSteps checks that each node has exactly the steps before end.
func wantSteps(t testing.TB, end uint64, nodes ...*node) {
	t.Helper()
	for _, n := range nodes {
		receipts, err := n.Receipts(within(t, longWait), 0, 0)
		testkit.Check(t, err)
		if uint64(len(receipts)) != end {
			t.Fatalf("%s has %d receipts, not %d", n.Address(), len(receipts), end)
		}
		for step, got := range receipts {
			if string(got.Digest) != string(receipt(0, uint64(step), 1).Digest) {
				t.Fatalf("%s has %v at step %d", n.Address(), got, step)
			}
		}
	}
}
