package doctor

import (
	"context"
	"fmt"
	"net"
	"strings"

	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/transport/dialback"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// examinePort stands in for the peer while a coordinator dials it.
func examinePort(ctx context.Context, coordinator pb.CoordinatorClient, credentials *identity.Credentials, config peer.Config) Finding {
	listener, err := net.Listen("tcp", (&net.TCPAddr{IP: config.Bind, Port: config.Port}).String())
	if err != nil {
		return Finding{"port", Failure, err.Error(), "Stop what uses it, or choose another with --port."}
	}
	port := listener.Addr().(*net.TCPAddr).Port
	reply, err := dialback.StandIn(ctx, listener, credentials, coordinator, dialback.Offer(ctx, port, config.Bind, config.Announce))
	if err != nil {
		return Finding{"port", Skipped, status.Convert(err).Message(), "Try again in a minute."}
	}
	return judgePort(reply.Address != "", strings.TrimSuffix(fmt.Sprint("TCP port ", port, " at ", reply.Address), " at "))
}

func judgePort(reachable bool, port string) Finding {
	if reachable {
		return Finding{Check: "port", Grade: Good, Found: "others can dial " + port}
	}
	return Finding{"port", Warning, "nothing can dial " + port,
		"Unless the router opens it when the peer asks, the peer will send its data but aggregate nothing. Allow the port in your firewall, and forward it on your router. If a provider gives it another address, name that with --announce."}
}
