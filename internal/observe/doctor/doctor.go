// Package doctor checks whether a machine is fit to volunteer, and says what to change. It changes nothing itself,
// but for enrolling the peer as its first start would, and counting its traffic.
package doctor

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/storage/openfiles"
	"github.com/commonweal/swarmweave/internal/volunteer/gpus"
)

// The grades of a Finding.
const (
	Good    = "ok"
	Warning = "warning" // the peer can take part, but could do more
	Failure = "failed"  // it cannot take part
	Skipped = "skipped"
)

// A Finding is the outcome of one check.
type Finding struct {
	Check  string `json:"check"`
	Grade  string `json:"grade"`
	Found  string `json:"found"`
	Remedy string `json:"remedy,omitempty"`
}

// Examine checks the machine for the peer with this configuration, and reports each finding as it is made.
// Without an invite it checks only what needs no run.
func Examine(ctx context.Context, config peer.Config, monthlyBytes int64, report func(Finding)) {
	err := os.MkdirAll(config.Dir, 0o700)
	var run examined
	switch {
	case err != nil:
		report(Finding{"folder", Failure, err.Error(), "Choose another with --dir."})
		return
	case len(config.Invite.Coordinators) == 0:
		report(Finding{"network", Skipped, "there is no invite", "To check the coordinators, the port and the link: swarmweave doctor INVITE"})
	default:
		run = examineNetwork(ctx, config, monthlyBytes, report)
	}
	if run.needs != nil {
		report(judgeMonth(run.needs.PeerRate, monthlyBytes))
	}
	report(examineDisk(config.Dir, run.needs))
	report(judgeOpenFiles(openfiles.Limit()))
	for _, finding := range examineSockets(os.DirFS("/proc/sys/net/ipv4")) {
		report(finding)
	}
	found := gpus.Find(ctx)
	cards, err := gpus.Cards(ctx, found)
	for _, finding := range judgeGPUs(cards, err, run.bar.GetStageBytes()) {
		report(finding)
	}
	if run.needs != nil {
		report(judgeWork(run.bar, run.link, cmp.Or(config.StageMemoryBytes, gpus.LeastBytes(found))))
	}
}

// examined is what the network's checks have found. Its needs are nil if the run could not be asked.
type examined struct {
	needs *pb.NeedsReply
	bar   *pb.Bar
	link  line
}

func megabytes(bytes float64) string {
	if bytes >= 1e9 {
		return fmt.Sprintf("%.1f GB", bytes/1e9)
	}
	return fmt.Sprintf("%.1f MB", bytes/1e6)
}
