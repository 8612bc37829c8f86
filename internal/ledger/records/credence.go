package records

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
)

// ErrInDoubt means that nothing was written, as the ledger may be old.
var ErrInDoubt = errors.New("the ledger may be out of date")

func checkUndoubted(credence []byte) error {
	decoded, err := decode[pb.Credence](credence)
	if wayback.IsInDoubt(decoded) {
		return ErrInDoubt
	}
	return err
}

// CredenceAtHand returns what this coordinator's copy says of the ledger's own age.
func (b *Book) CredenceAtHand(ctx context.Context) (*pb.Credence, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(credenceKey, clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	return decode[pb.Credence](found.Value(0))
}

// freshDoubt is that of a ledger which has been in none.
func (b *Book) freshDoubt(ctx context.Context) (*pb.Doubt, error) {
	if _, err := b.Stamp(ctx); err != nil { // so that this copy has caught up
		return nil, err
	}
	_, own, _, err := b.list(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.Doubt{Stamp: own.Inventory.Stamp}, nil
}

// Discredit records that the ledger lacks what was once confirmed, unless the organiser has given that up. It does nothing
// if a recovery has ended since the caller's credence, as that may have brought it.
func (b *Book) Discredit(ctx context.Context, lacks *pb.Testimony, recoveredAt uint64) error {
	doubt, err := b.freshDoubt(ctx)
	if err != nil {
		return err
	}
	_, err = update(ctx, b, credenceKey, func(kept *pb.Credence) *pb.Credence {
		if lacks.Epoch < max(kept.GetPardonedBelow(), kept.GetLacks().GetEpoch()+1) || kept.GetRecoveredAt() != recoveredAt {
			return kept
		}
		changed := proto.CloneOf(cmp.Or(kept, &pb.Credence{}))
		if !wayback.IsInDoubt(changed) {
			changed.Doubt = doubt
		}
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
	for began := (*pb.Credence)(nil); ; {
		before, revision, err := b.readShelf(ctx)
		if err != nil {
			return err
		}
		resumed, err := resume(before, b.Settings(), now, (*pb.Doubt).GetIsRestored)
		if err != nil {
			return err
		}
		if began = cmp.Or(began, resumed.credence); resumed.credence.PardonedBelow > began.PardonedBelow { // its own, or another coordinator's
			return nil
		}
		if err := resumed.pardon(); err != nil {
			return err
		}
		unchanged := []clientv3.Cmp{is(epochKey, "<", resumed.epoch)}
		for _, prefix := range []string{credenceKey, stampKey, earliestPrefix, entryPrefix, membershipPrefix} {
			unchanged = append(unchanged, clientv3.Compare(clientv3.ModRevision(prefix), "<", revision+1).WithPrefix())
		}
		if result, err := b.store.Insist(ctx, unchanged, resumed.shelf.changesFrom(before), nil); err != nil || result.Succeeded {
			return err
		}
	}
}

// completePardon notes how far the ledger went at an earlier release's pardon, while its last receipts still show that.
// It raises the stamp, so that witnesses copy the note.
func (b *Book) completePardon(ctx context.Context) error {
	for {
		found, err := b.store.Read(ctx, clientv3.OpGet(credenceKey, clientv3.WithSerializable()))
		if err != nil {
			return err
		}
		credence, err := decode[pb.Credence](found.Value(0))
		if err != nil || wayback.IsInDoubt(credence) || !wayback.LacksLastSteps(credence) {
			return err
		}
		last := make([]*pb.Receipt, b.Settings().Stages)
		for stage := range b.Settings().Stages {
			if last[stage], err = b.lastReceipt(ctx, stage, clientv3.WithSerializable()); err != nil && !errors.Is(err, ErrUndecided) {
				return err
			}
		}
		if credence = wayback.WithLastSteps(credence, last); credence == nil {
			return nil
		}
		encoded, err := encode(credence)
		if err != nil {
			return err
		}
		unchanged := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(credenceKey), "=", found.pairs(0)[0].ModRevision)}
		writes := []clientv3.Op{clientv3.OpPut(credenceKey, encoded), clientv3.OpPut(stampKey, "")}
		if result, err := b.store.Try(ctx, unchanged, writes, nil); err != nil || result.Succeeded {
			return err
		}
	}
}

// Outbid ends the Term, so that the next is well beyond an epoch which the ledger has lost.
// It does nothing if another Term has been claimed.
func (t *Term) Outbid(ctx context.Context, lost uint64) error {
	_, err := t.Book.store.Try(ctx, []clientv3.Cmp{is(epochKey, "=", t.Epoch)},
		[]clientv3.Op{clientv3.OpPut(epochKey, number(wayback.NextEpoch(max(t.Epoch, lost), 0)))}, nil)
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
