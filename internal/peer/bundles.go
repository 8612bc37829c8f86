package peer

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

// All of a run's volunteers may be fetching at once, from one coordinator's uplink.
const piecePatience = 2 * time.Minute

// Bundles asks the coordinators for the run's code, with a peer's key, whether or not that peer runs.
type Bundles struct{ Config Config }

// Which names the code of now and, if any is coming, that.
func (b Bundles) Which(ctx context.Context) (named *pb.WhichReply, err error) {
	err = b.insist(ctx, func(client pb.BundlesClient) (err error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		named, err = client.Which(ctx, &pb.WhichRequest{})
		return err
	})
	return named, err
}

// Fetch returns a bundle unchecked. When a coordinator fails, the next one gives the rest.
func (b Bundles) Fetch(fetching context.Context, digest string) (signed []byte, err error) {
	request := &pb.PieceRequest{Digest: digest}
	err = b.insist(fetching, func(client pb.BundlesClient) error {
		for whole := false; !whole && len(signed) <= bundle.MostBytes; request.Index++ {
			ctx, cancel := context.WithTimeout(fetching, piecePatience)
			piece, err := client.Read(ctx, request)
			cancel()
			if err != nil {
				return err
			}
			link.AwaitDownlink(fetching, len(piece.Data))
			signed, whole = append(signed, piece.Data...), piece.Last || len(piece.Data) == 0
		}
		return nil
	})
	return signed, err
}

// insist asks the coordinators in turn, until one answers or refuses. Each volunteer begins with another, to share the load.
func (b Bundles) insist(ctx context.Context, ask func(pb.BundlesClient) error) error {
	credentials, err := Enrol(ctx, b.Config)
	if err != nil || credentials == nil {
		return cmp.Or(err, ctx.Err())
	}
	known := (&Peer{config: b.Config}).knownCoordinators()
	for first, tries := rand.N(len(known)), 1; ; tries++ {
		address := known[(first+tries)%len(known)]
		switch err := b.askAt(address, credentials, ask); status.Code(err) {
		case codes.OK:
			return nil
		case codes.PermissionDenied, codes.FailedPrecondition, codes.NotFound:
			return fmt.Errorf("the coordinator at %s refuses this peer: %s", address, status.Convert(err).Message())
		default:
			if tries%len(known) == 0 && sleep(ctx, time.Second) {
				b.Config.Log.Warn("no coordinator gives the run's code; trying again", "error", err)
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (b Bundles) askAt(address string, as *identity.Credentials, ask func(pb.BundlesClient) error) error {
	conn, err := control.DialFrom(b.Config.Bind, address, as.DialCoordinator())
	if err != nil {
		return err
	}
	defer conn.Close()
	return ask(pb.NewBundlesClient(conn))
}

// WithFolder does something in a peer's folder while no peer runs in it.
func WithFolder(dir string, do func() error) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return fmt.Errorf("make the peer's folder (choose another with --dir): %w", err)
	}
	unlock, err := lockFolder(dir)
	if err != nil {
		return err
	}
	defer unlock()
	return do()
}
