package peer

import (
	"context"
	"sync"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Describe gives each coordinator a report, whether or not the peer runs. It tries once, and only if the peer has enrolled.
func (c Config) Describe(ctx context.Context, report *pb.MachineReport) {
	credentials, err := identity.Load(c.Dir)
	if err != nil || credentials.Role != identity.Peer {
		return
	}
	var telling sync.WaitGroup
	for _, address := range (&Peer{config: c}).knownCoordinators() {
		telling.Go(func() {
			conn, err := control.DialFrom(c.Bind, address, credentials.DialCoordinator())
			if err != nil {
				return
			}
			defer conn.Close()
			_, _ = pb.NewDiagnosticsClient(conn).Describe(ctx, report) // it is sent again within minutes
		})
	}
	telling.Wait()
}
