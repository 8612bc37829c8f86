package records

import (
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/ledger/holes"
	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A recovery needs only each stage's last step. The receipts before it that it has gone on without decide nothing, but they
// have credit and figures. So the ledger takes them whenever a witness brings them, and the run does not stop for that.

// Holes are the steps before each stage's last of which this coordinator's ledger has never had a receipt.
func (b *Book) Holes(ctx context.Context) (all []*pb.Hole, err error) {
	for stage := range b.Settings().Stages {
		account, err := b.accountAtHand(ctx, stage)
		if err != nil {
			return nil, err
		}
		all = append(all, account.Holes...)
	}
	return all, nil
}

// FillHoles stores those of a witness's receipts that belong in one. It fails with wayback.ErrForked if they are another branch's.
func (b *Book) FillHoles(ctx context.Context, receipts []*pb.Receipt) error {
	found, err := b.store.Read(ctx, clientv3.OpGet(credenceKey))
	if err != nil || len(found.pairs(0)) == 0 {
		return err
	}
	credence, err := decode[pb.Credence](found.Value(0))
	if err = errors.Join(err, checkUndoubted(found.Value(0))); err != nil {
		return err
	}
	fitting, err := b.fitting(ctx, credence, receipts)
	if err != nil {
		return err
	}
	unchanged := clientv3.Compare(clientv3.ModRevision(credenceKey), "=", found.pairs(0)[0].ModRevision)
	write := func(ctx context.Context, writes ...clientv3.Op) error {
		result, err := b.store.Try(ctx, []clientv3.Cmp{unchanged}, writes, nil)
		if err == nil && !result.Succeeded {
			return ErrInDoubt
		}
		return err
	}
	return writeAll(ctx, write, func(add func(...clientv3.Op)) error { return addReceipts(add, fitting) })
}

// fitting leaves out excerpts, which would close a hole with the credit of only some.
func (b *Book) fitting(ctx context.Context, credence *pb.Credence, receipts []*pb.Receipt) ([]wayback.Given, error) {
	open, err := b.Holes(ctx)
	if err != nil {
		return nil, err
	}
	var given []wayback.Given
	for _, r := range receipts {
		if r.Whole == nil && holes.Have(open, r.Stage, r.Step) {
			given = append(given, wayback.Given{Stage: r.Stage, Step: r.Step, Epoch: r.Epoch, History: r.History, Read: func() (*pb.Receipt, error) { return r, nil }})
		}
	}
	ledger := wayback.Ledger{Credence: credence, Last: make([]*pb.Receipt, b.Settings().Stages)}
	ledger.Stored = func(stage uint32, step uint64) (*pb.Receipt, error) { return b.receiptIfKept(ctx, stage, step) }
	for stage := range b.Settings().Stages {
		if ledger.Last[stage], err = b.LastReceipt(ctx, stage); err != nil && !errors.Is(err, ErrUndecided) {
			return nil, err
		}
	}
	if ledger.Controls, err = b.ControlsAtHand(ctx); err != nil {
		return nil, err
	}
	steps, err := ledger.ChooseSteps(given)
	if err != nil {
		return nil, err
	}
	return slices.Concat(steps.New...), nil
}
