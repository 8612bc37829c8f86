package doctor

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// askBar returns nil unless one of the coordinators conducts, and has made a plan.
func askBar(ctx context.Context, source net.IP, coordinators []string, credentials *identity.Credentials) *pb.Bar {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	answers := make(chan *pb.Bar, len(coordinators))
	for _, address := range coordinators {
		go func() {
			var bar *pb.Bar
			if conn, err := control.DialFrom(source, address, credentials.DialCoordinator()); err == nil {
				bar, _ = pb.NewDiagnosticsClient(conn).ReadBar(ctx, &pb.NeedsRequest{}) // the others refuse
				conn.Close()
			}
			answers <- bar
		}()
	}
	for range coordinators {
		if bar := <-answers; bar != nil {
			return bar
		}
	}
	return nil
}

// A line is what is known of the machine's link. Its rate is that of the slower way, in bytes a second, or 0.
type line struct {
	rate float64
	// isAtLeast says that the check could time no more, and isLimited that the volunteer's own limit allows no more.
	isAtLeast, isLimited bool
	missesDeadline       bool
}

// judgeWork says whether the machine would work or rest. Its memory for a stage is 0 if it has no GPU.
func judgeWork(bar *pb.Bar, link line, memoryBytes uint64) Finding {
	const check, near = "work", 1.25
	if bar == nil {
		return Finding{check, Skipped, "the run has no volunteers to compare this machine with, or its leader is out of reach", "Try again once it has begun."}
	}
	needed := observe.Figure(bar.LeastRate/mbit) + " Mbit/s each way"
	company := fmt.Sprintf("%d of the run's %d machines rest now", bar.Resting, bar.Peers)
	faster := "It would work with about " + needed + ", or once the run has fewer fast volunteers."
	if link.isLimited {
		faster = "Raise --up-limit-mbit and --down-limit-mbit: it would work with about " + needed + "."
	}
	isSmall := memoryBytes > 0 && memoryBytes < bar.StageBytes
	memory := fmt.Sprintf("a stage takes at least %s, and this machine has %s for it", megabytes(float64(bar.StageBytes)), megabytes(float64(memoryBytes)))
	larger := fmt.Sprintf("It needs a GPU of over %s, or a run with smaller stages.", megabytes(float64(bar.StageBytes)))
	if link.rate > 0 && !link.isAtLeast && link.rate < bar.LeastRate {
		larger += " Its link would also need about " + needed + "."
	}
	switch {
	case isSmall && bar.IsPipeline:
		return Finding{check, Warning, "this machine would get no work, as " + memory, larger}
	case isSmall:
		return Finding{check, Warning, "this machine's trainer would likely run out of memory, as " + memory, larger}
	case bar.LeastRate == 0 && link.missesDeadline:
		return Finding{check, Warning, "this machine would be given work, but none of it would count in time", "See what its link needs, above."}
	case bar.LeastRate == 0:
		return Finding{Check: check, Grade: Good, Found: "this machine would work: the run now rests nobody for a slow link"}
	case link.rate >= near*bar.LeastRate:
		return Finding{Check: check, Grade: Good, Found: "this machine would work, which now takes about " + needed}
	case link.rate == 0 || link.isAtLeast:
		return Finding{check, Skipped, "this machine would work if its link has about " + needed + ", which this check could not time; " + company, "The peer will measure it."}
	case near*link.rate >= bar.LeastRate:
		return Finding{check, Warning, "this machine may work or rest, as that now takes about " + needed + "; " + company, "Use a cable, and stop other transfers."}
	}
	return Finding{check, Warning, "this machine would rest, and earn nothing, as steps are faster without its link; " + company, faster}
}
