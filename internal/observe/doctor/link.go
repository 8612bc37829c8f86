package doctor

import (
	"cmp"
	"context"
	"fmt"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/doctor/speed"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

const mbit = 1e6 / 8

// timeLink keeps to the limits, in bytes a second, that are not 0.
func timeLink(ctx context.Context, diagnostics pb.DiagnosticsClient, upLimit, downLimit float64) (up, down float64, err error) {
	trial, cancel := context.WithTimeout(ctx, speed.Longest)
	defer cancel()
	upload, err := diagnostics.Upload(trial)
	if err != nil {
		return 0, 0, err
	}
	speed.Pour(trial, upLimit, upload.Send)
	reply, err := upload.CloseAndRecv()
	if err != nil {
		return 0, 0, err
	}
	trial, cancel = context.WithTimeout(ctx, speed.Longest)
	defer cancel()
	download, err := diagnostics.Download(trial, &pb.DownloadRequest{MostRate: downLimit})
	if err != nil {
		return 0, 0, err
	}
	down, err = speed.Time(trial, download.Recv)
	return reply.Rate, down, err
}

func (e *examined) judgeRunning(running trainer.Status) Finding {
	if !running.Ready {
		return Finding{"link", Skipped, "the running peer has not measured it yet", "Try again in a minute."}
	}
	return e.judgeLink(running.UpMbit*mbit, running.DownMbit*mbit, 0)
}

// judgeLink also notes the link.
func (e *examined) judgeLink(up, down, ceiling float64) Finding {
	finding := judgeLink(up, down, ceiling, e.needs)
	e.link = line{rate: min(up, down), isAtLeast: isNear(min(up, down), ceiling), missesDeadline: finding.Grade == Failure}
	return finding
}

// isNear reports whether a ceiling, unless it is 0, may be what has held a rate down.
func isNear(rate, ceiling float64) bool { return ceiling > 0 && rate > 0.6*ceiling }

// judgeLink takes rates in bytes a second. One near the ceiling of the trial, if it had one, is only a lower bound.
func judgeLink(up, down, ceiling float64, needs *pb.NeedsReply) Finding {
	const margin = 1.5
	words := func(rate float64) string {
		if isNear(rate, ceiling) {
			return "at least " + observe.Figure(rate/mbit)
		}
		return observe.Figure(rate / mbit)
	}
	if needs.Values == 0 {
		return Finding{Check: "link", Grade: Good, Found: fmt.Sprintf("%s Mbit/s up and %s down; the run's first trainer will show what it needs", words(up), words(down))}
	}
	bytes, deadlineS, slower := float64(cmp.Or(needs.VectorBytes, 4*needs.Values)), float64(needs.DeadlineMs)/1000, max(1, min(up, down))
	finding := Finding{Check: "link", Grade: Good, Found: fmt.Sprintf("%s Mbit/s up and %s down move the run's %s in %s; its deadline is %s",
		words(up), words(down), megabytes(bytes), observe.Duration(bytes/slower), observe.Duration(deadlineS))}
	wanted := fmt.Sprintf("%s Mbit/s each way", observe.Figure(margin*bytes/deadlineS/mbit))
	switch {
	case margin*bytes/slower <= deadlineS:
	case isNear(slower, ceiling):
		finding.Grade, finding.Remedy = Warning, "This check cannot time a link as fast as the run wants: "+wanted+". The peer will measure it."
	case bytes/slower <= deadlineS:
		finding.Grade, finding.Remedy = Warning, "That leaves little slack. Use a cable, and stop other transfers: the run wants "+wanted+"."
	default:
		finding.Grade, finding.Remedy = Failure, "The peer would be dropped from every round. Find a link of "+wanted+", or ask the organiser for a longer deadline."
	}
	return finding
}
