package records

import (
	"cmp"
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// epochLeap is more terms than the ledger can have lost without a peer having seen any.
const epochLeap = 1 << 20

// epochAfterLoss is beyond any that the run can have had: by a leap, or a thousand for each millisecond since 1970.
func epochAfterLoss(known, clockMs uint64) uint64 { return max(known+epochLeap, clockMs<<10) }

// pardoned is the record after the organiser's word. An earlier word's doubts remain. A ledger that was shown to be old
// may have gone on unnoticed before that, and nothing says since when.
func pardoned(before *pb.Credence, epoch, plan uint64) *pb.Credence {
	if before.GetLacks() != nil {
		return &pb.Credence{PardonedBelow: epoch, PardonedPlan: plan, DoubtfulFrom: 1, Archives: before.Archives}
	}
	return &pb.Credence{PardonedBelow: epoch, PardonedPlan: plan, DoubtfulFrom: cmp.Or(before.GetDoubtfulFrom(), epoch), Archives: before.GetArchives()}
}

// CredenceAtHand returns what this coordinator's copy says of the ledger's own age.
func (b *Book) CredenceAtHand(ctx context.Context) (*pb.Credence, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(credenceKey, clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	return decode[pb.Credence](found.Value(0))
}

// Discredit records that the ledger lacks what was once confirmed, unless the organiser has given that up.
func (b *Book) Discredit(ctx context.Context, lacks *pb.Testimony) error {
	_, err := update(ctx, b, credenceKey, func(kept *pb.Credence) *pb.Credence {
		if lacks.Epoch < max(kept.GetPardonedBelow(), kept.GetLacks().GetEpoch()+1) {
			return kept
		}
		changed := proto.CloneOf(cmp.Or(kept, &pb.Credence{}))
		changed.Lacks, changed.Era, changed.BorneOutBy = lacks, 0, nil
		return changed
	})
	return err
}

// BearOut records that, in an era, the ledger has all that some coordinators ever told a peer.
func (b *Book) BearOut(ctx context.Context, era uint64, addresses ...string) error {
	_, err := update(ctx, b, credenceKey, func(kept *pb.Credence) *pb.Credence {
		changed := proto.CloneOf(cmp.Or(kept, &pb.Credence{}))
		if changed.Era != era {
			changed.Era, changed.BorneOutBy = era, nil
		}
		changed.BorneOutBy = append(changed.BorneOutBy, addresses...)
		slices.Sort(changed.BorneOutBy)
		changed.BorneOutBy = slices.Compact(changed.BorneOutBy)
		return changed
	})
	return err
}

// NoteArchive records that an archive witnesses the run's steps.
func (b *Book) NoteArchive(ctx context.Context, id uint64) error {
	_, err := update(ctx, b, credenceKey, func(kept *pb.Credence) *pb.Credence {
		if slices.Contains(kept.GetArchives(), id) {
			return kept
		}
		changed := proto.CloneOf(cmp.Or(kept, &pb.Credence{}))
		changed.Archives = append(changed.Archives, id)
		return changed
	})
	return err
}

// Pardon is the organiser's word that the run goes on from this ledger, whatever it lacks. It ends any Term.
func (b *Book) Pardon(ctx context.Context, now time.Time) error {
	found, err := b.store.Read(ctx, clientv3.OpGet(epochKey), clientv3.OpGet(credenceKey))
	if err != nil {
		return err
	}
	before, err := decode[pb.Credence](found.Value(1))
	if err != nil {
		return err
	}
	epoch := epochAfterLoss(max(numberIn(found.Value(0)), before.Lacks.GetEpoch()), uint64(max(0, now.UnixMilli())))
	plan, err := b.NewestPlan(ctx)
	if err != nil {
		return err
	}
	after, err := encode(pardoned(before, epoch, plan))
	if err != nil {
		return err
	}
	// If the condition fails, another coordinator's pardon has leapt as far.
	_, err = b.store.Insist(ctx, []clientv3.Cmp{is(epochKey, "<", epoch)},
		[]clientv3.Op{clientv3.OpPut(epochKey, number(epoch)), clientv3.OpPut(credenceKey, after)}, nil)
	return err
}

// Outbid ends the Term, so that the next is well beyond an epoch which the ledger has lost.
// It does nothing if another Term has been claimed.
func (t *Term) Outbid(ctx context.Context, lost uint64) error {
	_, err := t.Book.store.Try(ctx, []clientv3.Cmp{is(epochKey, "=", t.Epoch)},
		[]clientv3.Op{clientv3.OpPut(epochKey, number(max(t.Epoch, lost)+epochLeap))}, nil)
	return err
}

// LastEpoch returns that of the last Term, or a later one that was leapt to.
func (b *Book) LastEpoch(ctx context.Context) (uint64, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(epochKey))
	if err != nil {
		return 0, err
	}
	return numberIn(found.Value(0)), nil
}
