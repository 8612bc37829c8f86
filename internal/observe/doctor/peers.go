package doctor

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

// examinePeers dials a few of the run's peers. Only the conducting coordinator is sure to know of some, so it asks all.
func examinePeers(ctx context.Context, source net.IP, invite identity.Invite, credentials *identity.Credentials, relayRate uint64) Finding {
	stranger, err := identity.NewStranger(invite.Pin) // whom no peer takes for a neighbour
	if err != nil {
		return Finding{"peers", Skipped, err.Error(), "Try again."}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	var failures []error
	for _, address := range invite.Coordinators {
		all.Go(func() {
			for _, peer := range peersKnownTo(ctx, source, address, credentials) {
				all.Go(func() {
					err := link.Knock(ctx, source, stranger.DialPeer(peer.Id), peer.Address)
					mu.Lock()
					defer mu.Unlock()
					if failures = append(failures, err); err == nil {
						cancel()
					}
				})
			}
		})
	}
	all.Wait()
	return judgePeers(failures, relayRate)
}

func peersKnownTo(ctx context.Context, source net.IP, address string, credentials *identity.Credentials) []*pb.NeedsReply_Peer {
	conn, err := control.DialFrom(source, address, credentials.DialCoordinator())
	if err != nil {
		return nil
	}
	defer conn.Close()
	needs, _ := pb.NewDiagnosticsClient(conn).Needs(ctx, &pb.NeedsRequest{}) // the check of the coordinators has told of one that is down
	return needs.GetPeers()
}

// judgePeers takes the outcome of each dial.
func judgePeers(dials []error, relayRate uint64) Finding {
	const remedy = "Have the firewall let connections out to any port, or name a proxy that does in HTTPS_PROXY"
	switch {
	case slices.Contains(dials, nil):
		return Finding{Check: "peers", Grade: Good, Found: "this machine can dial other peers"}
	case len(dials) == 0:
		return Finding{"peers", Skipped, "the run has no other peer that can be dialled", ""}
	case relayRate > 0:
		return Finding{"peers", Warning, fmt.Sprintf("this machine can dial no other peer (%v), so it will go through the organiser's relay", dials[0]),
			remedy + ": the relay is slower, and shared."}
	}
	return Finding{"peers", Failure, fmt.Sprintf("this machine can dial no other peer (%v), and the run has no relay, so it would never count", dials[0]),
		remedy + ", or ask the organiser for --relay-mbit."}
}
