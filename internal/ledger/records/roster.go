package records

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// ErrRefused means that a volunteer may not enrol, however often it tries. The error's text is for the volunteer.
var ErrRefused = errors.New("enrolment refused")

// Enrol adds a volunteer to the roster, given the signed ticket from its invite. Any coordinator may call it.
// Enrolling the same key again succeeds and uses nothing up.
func (b *Book) Enrol(ctx context.Context, signedTicket []byte, volunteer *pb.Volunteer) error {
	ticket, err := b.pin.ReadTicket(signedTicket)
	if err = errors.Join(err, identity.CheckNameFor(ticket.ID, volunteer.Name)); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if volunteer.Id != identity.IDOf(volunteer.PublicKey) {
		return fmt.Errorf("%w: the ID does not follow from the key", ErrRefused)
	}
	if (volunteer.Person != "" || ticket.IsPersonal) && identity.PersonID(volunteer.Person) != ticket.ID {
		return fmt.Errorf("%w: the invite is not made out to that person", ErrRefused)
	}
	volunteer = proto.CloneOf(volunteer)
	volunteer.Ticket, volunteer.Serial, volunteer.Person = ticket.ID, ticket.Serial, identity.TidyName(volunteer.Person)
	encoded, err := encode(volunteer)
	if err != nil {
		return err
	}
	use, err := encode(useOf(ticket, volunteer.Person, ""))
	if err != nil {
		return err
	}
	conditions := []clientv3.Cmp{
		unwritten(volunteerKey(volunteer.Id)), unwritten(revokedKey(volunteer.Id)), unwritten(withdrawnKey(ticket.ID)), unwritten(withdrawnKey(ticket.Serial)),
	}
	if ticket.MaxUses > 0 {
		conditions = append(conditions, clientv3.Compare(clientv3.Version(usesKey(ticket.Serial)), "<", int64(ticket.MaxUses)))
	}
	enrol := []clientv3.Op{
		clientv3.OpPut(volunteerKey(volunteer.Id), encoded), clientv3.OpPut(usesKey(ticket.Serial), ""), clientv3.OpPut(inviteKey(ticket.Serial), use),
	}
	look := []clientv3.Op{
		clientv3.OpGet(volunteerKey(volunteer.Id)), clientv3.OpGet(revokedKey(volunteer.Id)),
		clientv3.OpGet(withdrawnKey(ticket.ID)), clientv3.OpGet(withdrawnKey(ticket.Serial)),
	}
	lapse, err := b.lapseOf(ctx, ticket)
	if err != nil {
		return err
	}
	if lapse != "" {
		enrol = look
	}
	result, err := b.store.Insist(ctx, conditions, enrol, look)
	if err != nil || result.Succeeded && lapse == "" {
		return err
	}
	if isSettled, err := standingOf(result, volunteer); isSettled {
		return err
	}
	return b.turnAway(ctx, useOf(ticket, volunteer.Person, cmp.Or(lapse, fmt.Sprintf("the invite's %d uses are spent", ticket.MaxUses))))
}

// standingOf is given what Enrol looked at. It settles for a volunteer that was enrolled before, or is not wanted.
func standingOf(result Outcome, volunteer *pb.Volunteer) (isSettled bool, err error) {
	enrolled, err := decode[pb.Volunteer](result.Value(0))
	switch {
	case err != nil:
		return true, err
	case len(result.pairs(1)) > 0:
		return true, fmt.Errorf("%w: this peer was revoked; ask the run's organiser why", ErrRefused)
	case bytes.Equal(enrolled.PublicKey, volunteer.PublicKey):
		return true, nil
	case enrolled.Id != 0:
		return true, fmt.Errorf("%w: another peer has this ID; start again with an empty --dir", ErrRefused)
	case len(result.pairs(2))+len(result.pairs(3)) > 0:
		return true, fmt.Errorf("%w: the invite was withdrawn; ask the run's organiser for a new one", ErrRefused)
	}
	return false, nil
}

// Enrolment returns a key's first, which is empty if the roster does not have it.
func (b *Book) Enrolment(ctx context.Context, id identity.ID) (*pb.Volunteer, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(volunteerKey(id)))
	if err != nil {
		return nil, err
	}
	return decode[pb.Volunteer](found.Value(0))
}

// EnrolmentAtHand is Enrolment, as far as this coordinator's copy goes.
func (b *Book) EnrolmentAtHand(ctx context.Context, id identity.ID) (*pb.Volunteer, error) {
	return atHand[pb.Volunteer](ctx, b, volunteerKey(id))
}

