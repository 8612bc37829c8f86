package peer

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/transport/control"
)

// bansFile keeps the run's revocations and withdrawn invites, for a ledger that goes back.
const bansFile = "bans.bin"

// keepBans trades them whenever a peer is revoked or a coordinator greets this one. Nothing announces a withdrawal
// alone, so it also does each minute.
func (p *Peer) keepBans(ctx context.Context) {
	path, kept := filepath.Join(p.config.Dir, bansFile), &pb.Bans{}
	filed, _ := os.ReadFile(path)    // The coordinator has them too, nearly always.
	_ = proto.Unmarshal(filed, kept) // Its seal shows any damage.
	var known control.News
	for tradedAt := (time.Time{}); sleep(ctx, time.Second); {
		news, client := p.lines.News(), p.lines.Client()
		due := len(news.Revoked) != len(known.Revoked) || news.Greetings != known.Greetings || time.Since(tradedAt) > time.Minute
		if !due || client == nil || time.Since(p.lines.LastOrderAt()) > time.Second { // A conductor has then seen its testimonies.
			continue
		}
		trading, cancel := context.WithTimeout(ctx, control.RedialAfter)
		all, err := client.TradeBans(metadata.AppendToOutgoingContext(trading, control.PersonHeader, p.config.Invite.Person), kept)
		cancel()
		if err != nil {
			continue
		}
		kept, known, tradedAt = all, news, time.Now()
		if data, err := proto.Marshal(all); err == nil && len(all.Revoked)+len(all.Withdrawn) > 0 && !bytes.Equal(data, filed) {
			if err := atomicfile.Write(path, bytes.NewReader(data)); err != nil {
				p.log.Warn("cannot note who has been revoked; "+remedyFor(err), "error", err)
				continue
			}
			filed = data
		}
	}
}
