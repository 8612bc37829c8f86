package records

import (
	"cmp"
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/chronicle"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A page of the chronicle has so many steps. It takes about 10 KB, and the newest is written again each minute.
const pageSteps = 256

// Chronicle returns the run's figures after a step, and all its held-out losses, as far as this coordinator's copy goes.
// If the stages are no pipeline, they are the first stage's.
func (b *Book) Chronicle(ctx context.Context, after uint64) (*pb.Chronicle, error) {
	all, err := b.unsettledChronicle(ctx, after)
	if err != nil {
		return nil, err
	}
	// Read last, the pages have whatever was pruned meanwhile.
	pages, err := readAll[pb.Chronicle](ctx, b, chronicleKey(after+1), chronicleKey(never), clientv3.WithSerializable())
	if err != nil {
		return nil, err
	}
	var settled []*pb.Figures
	for _, page := range pages {
		settled = append(settled, page.Steps...)
	}
	all.Steps = slices.DeleteFunc(joined(settled, all.Steps), func(f *pb.Figures) bool { return f.Step <= after || f.Step > all.LastStep })
	heldOut, err := atHand[pb.Chronicle](ctx, b, heldOutKey)
	all.HeldOut, all.Holes = heldOut.GetHeldOut(), nil
	return all, err
}

// NoteHeldOut keeps the losses that an archive has reported.
func (b *Book) NoteHeldOut(ctx context.Context, reported []*pb.Exports_Loss) error {
	_, err := update(ctx, b, heldOutKey, func(kept *pb.Chronicle) *pb.Chronicle {
		if all := chronicle.WithHeldOut(kept.GetHeldOut(), reported); !slices.Equal(all, kept.GetHeldOut()) {
			return &pb.Chronicle{HeldOut: all}
		}
		return kept
	})
	return err
}

// settleChronicle enters every step in its page. It may stop anywhere, as the mark of how far it has come goes last.
func (b *Book) settleChronicle(ctx context.Context) error {
	fresh, err := b.unsettledChronicle(ctx, 0)
	if err != nil {
		return err
	}
	for len(fresh.Steps) > 0 {
		key := chronicleKey(fresh.Steps[0].Step)
		count := slices.IndexFunc(fresh.Steps, func(f *pb.Figures) bool { return chronicleKey(f.Step) != key })
		if count < 0 {
			count = len(fresh.Steps)
		}
		_, err := update(ctx, b, key, func(page *pb.Chronicle) *pb.Chronicle {
			return &pb.Chronicle{Steps: joined(page.GetSteps(), fresh.Steps[:count])}
		})
		if err != nil {
			return err
		}
		fresh.Steps = fresh.Steps[count:]
	}
	_, err = update(ctx, b, chronicledKey, func(mark *pb.Chronicle) *pb.Chronicle {
		if mark.GetLastStep() > fresh.LastStep || proto.Equal(cmp.Or(mark, &pb.Chronicle{}), fresh) {
			return mark
		}
		return fresh
	})
	return err
}

// unsettledChronicle has the steps after one that are in no page yet.
func (b *Book) unsettledChronicle(ctx context.Context, after uint64) (*pb.Chronicle, error) {
	fresh, err := atHand[pb.Chronicle](ctx, b, chronicledKey)
	if err != nil {
		return nil, err
	}
	isFirst := fresh.LastStep == 0 && after == 0
	var weights []*pb.Receipt                                                    // with only their totals
	from := max(fresh.LastStep+1, after)                                         // a reader's last step again, for its rollbacks
	err = b.eachPage(ctx, 0, fresh.Holes, from, func(page []*pb.Receipt) error { // the first stage first: a step's receipts are stored together
		var others [][]*pb.Receipt
		for stage := uint32(1); stage < b.Settings().Stages && b.Settings().Pipeline.GetMicrobatches() > 0; stage++ {
			same, err := readAll[pb.Receipt](ctx, b, receiptKey(stage, page[0].Step), receiptKey(stage, page[len(page)-1].Step+1), clientv3.WithSerializable())
			if others = append(others, same); err != nil {
				return err
			}
		}
		for i := 0; isFirst && i < len(page); i++ {
			weights = append(weights, &pb.Receipt{Step: page[i].Step, Whole: page[i].Totals()})
		}
		chronicle.Extend(fresh, page, others...)
		return nil
	})
	if err != nil || !isFirst {
		return fresh, err
	}
	account, err := atHand[pb.Account](ctx, b, accountKey(0))
	fresh.WeightBefore = chronicle.WeightBefore(account, weights)
	if fresh.WeightBefore > 0 { // that stands for the first hole
		fresh.Holes = slices.DeleteFunc(fresh.Holes, func(h *pb.Hole) bool { return h.From == 1 })
	}
	return fresh, err
}

// joined has each step of either once, in order, with the figures of the most stages.
func joined(first, more []*pb.Figures) []*pb.Figures {
	all := slices.Concat(first, more)
	slices.SortStableFunc(all, func(a, b *pb.Figures) int {
		return cmp.Or(cmp.Compare(a.Step, b.Step), cmp.Compare(b.Workers, a.Workers))
	})
	return slices.CompactFunc(all, func(a, b *pb.Figures) bool { return a.Step == b.Step })
}

// atHand reads a record from this coordinator's copy. One that is not there is empty.
func atHand[T any, R record[T]](ctx context.Context, b *Book, key string) (R, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(key, clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	return decode[T, R](found.Value(0))
}
