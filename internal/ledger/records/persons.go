package records

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Roster lists the volunteers that it still has.
func (b *Book) Roster(ctx context.Context) ([]*pb.Volunteer, error) {
	return readAll[pb.Volunteer](ctx, b, volunteerKey(0), clientv3.GetPrefixRangeEnd(volunteerPrefix))
}

// withPersons says in each new line of an account whose machine it is, as the roster will forget that.
func (b *Book) withPersons(ctx context.Context, account *pb.Account) error {
	isKnown := func(line *pb.Account_Line) bool { return line.Person != nil }
	for lines := range slices.Chunk(slices.DeleteFunc(slices.Clone(account.GetLines()), isKnown), MaxOperations) {
		var gets []clientv3.Op
		for _, line := range lines {
			gets = append(gets, clientv3.OpGet(volunteerKey(line.Id), clientv3.WithSerializable()))
		}
		found, err := b.store.Read(ctx, gets...)
		if err != nil {
			return err
		}
		for i, line := range lines {
			volunteer, err := decode[pb.Volunteer](found.Value(i))
			if err != nil {
				return err
			}
			if volunteer.Id != 0 { // after a way back, the roster has it only once it has called
				line.Person = &volunteer.Person
			}
		}
	}
	return nil
}

// RevokePerson withdraws a person's invites, and revokes their ID with these machines. A coordinator revokes any other
// machine that shows it that ID in its certificate.
func (b *Book) RevokePerson(ctx context.Context, person identity.ID, machines []identity.ID) error {
	_, err := b.MergeBans(ctx, &pb.Bans{Revoked: append([]identity.ID{person}, machines...), Withdrawn: []uint64{person}})
	return err
}