// ErrNoSuchPeer means that the roster does not have exactly one such peer.
var ErrNoSuchPeer = errors.New("cannot tell which peer is meant")

// Volunteer finds a peer by its ID, or by a name that no other resembles. The roster forgets, and a certificate does not expire,
// so it looks among those that are connected too, and any ID will do: of one that is unknown, only the ID is filled in.
func (b *Book) Volunteer(ctx context.Context, idOrName string, connected ...*pb.Volunteer) (*pb.Volunteer, error) {
	roster, err := b.Roster(ctx)
	if err != nil {
		return nil, err
	}
	var named *pb.Volunteer
	var ids []string
	for _, volunteer := range append(roster, connected...) {
		if slices.Contains(ids, identity.FormatID(volunteer.Id)) {
			continue
		}
		switch {
		case idOrName == identity.FormatID(volunteer.Id):
			return volunteer, nil
		case identity.Alike(idOrName, volunteer.Name):
			named, ids = volunteer, append(ids, identity.FormatID(volunteer.Id))
		}
	}
	if id, err := strconv.ParseUint(idOrName, 16, 64); err == nil && idOrName == identity.FormatID(id) {
		return &pb.Volunteer{Id: id}, nil
	}
	if len(ids) != 1 {
		return nil, fmt.Errorf("%w: %d are called %q %v; give an ID from `swarmweave peers`", ErrNoSuchPeer, len(ids), idOrName, ids)
	}
	return named, nil
}

// Withdraw keeps anyone else from enrolling with a ticket.
func (b *Book) Withdraw(ctx context.Context, ticket uint64) error {
	_, err := b.store.Insist(ctx, nil, []clientv3.Op{withdrawal(ticket)}, nil)
	return err
}

// WithdrawInviteOf withdraws the one with which a volunteer enrolled, and leaves its person's later ones good.
// If an older release has not noted which that was, it takes all of theirs that anybody has used.
func (b *Book) WithdrawInviteOf(ctx context.Context, volunteer *pb.Volunteer) error {
	if volunteer.Serial != 0 {
		return b.Withdraw(ctx, volunteer.Serial)
	}
	found, err := b.store.Read(ctx, clientv3.OpGet(usesKey(volunteer.Ticket&^identity.SerialMask), clientv3.WithRange(usesKey(volunteer.Ticket|identity.SerialMask)+"\x00")))
	if err != nil {
		return err
	}
	if len(found.pairs(0)) == 0 { // a restore has lost them
		return b.Withdraw(ctx, volunteer.Ticket)
	}
	for _, pair := range found.pairs(0) {
		err = errors.Join(err, b.Withdraw(ctx, numberIn(pair.Key)))
	}
	return err
}

// Revoke bars a peer from the run for good.
func (b *Book) Revoke(ctx context.Context, id identity.ID) error {
	_, err := b.store.Insist(ctx, nil, []clientv3.Op{revocation(id)}, nil)
	return err
}

// Remember adds a peer that only its certificate tells of to the roster, and counts the use of its invite: a restore may have lost both.
func (b *Book) Remember(ctx context.Context, volunteer *pb.Volunteer) error {
	if known, err := b.Enrolment(ctx, volunteer.Id); err != nil || known.Id != 0 {
		return err
	}
	encoded, err := encode(volunteer)
	key := volunteerKey(volunteer.Id)
	writes := []clientv3.Op{clientv3.OpPut(key, encoded)}
	if volunteer.Serial != 0 { // an older release's certificate has none
		writes = append(writes, clientv3.OpPut(usesKey(volunteer.Serial), ""))
	}
	if err == nil {
		_, err = b.store.Insist(ctx, []clientv3.Cmp{unwritten(key)}, writes, nil)
	}
	return err
}

// Revoked returns every revoked peer.
func (b *Book) Revoked(ctx context.Context) ([]identity.ID, error) {
	ids, _, err := b.readNumbers(ctx, revokedKey(0), clientv3.GetPrefixRangeEnd(revokedPrefix))
	return ids, err
}

// WatchRevoked calls revoked at least once for each peer that is or becomes revoked, until ctx ends or the ledger stops.
func (b *Book) WatchRevoked(ctx context.Context, revoked func(identity.ID)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for { // A watch ends if it falls behind the pruning.
		found, err := b.store.Read(ctx, clientv3.OpGet(revokedPrefix, clientv3.WithPrefix()))
		if err != nil {
			return err
		}
		for _, pair := range found.pairs(0) {
			revoked(numberIn(pair.Value))
		}
		b.store.Watch(ctx, revokedPrefix, found.Header.Revision+1, func(value []byte) { revoked(numberIn(value)) })
	}
}
