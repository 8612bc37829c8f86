package crowd

import (
	"context"
	"net"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/wait"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/dialback"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// prove gets an address that a coordinator believes. Nobody dials it later, so the port is open only meanwhile.
func (v *volunteer) prove(ctx context.Context, credentials *identity.Credentials) {
	for ; ctx.Err() == nil; wait.For(ctx, 100*time.Millisecond) {
		coordinator := v.lines.Client()
		if coordinator == nil {
			continue
		}
		listener, err := net.Listen("tcp", ":0") //nolint:gosec // the coordinator may be on another machine
		if err != nil {
			continue
		}
		request := &pb.DialBackRequest{Port: uint32(listener.Addr().(*net.TCPAddr).Port)}
		if reply, _ := dialback.StandIn(ctx, listener, credentials, coordinator, request); reply.GetAddress() != "" {
			v.mu.Lock()
			v.proved = reply
			v.mu.Unlock()
			return
		}
	}
}
