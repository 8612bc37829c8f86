package peer

import (
	"cmp"
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/release"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	// coordinatorsFile lets a restarted peer find the run when the coordinators of its invite are down, or replaced.
	coordinatorsFile = "swarmweave-coordinators.txt"
	// formerCoordinatorsFile is what earlier builds called it. It is only read, as a person's own file may have that name.
	formerCoordinatorsFile = "coordinators.txt"
)

func (p *Peer) knownCoordinators() []string {
	known := slices.Clone(p.config.Invite.Coordinators)
	for _, address := range savedCoordinators(p.config.Dir) {
		if !slices.Contains(known, address) {
			known = append(known, address)
		}
	}
	return known
}

func addressesIn(path string) []string {
	saved, _ := os.ReadFile(path) // the invite is enough to start with
	return slices.DeleteFunc(strings.Fields(string(saved)), func(word string) bool {
		_, port, _ := net.SplitHostPort(word)
		return port == ""
	})
}

// heedControls takes what a coordinator has newly told of them.
func (p *Peer) heedControls(latest *pb.Controls) {
	if err := cmp.Or(controls.CheckVersion(latest, release.Version), controls.CheckLevel(latest, wire.Spoken.Newest)); err != nil {
		p.quit(err)
	}
	p.tell(func(time.Time) { p.core.HeedControls(latest) })
}

// heedNews acts on what the coordinators say besides their orders.
func (p *Peer) heedNews(ctx context.Context) {
	path := filepath.Join(p.config.Dir, coordinatorsFile)
	for known := (control.News{Coordinators: addressesIn(path)}); ; {
		select {
		case <-ctx.Done():
			return
		case <-p.lines.Told:
		}
		news := p.lines.News()
		if p.config.isArchive() { // a volunteer files them with its dossier
			p.keepLastSteps(news.LastSteps)
		}
		ring(p.dossier.copyBell)
		for _, id := range news.Revoked {
			p.mesh.Bar(id)
		}
		p.mesh.SeenAs(news.Outside)
		if news.Moves != known.Moves {
			ring(p.movedBell)
		}
		if news.Controls != known.Controls {
			p.heedControls(news.Controls)
		}
		if news.HistoryLost {
			p.strand()
		}
		if news.LedgerIsOld && !known.LedgerIsOld {
			p.log.Warn(core.ErrOldLedger.Message)
		}
		if news.Mismatch != known.Mismatch {
			p.log.Warn("a coordinator cannot serve this peer", "why", news.Mismatch)
		}
		if len(news.Coordinators) > 0 && !slices.Equal(news.Coordinators, known.Coordinators) {
			list := strings.NewReader(strings.Join(news.Coordinators, "\n"))
			if err := atomicfile.Write(path, list); err != nil {
				p.log.Warn("cannot note the coordinators, so a restart will need one of the invite's; "+remedyFor(err), "error", err)
			}
		}
		known = news
	}
}

// keepLastSteps puts them on an archive's disk, so that it can show a ledger to be old, and give them back.
func (p *Peer) keepLastSteps(lastSteps []*pb.Receipt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, step := range lastSteps {
		p.witness(step)
	}
}
