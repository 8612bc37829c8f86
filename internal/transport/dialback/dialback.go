// Package dialback finds the addresses at which a peer may be dialled. The peer offers what it knows, and a coordinator picks
// what it is willing to try.
package dialback

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

const (
	// MostOffered bounds the addresses that one request has tried.
	MostOffered = 8
	// Every address goes into every schedule, so few are kept.
	mostProved, mostAtHome = 3, 2
)

// CheckAnnounced refuses what cannot be an address that a provider has given.
func CheckAnnounced(announced []string) error {
	for _, address := range announced {
		host, port, _ := net.SplitHostPort(address)
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
			return fmt.Errorf("--announce %q is no HOST:PORT, such as gpu7.example.org:22777 or [2001:db8::7]:22777", address)
		}
	}
	if len(announced) > mostProved {
		return fmt.Errorf("give --announce %d times at most", mostProved)
	}
	return nil
}

// Offer asks for a peer's port to be tried at the addresses that its volunteer has announced, and at the machine's own.
func Offer(ctx context.Context, port int, bind net.IP, announced []string) *pb.DialBackRequest {
	request := &pb.DialBackRequest{Port: uint32(port)}
	for _, address := range announced {
		host, outer, _ := net.SplitHostPort(address)
		ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host) // the next request looks again
		for _, ip := range ips {
			request.Offered = append(request.Offered, net.JoinHostPort(ip.Unmap().String(), outer))
		}
	}
	for _, network := range link.Networks() {
		if ip := network.Addr(); bind == nil || bind.Equal(ip.AsSlice()) {
			request.Offered = append(request.Offered, netip.AddrPortFrom(ip, uint16(port)).String())
		}
	}
	return request
}

// StandIn answers at a listener as a peer would, while a coordinator tries a request.
func StandIn(ctx context.Context, listener net.Listener, credentials *identity.Credentials, coordinator pb.CoordinatorClient, request *pb.DialBackRequest) (*pb.DialBackReply, error) {
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_ = tls.Server(backlog.Ration(conn), credentials.AcceptRun()).HandshakeContext(ctx) // the coordinator says how it went
			}()
		}
	}()
	return coordinator.DialBack(ctx, request)
}

// A Trial is what a coordinator will dial for one request.
type Trial struct {
	// Ways are HOST:PORTs. Chosen counts those that are not at the IP address from which the peer calls.
	Ways   []string
	Chosen int

	from netip.Addr
	home []netip.AddrPort
}

// NewTrial takes the request of a peer that calls from an address, and the host by which peers know this coordinator.
// Only a caller from inside the coordinator's network can have it dial there, and none can name its loopback.
func NewTrial(request *pb.DialBackRequest, from netip.Addr, ownHost string) (t Trial, err error) {
	if request.Port == 0 || request.Port > math.MaxUint16 {
		return t, fmt.Errorf("%d is not a port", request.Port)
	}
	t.from = from.Unmap().WithZone("")
	port := strconv.Itoa(int(request.Port))
	if !t.from.IsLoopback() || isLoopback(ownHost) {
		t.Ways = []string{net.JoinHostPort(t.from.String(), port)}
	}
	if isLoopback(ownHost) { // the run has no other machine
		return t, nil
	}
	if link.IsInside(t.from) { // it may be on this machine, or behind the same router
		t.choose(net.JoinHostPort(ownHost, port))
	}
	for _, offered := range request.Offered {
		if at, err := netip.ParseAddrPort(offered); err == nil {
			t.consider(netip.AddrPortFrom(at.Addr().Unmap().WithZone(""), at.Port()))
		}
	}
	return t, nil
}

func (t *Trial) consider(at netip.AddrPort) {
	switch ip := at.Addr(); {
	case !ip.IsGlobalUnicast() || at.Port() == 0:
	case !link.IsInside(ip) || link.IsInside(t.from):
		t.choose(at.String())
	case len(t.home) < mostAtHome:
		t.home = append(t.home, at)
	}
}

func (t *Trial) choose(way string) {
	if t.Chosen < MostOffered && !slices.Contains(t.Ways, way) {
		t.Ways, t.Chosen = append(t.Ways, way), t.Chosen+1
	}
}

// Address is the peer's, given where it answered for each of the ways, or an invalid address where it did not.
// Before a second way of one kind, it keeps a first of the other.
func (t Trial) Address(answeredAt []netip.Addr) string {
	var firsts, others []string
	known := map[[2]bool]bool{}
	for i, at := range answeredAt {
		switch kind := [2]bool{at.Is4(), link.IsInside(at) && !at.IsLoopback()}; {
		case !at.IsValid():
		case known[kind]:
			others = append(others, t.Ways[i])
		default:
			firsts, known[kind] = append(firsts, t.Ways[i]), true
		}
	}
	proved := append(firsts, others...)
	return link.Address{Proved: proved[:min(len(proved), mostProved)], Home: t.home, Outside: t.from}.String()
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
