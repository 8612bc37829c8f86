package doctor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/control"
	"github.com/commonweal/swarmweave/internal/doctor/speed"
	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/watch"
	"github.com/commonweal/swarmweave/trainer"
)

const (
	patience = 8 * time.Second
	mbit     = 1e6 / 8
)

// examineNetwork returns what the run needs, or nil if it could not be asked.
func examineNetwork(ctx context.Context, config peer.Config, report func(Finding)) *pb.NeedsReply {
	nearest := examineCoordinators(ctx, config.Invite, report)
	if nearest.err != nil {
		return nil
	}
	refused := func(err error) *pb.NeedsReply {
		report(Finding{"invite", Failure, status.Convert(err).Message(), "Show this to the run's organiser."})
		return nil
	}
	call, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	credentials, err := peer.Enrol(call, config)
	if err == nil && credentials == nil {
		err = errors.New("the coordinators answer, but enrol nobody: most of them may be down")
	}
	if err != nil {
		return refused(err)
	}
	conn, err := control.Dial(nearest.address, credentials.DialCoordinator(), func(net.Conn, time.Duration) {})
	if err != nil {
		return refused(err)
	}
	defer conn.Close()
	clinic := pb.NewClinicClient(conn)
	needs, err := clinic.Needs(call, &pb.NeedsRequest{})
	if err != nil {
		return refused(err)
	}
	report(Finding{Check: "invite", Grade: Good, Found: fmt.Sprintf("enrolled as %s (%s)", credentials.Name, identity.FormatID(credentials.ID))})

	// A peer that runs has the port, and knows its link better. Filler would only slow its round.
	if running, err := (trainer.Client{Socket: filepath.Join(config.Dir, trainer.SocketName)}).Status(call); err == nil {
		report(judgePort(running.Reachable, "the running peer's port"))
		report(judgeRunning(running, needs))
		return needs
	}
	report(examinePort(call, pb.NewCoordinatorClient(conn), credentials, config.Port))
	if up, down, err := timeLink(ctx, clinic); err != nil {
		report(Finding{"link", Skipped, status.Convert(err).Message(), "Try again in a minute."})
	} else {
		report(judgeLink(up, down, min(speed.TopRate, control.WindowBytes/nearest.roundTrip.Seconds()), needs))
	}
	return needs
}

// A greeting is a handshake with one coordinator.
type greeting struct {
	address   string
	roundTrip time.Duration
	err       error
}

// examineCoordinators returns the nearest that answers, or if none does, one that failed.
func examineCoordinators(ctx context.Context, invite identity.Invite, report func(Finding)) greeting {
	greetings := make([]greeting, len(invite.Coordinators))
	var all sync.WaitGroup
	for i, address := range invite.Coordinators {
		all.Go(func() { greetings[i] = greet(ctx, address, invite.Pin) })
	}
	all.Wait()
	nearest := slices.MinFunc(greetings, func(a, b greeting) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	for _, g := range greetings {
		switch {
		case g.err == nil:
			report(Finding{Check: "coordinator", Grade: Good, Found: fmt.Sprintf("%s answers in %d ms", g.address, g.roundTrip.Milliseconds())})
		case nearest.err == nil:
			report(Finding{"coordinator", Warning, fmt.Sprintf("%s: %v", g.address, g.err), "Another answers, which is enough. Tell the organiser if this lasts."})
		default:
			report(Finding{"coordinator", Failure, fmt.Sprintf("%s: %v", g.address, g.err),
				"Check that your firewall lets connections out to that port, and ask the organiser whether the run is up and the invite current."})
		}
	}
	return nearest
}

func greet(ctx context.Context, address string, pin identity.Pin) greeting {
	failed := func(err error) greeting { return greeting{address, time.Hour, err} }
	stranger, err := identity.NewStranger(pin)
	if err != nil {
		return failed(err)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return failed(err)
	}
	defer conn.Close()
	roundTrip, config := time.Since(began), stranger.DialCoordinator()
	config.NextProtos = []string{"h2"}
	if err := tls.Client(conn, config).HandshakeContext(ctx); err != nil {
		return failed(err)
	}
	return greeting{address: address, roundTrip: roundTrip}
}

// examinePort stands in for the peer while a coordinator dials it.
func examinePort(ctx context.Context, coordinator pb.CoordinatorClient, credentials *identity.Credentials, port int) Finding {
	listener, err := tls.Listen("tcp", ":"+strconv.Itoa(port), credentials.AcceptRun())
	if err != nil {
		return Finding{"port", Failure, err.Error(), "Stop what uses it, or choose another with --port."}
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_ = conn.(*tls.Conn).HandshakeContext(ctx) // the coordinator says how it went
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

func timeLink(ctx context.Context, clinic pb.ClinicClient) (up, down float64, err error) {
	trial, cancel := context.WithTimeout(ctx, speed.Longest)
	defer cancel()
	upload, err := clinic.Upload(trial)
	if err != nil {
		return 0, 0, err
	}
	speed.Pour(trial, upload.Send)
	reply, err := upload.CloseAndRecv()
	if err != nil {
		return 0, 0, err
	}
	trial, cancel = context.WithTimeout(ctx, speed.Longest)
	defer cancel()
	download, err := clinic.Download(trial, &pb.DownloadRequest{})
	if err != nil {
		return 0, 0, err
	}
	down, err = speed.Time(trial, download.Recv)
	return reply.Rate, down, err
}

func judgeRunning(running trainer.Status, needs *pb.NeedsReply) Finding {
	if !running.Ready {
		return Finding{"link", Skipped, "the running peer has not measured it yet", "Try again in a minute."}
	}
	return judgeLink(running.UpMbit*mbit, running.DownMbit*mbit, 0, needs)
}

// judgeLink takes rates in bytes a second. One near the ceiling of the trial, if it had one, is only a lower bound.
func judgeLink(up, down, ceiling float64, needs *pb.NeedsReply) Finding {
	const nearCeiling, margin = 0.6, 1.5
	capped := func(rate float64) bool { return ceiling > 0 && rate > nearCeiling*ceiling }
	words := func(rate float64) string {
		if capped(rate) {
			return "at least " + watch.Figure(rate/mbit)
		}
		return watch.Figure(rate / mbit)
	}
	bytes, deadlineS, slower := float64(cmp.Or(needs.VectorBytes, 4*needs.Values)), float64(needs.DeadlineMs)/1000, max(1, min(up, down))
	finding := Finding{Check: "link", Grade: Good, Found: fmt.Sprintf("%s Mbit/s up and %s down move the run's %s in %s; its deadline is %s",
		words(up), words(down), megabytes(bytes), watch.Duration(bytes/slower), watch.Duration(deadlineS))}
	wanted := fmt.Sprintf("%s Mbit/s each way", watch.Figure(margin*bytes/deadlineS/mbit))
	switch {
	case margin*bytes/slower <= deadlineS:
	case capped(slower):
		finding.Grade, finding.Remedy = Warning, "This check cannot time a link as fast as the run wants: "+wanted+". The peer will measure it."
	case bytes/slower <= deadlineS:
		finding.Grade, finding.Remedy = Warning, "That leaves little slack. Use a cable, and stop other transfers: the run wants "+wanted+"."
	default:
		finding.Grade, finding.Remedy = Failure, "The peer would be dropped from every round. Find a link of "+wanted+", or ask the organiser for a longer deadline."
	}
	return finding
}
