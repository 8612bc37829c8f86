package peer

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/credit"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/transport/control"
)

// creditFile has the ledger's last word, so that the machine's owner can see it while no peer runs.
const creditFile = "credit.json"

// CreditIn returns what the peer in a folder was last told of its credit, or nil.
func CreditIn(dir string) (told *credit.Standing) {
	data, _ := os.ReadFile(filepath.Join(dir, creditFile))
	if json.Unmarshal(data, &told) != nil {
		return nil // a coordinator will tell it again
	}
	return told
}

// keepCredit asks often at first, when the owner is watching.
func (p *Peer) keepCredit(ctx context.Context) {
	kept := CreditIn(p.config.Dir)
	for wait := time.Second; sleep(ctx, wait); wait = min(wait+time.Second, time.Minute) {
		client := p.lines.Client()
		if client == nil {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, control.RedialAfter)
		reply, err := client.ReadCredit(asking, &pb.CreditRequest{})
		cancel()
		if err != nil || reply.Rank == 0 {
			continue
		}
		told := credit.Standing{
			Name: reply.Name, Machines: reply.Machines, Steps: reply.Steps, Weight: reply.Weight, Unit: reply.Unit, Rank: reply.Rank, Of: reply.Of,
		}
		if data, err := json.Marshal(told); err == nil && (kept == nil || told != *kept) {
			_ = atomicfile.Write(filepath.Join(p.config.Dir, creditFile), bytes.NewReader(data)) // others warn of a disk that fails
			kept = &told
		}
	}
}
