package doctor

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"

	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// examinePort stands in for the peer while a coordinator dials it.
func examinePort(ctx context.Context, coordinator pb.CoordinatorClient, credentials *identity.Credentials, port int) Finding {
	listener, err := net.Listen("tcp", ":"+strconv.Itoa(port))
	if err != nil {
		return Finding{"port", Failure, err.Error(), "Stop what uses it, or choose another with --port."}
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_ = tls.Server(backlog.Ration(conn), credentials.AcceptRun()).HandshakeContext(ctx) // the coordinator says how it went
			}()
		}
	}()
	port = listener.Addr().(*net.TCPAddr).Port
	reply, err := coordinator.DialBack(ctx, &pb.DialBackRequest{Port: uint32(port)})
	if err != nil {
		return Finding{"port", Skipped, status.Convert(err).Message(), "Try again in a minute."}
	}
	return judgePort(reply.Address != "", fmt.Sprint("TCP port ", port))
}

func judgePort(reachable bool, port string) Finding {
	if reachable {
		return Finding{Check: "port", Grade: Good, Found: "others can dial " + port}
	}
	return Finding{"port", Warning, "nothing can dial " + port,
		"Unless the router opens it when the peer asks, the peer will send its data but aggregate nothing. Allow the port in your firewall, and forward it on your router."}
}
