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
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/observe/doctor/speed"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/transport/backlog"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/trainer"
)

const patience = 8 * time.Second

func examineNetwork(ctx context.Context, config peer.Config, monthlyBytes int64, report func(Finding)) (run examined) {
	nearest := examineCoordinators(ctx, config.Bind, config.Invite, report)
	if nearest.err != nil {
		return run
	}
	refused := func(err error) examined {
		report(Finding{"invite", Failure, status.Convert(err).Message(), "Show this to the run's organiser."})
		return examined{}
	}
	call, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	credentials, err := peer.Enrol(call, config)
	if err == nil && credentials == nil {
		err = errors.New("the coordinators answer, but enrol nobody: most of them may be down, or the run has just been restored. Try again in a minute")
	}
	if err != nil {
		return refused(err)
	}
	conn, err := control.DialFrom(config.Bind, nearest.address, credentials.DialCoordinator())
	if err != nil {
		return refused(err)
	}
	defer conn.Close()
	diagnostics := pb.NewDiagnosticsClient(conn)
	needs, err := diagnostics.Needs(call, &pb.NeedsRequest{})
	if err != nil {
		return refused(err)
	}
	report(Finding{Check: "invite", Grade: Good, Found: fmt.Sprintf("enrolled as %s (%s)", credentials.Name, identity.FormatID(credentials.ID))})

	run.needs = needs
	defer func() { run.bar = askBar(ctx, config.Bind, config.Invite.Coordinators, credentials) }()
	report(examinePeers(ctx, config.Bind, config.Invite, credentials, needs.RelayRate))

	// A peer that runs has the port, and knows its link better. Filler would only slow its round.
	if running, err := (trainer.Client{Socket: filepath.Join(config.Dir, trainer.SocketName)}).Status(call); err == nil {
		report(judgePort(running.Reachable, "the running peer's port"))
		report(run.judgeRunning(running))
		return run
	}
	report(examinePort(call, pb.NewCoordinatorClient(conn), credentials, config))
	if monthlyBytes > 0 {
		month, err := affordTiming(config.Dir, monthlyBytes)
		if err != nil {
			report(Finding{"link", Skipped, err.Error(), "The peer will measure it."})
			return run
		}
		defer month.Close()
	}
	if up, down, err := timeLink(ctx, diagnostics, float64(config.UpLimit), float64(config.DownLimit)); err != nil {
		report(Finding{"link", Skipped, status.Convert(err).Message(), "Try again in a minute."})
	} else {
		report(run.judgeLink(up, down, min(speed.TopRate, control.WindowBytes/nearest.roundTrip.Seconds())))
		run.link.isLimited = isNear(up, float64(config.UpLimit)) || isNear(down, float64(config.DownLimit))
	}
	return run
}

// A greeting is a handshake with one coordinator.
type greeting struct {
	address   string
	roundTrip time.Duration
	err       error
	mtu       int // if it ends only with smaller packets: the largest that pass
}

// examineCoordinators returns the nearest that answers, or if none does, one that failed.
func examineCoordinators(ctx context.Context, source net.IP, invite identity.Invite, report func(Finding)) greeting {
	greetings := make([]greeting, len(invite.Coordinators))
	var all sync.WaitGroup
	for i, address := range invite.Coordinators {
		all.Go(func() { greetings[i] = greet(ctx, source, address, invite.Pin) })
	}
	all.Wait()
	nearest := slices.MinFunc(greetings, func(a, b greeting) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	for _, g := range greetings {
		switch {
		case g.err == nil:
			report(Finding{Check: "coordinator", Grade: Good, Found: fmt.Sprintf("%s answers in %d ms", g.address, g.roundTrip.Milliseconds())})
		case g.mtu > 0 && nearest.err != nil:
			report(judgePackets(g))
		case g.mtu > 0:
			packets := judgePackets(g)
			packets.Grade = Warning
			report(packets)
		case nearest.err == nil:
			report(Finding{"coordinator", Warning, fmt.Sprintf("%s: %v", g.address, g.err), "Another answers, which is enough. Tell the organiser if this lasts."})
		default:
			report(Finding{"coordinator", Failure, fmt.Sprintf("%s: %v", g.address, g.err),
				"Check that your firewall lets connections out to that port, and ask the organiser whether the run is up and the invite current."})
		}
	}
	return nearest
}

func greet(ctx context.Context, source net.IP, address string, pin identity.Pin) greeting {
	const unreached = time.Hour
	call, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	conn, err := link.Dial(call, source, address)
	if err != nil {
		return greeting{address: address, roundTrip: unreached, err: err}
	}
	g := greeting{address: address, roundTrip: time.Since(began)}
	if g.err = shakeHands(call, conn, pin); g.err != nil {
		g.roundTrip = unreached
	}
	if failure, is := errors.AsType[net.Error](g.err); is && failure.Timeout() {
		g.mtu = largestPacket(ctx, source, address, pin)
	}
	return g
}

// shakeHands then hangs up.
func shakeHands(ctx context.Context, conn net.Conn, pin identity.Pin) error {
	defer conn.Close()
	stranger, err := identity.NewStranger(pin)
	if err != nil {
		return err
	}
	config := stranger.DialCoordinator()
	config.NextProtos = []string{"h2"}
	return tls.Client(backlog.Ration(conn), config).HandshakeContext(ctx)
}
