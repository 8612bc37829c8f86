package coordinator

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// BundlesPath takes a signed bundle by POST, on the socket of any coordinator, and answers with its digest once it is stored.
const BundlesPath = "/bundles"

func (c *Coordinator) storeBundle(w http.ResponseWriter, r *http.Request) {
	asJSON(func(ctx context.Context) (string, error) {
		var signed []byte
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 2*bundle.MostBytes)).Decode(&signed); err != nil {
			return "", err
		}
		handovers, err := c.ledger.Handovers(ctx)
		if err != nil {
			return "", err
		}
		digest := bundle.Digest(signed)
		if _, err := bundle.Open(signed, digest, handovers.Claim(c.authority.Pin())); err != nil {
			return "", err
		}
		return digest, c.ledger.StoreBundle(ctx, digest, signed)
	})(w, r)
}

// The bundles service waits for no roll call, as its callers start their peers only once it has answered.
type bundles struct {
	pb.UnimplementedBundlesServer
	of *Coordinator
}

// Which names the code that a volunteer should set up before it joins.
func (b bundles) Which(ctx context.Context, _ *pb.WhichRequest) (*pb.WhichReply, error) {
	if _, err := b.of.caller(ctx, identity.Peer); err != nil {
		return nil, err
	}
	isInDoubt := b.of.isInDoubt() // an earlier release's caller is told the code all the same, or it would never start its peer
	latest, err := b.of.ledger.ChangeControls(ctx, func(kept *pb.Controls) *pb.Controls { return kept })
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	handovers, err := b.of.ledger.Handovers(ctx)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &pb.WhichReply{
		Current: hex.EncodeToString(latest.GetEdition().GetCode()), Coming: hex.EncodeToString(latest.GetComing().GetCode()),
		Stopped: latest.GetState() == pb.Controls_STATE_STOPPED, Handovers: handovers, IsInDoubt: isInDoubt,
	}, nil
}

// Read gives one piece of a bundle, at the rate that a key is allowed.
func (b bundles) Read(ctx context.Context, request *pb.PieceRequest) (*pb.BundlePiece, error) {
	if _, err := b.of.caller(ctx, identity.Peer); err != nil {
		return nil, err
	}
	piece, err := b.of.ledger.BundlePiece(ctx, request.Digest, request.Index)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if piece == nil && b.of.isInDoubt() {
		return nil, errOldLedger
	} else if piece == nil {
		return nil, status.Error(codes.NotFound, "the ledger does not have that code: ask the organiser to publish it again")
	}
	who, _ := control.CallerOf(ctx)
	return piece, who.Pay(ctx, piece, len(piece.Data))
}
