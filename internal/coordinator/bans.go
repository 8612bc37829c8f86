package coordinator

import (
	"context"
	"crypto/hmac"
	"encoding/binary"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// TradeBans lets the peers remember what a restore or a forced start makes the ledger forget. No ban is ever lifted, so
// a list that a coordinator has sealed is true whoever brings it, and however old it is. So is the caller's enrolment.
func (c *Coordinator) TradeBans(ctx context.Context, kept *pb.Bans) (*pb.Bans, error) {
	who, err := c.clientOrExport(ctx, identity.Peer, identity.Coordinator)
	if err != nil {
		return nil, err
	}
	if !hmac.Equal(kept.Seal, c.sealOfBans(kept)) {
		kept = nil
	}
	all, err := c.ledger.MergeBans(ctx, kept)
	if err == nil && who.Serial != 0 {
		err = c.ledger.Remember(ctx, &pb.Volunteer{Id: who.ID, Name: who.Name, Person: personOf(ctx, who.Ticket), PublicKey: who.PublicKey, Ticket: who.Ticket, Serial: who.Serial})
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	all.Seal = c.sealOfBans(all)
	return all, nil
}

// personOf is the name that a caller gives, if its ticket was made out to that.
func personOf(ctx context.Context, ticket uint64) string {
	for _, name := range metadata.ValueFromIncomingContext(ctx, control.PersonHeader) {
		name = identity.TidyName(name)
		if identity.CheckPerson(name) == nil && identity.PersonID(name) == ticket {
			return name
		}
	}
	return ""
}

// sealOfBans begins with a byte that no message does, so that no schedule's seal can pass for it.
func (c *Coordinator) sealOfBans(bans *pb.Bans) []byte {
	sealed := []byte("\x00bans")
	for _, n := range slices.Concat([]uint64{uint64(len(bans.Revoked))}, bans.Revoked, bans.Withdrawn) {
		sealed = binary.BigEndian.AppendUint64(sealed, n)
	}
	return c.authority.Seal(sealed)
}
