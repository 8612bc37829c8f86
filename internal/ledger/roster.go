package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	volunteerPrefix = "volunteer/"
	revokedPrefix   = "revoked/"
)

func volunteerKey(id identity.ID) string { return volunteerPrefix + number(id) }
func revokedKey(id identity.ID) string   { return revokedPrefix + number(id) }

// usesKey counts a ticket's uses by how often it was written. So enrolments need not read it, nor wait for each other.
func usesKey(ticket uint64) string      { return "uses/" + number(ticket) }
func withdrawnKey(ticket uint64) string { return "withdrawn/" + number(ticket) }

// ErrRefused means that a volunteer may not enrol, however often it tries. The error's text is for the volunteer.
var ErrRefused = errors.New("enrolment refused")

// Enrol adds a volunteer to the roster, given the signed ticket from its invite. Any coordinator may call it.
// Enrolling the same key again succeeds and uses nothing up.
func (l *Ledger) Enrol(ctx context.Context, signedTicket []byte, volunteer *pb.Volunteer) error {
	ticket, err := l.Authority().Pin().ReadTicket(signedTicket)
	if err = errors.Join(err, identity.CheckName(volunteer.Name)); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if volunteer.Id != identity.IDOf(volunteer.PublicKey) {
		return fmt.Errorf("%w: the ID does not follow from the key", ErrRefused)
	}
	volunteer = proto.CloneOf(volunteer)
	volunteer.Ticket = ticket.ID
	encoded, err := encode(volunteer)
	if err != nil {
		return err
	}
	writes := func(key string) clientv3.Cmp { return clientv3.Version(key) }
	conditions := []clientv3.Cmp{
		clientv3.Compare(writes(volunteerKey(volunteer.Id)), "=", 0),
		clientv3.Compare(writes(revokedKey(volunteer.Id)), "=", 0),
		clientv3.Compare(writes(withdrawnKey(ticket.ID)), "=", 0),
	}
	if ticket.MaxUses > 0 {
		conditions = append(conditions, clientv3.Compare(writes(usesKey(ticket.ID)), "<", int64(ticket.MaxUses)))
	}
	enrol := []clientv3.Op{clientv3.OpPut(volunteerKey(volunteer.Id), encoded), clientv3.OpPut(usesKey(ticket.ID), "")}
	look := []clientv3.Op{clientv3.OpGet(volunteerKey(volunteer.Id)), clientv3.OpGet(revokedKey(volunteer.Id)), clientv3.OpGet(withdrawnKey(ticket.ID))}
	expired := !ticket.Expires.IsZero() && time.Now().After(ticket.Expires)
	if expired {
		enrol = look
	}
	result, err := l.insist(ctx, conditions, enrol, look)
	if err != nil || result.Succeeded && !expired {
		return err
	}

	enrolled, err := decode[pb.Volunteer](result.value(0))
	switch {
	case err != nil:
		return err
	case len(result.values(1)) > 0:
		return fmt.Errorf("%w: this peer was revoked; ask the run's organiser why", ErrRefused)
	case bytes.Equal(enrolled.PublicKey, volunteer.PublicKey):
		return nil
	case enrolled.Id != 0:
		return fmt.Errorf("%w: another peer has this ID; start again with an empty --dir", ErrRefused)
	case len(result.values(2)) > 0:
		return fmt.Errorf("%w: the invite was withdrawn; ask the run's organiser for a new one", ErrRefused)
	case expired:
		return fmt.Errorf("%w: the invite expired at %s; ask the run's organiser for a new one",
			ErrRefused, ticket.Expires.UTC().Format(time.RFC3339))
	}
	return fmt.Errorf("%w: the invite's %d uses are spent; ask the run's organiser for a new one", ErrRefused, ticket.MaxUses)
}

// ErrNoSuchPeer means that the roster does not have exactly one such peer.
var ErrNoSuchPeer = errors.New("cannot tell which peer is meant")

// Volunteer finds a peer in the roster by its ID, or by a name that no other has. The roster forgets, and a
// certificate does not expire, so any ID will do: of one that is not in the roster, only the ID is filled in.
func (l *Ledger) Volunteer(ctx context.Context, idOrName string) (*pb.Volunteer, error) {
	found, err := l.read(ctx, clientv3.OpGet(volunteerPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	var named *pb.Volunteer
	var ids []string
	for _, value := range found.values(0) {
		switch volunteer, err := decode[pb.Volunteer](value); {
		case err != nil || identity.FormatID(volunteer.Id) == idOrName:
			return volunteer, err
		case volunteer.Name == idOrName:
			named, ids = volunteer, append(ids, identity.FormatID(volunteer.Id))
		}
	}
	if id, err := strconv.ParseUint(idOrName, 16, 64); err == nil && len(ids) == 0 && idOrName == identity.FormatID(id) {
		return &pb.Volunteer{Id: id}, nil
	}
	if len(ids) != 1 {
		return nil, fmt.Errorf("%w: %d are called %q %v; give an ID from `swarmweave peers`", ErrNoSuchPeer, len(ids), idOrName, ids)
	}
	return named, nil
}

// Withdraw keeps anyone else from enrolling with a ticket.
func (l *Ledger) Withdraw(ctx context.Context, ticket uint64) error {
	_, err := l.insist(ctx, nil, []clientv3.Op{clientv3.OpPut(withdrawnKey(ticket), "")}, nil)
	return err
}

// Revoke bars a peer from the run for good.
func (l *Ledger) Revoke(ctx context.Context, id identity.ID) error {
	_, err := l.insist(ctx, nil, []clientv3.Op{clientv3.OpPut(revokedKey(id), number(id))}, nil)
	return err
}

// Revoked returns every revoked peer.
func (l *Ledger) Revoked(ctx context.Context) ([]identity.ID, error) {
	found, err := l.read(ctx, clientv3.OpGet(revokedPrefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	var ids []identity.ID
	for _, value := range found.values(0) {
		ids = append(ids, numberIn(value))
	}
	return ids, nil
}

// WatchRevoked calls revoked at least once for each peer that is or becomes revoked, until ctx ends or the ledger stops.
func (l *Ledger) WatchRevoked(ctx context.Context, revoked func(identity.ID)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for { // A watch ends if it falls behind the tidying.
		found, err := l.read(ctx, clientv3.OpGet(revokedPrefix, clientv3.WithPrefix()))
		if err != nil {
			return err
		}
		for _, value := range found.values(0) {
			revoked(numberIn(value))
		}
		for changes := range l.client.Watch(ctx, revokedPrefix, clientv3.WithPrefix(), clientv3.WithRev(found.Header.Revision+1)) {
			for _, event := range changes.Events {
				revoked(numberIn(event.Kv.Value))
			}
		}
	}
}
