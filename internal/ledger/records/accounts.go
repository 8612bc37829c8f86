package records

import (
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/ledger/credit"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Contributions returns what each volunteer has given since the run began, as far as this coordinator's copy goes.
func (b *Book) Contributions(ctx context.Context) ([]*pb.Account_Line, error) {
	var accounts []*pb.Account
	for stage := range b.Settings().Stages {
		account, err := b.accountAtHand(ctx, stage)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, account)
	}
	found, err := b.store.Read(ctx, clientv3.OpGet(withdrawnPrefix, clientv3.WithPrefix(), clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	var withdrawn []uint64
	for _, pair := range found.pairs(0) {
		withdrawn = append(withdrawn, numberIn(pair.Key))
	}
	return credit.Without(credit.Total(accounts...), withdrawn), nil
}

func (b *Book) accountAtHand(ctx context.Context, stage uint32) (*pb.Account, error) {
	account, err := atHand[pb.Account](ctx, b, accountKey(stage))
	if err != nil {
		return nil, err
	}
	return b.upToDate(ctx, stage, account)
}

// Strike takes the credit of some keys or persons away for good. Their receipts stay as they are.
func (b *Book) Strike(ctx context.Context, ids ...identity.ID) error {
	struck := &pb.Bans{}
	for _, id := range ids {
		struck.Withdrawn = append(struck.Withdrawn, credit.Claim(id))
	}
	_, err := b.MergeBans(ctx, struck)
	return err
}

// settleAccounts enters every receipt in its stage's account, once.
func (b *Book) settleAccounts(ctx context.Context) error {
	for stage := range b.Settings().Stages {
		var unread error
		_, err := update(ctx, b, accountKey(stage), func(account *pb.Account) *pb.Account {
			account, unread = b.upToDate(ctx, stage, account)
			return account
		})
		if err != nil || unread != nil {
			return errors.Join(err, unread)
		}
	}
	return nil
}

// upToDate returns the account as it was if there is an error.
func (b *Book) upToDate(ctx context.Context, stage uint32, account *pb.Account) (*pb.Account, error) {
	later := account
	err := b.eachPage(ctx, stage, account.GetHoles(), account.GetLastStep()+1, func(page []*pb.Receipt) error {
		later = credit.Add(later, page)
		return nil
	})
	if err == nil && later != account {
		err = b.withPersons(ctx, later)
	}
	if err != nil {
		return account, err
	}
	return later, nil
}
