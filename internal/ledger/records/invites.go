package records

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func invitesEndAt(now time.Time) []byte { return []byte(number(uint64(max(1, now.UnixMicro())))) }

// lapseOf says why a ticket is no good whatever its count, or is empty.
func (b *Book) lapseOf(ctx context.Context, ticket identity.Ticket) (string, error) {
	if !ticket.Expires.IsZero() && time.Now().After(ticket.Expires) {
		return "the invite expired at " + ticket.Expires.UTC().Format(time.RFC3339), nil
	}
	if !ticket.IsCounted() {
		return "", nil
	}
	found, err := b.store.Read(ctx, clientv3.OpGet(invitesFromKey, clientv3.WithSerializable())) // only a way back changes it
	if err != nil {
		return "", err
	}
	if from := numberIn(found.Value(0)); from > 0 && ticket.Made.Before(time.UnixMicro(int64(from))) {
		return "the invite may be spent, as the run has been restored, recovered or forced since it was made", nil
	}
	return "", nil
}

func useOf(ticket identity.Ticket, person, refusal string) *pb.InviteUse {
	return &pb.InviteUse{
		Serial: ticket.Serial, Person: person, MadeMs: max(0, ticket.Made.UnixMilli()), ExpiresMs: max(0, ticket.Expires.UnixMilli()),
		MaxUses: ticket.MaxUses, AtMs: time.Now().UnixMilli(), Refusal: refusal,
	}
}

// turnAway notes a refusal for the organiser, but only once a minute, as anybody with the invite can cause one.
func (b *Book) turnAway(ctx context.Context, use *pb.InviteUse) error {
	_, _ = update(ctx, b, inviteKey(use.Serial), func(kept *pb.InviteUse) *pb.InviteUse { // the refusal stands without it
		if kept.GetRefusal() != "" && use.AtMs-kept.AtMs < time.Minute.Milliseconds() {
			return kept
		}
		return use
	})
	return fmt.Errorf("%w: %s; ask the run's organiser for a new one", ErrRefused, use.Refusal)
}

// Invites lists those that have been shown, and are not withdrawn, as this coordinator has them.
func (b *Book) Invites(ctx context.Context) ([]*pb.InviteUse, error) {
	all := func(prefix string) clientv3.Op {
		return clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithSerializable())
	}
	found, err := b.store.Read(ctx, all(invitePrefix), all(usesPrefix), all(withdrawnPrefix))
	if err != nil {
		return nil, err
	}
	uses, isWithdrawn := map[uint64]uint64{}, map[uint64]bool{}
	for _, pair := range found.pairs(1) {
		uses[numberIn(pair.Key)] = uint64(pair.Version)
	}
	for _, pair := range found.pairs(2) {
		isWithdrawn[numberIn(pair.Key)] = true
	}
	var invites []*pb.InviteUse
	for _, pair := range found.pairs(0) {
		use, err := decode[pb.InviteUse](pair.Value)
		if err != nil {
			return nil, err
		}
		if !isWithdrawn[use.Serial] && (use.Person == "" || !isWithdrawn[identity.PersonID(use.Person)]) {
			use.Uses = uses[use.Serial]
			invites = append(invites, use)
		}
	}
	return invites, nil
}
