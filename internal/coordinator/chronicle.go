package coordinator

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/chronicle"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
)

// HistoryPath gives a History.
const HistoryPath = "/history"

// A History has the bytes of the whole run's pb.Chronicle, and the word for its weights.
type History struct {
	Chronicle []byte `json:"chronicle"`
	Unit      string `json:"unit"`
}

func (c *Coordinator) wholeHistory(ctx context.Context) (History, error) {
	all, err := c.ledger.Chronicle(ctx, 0)
	if err != nil {
		return History{}, err
	}
	encoded, err := proto.Marshal(all)
	return History{encoded, c.ledger.Settings().Unit}, err
}

// readChronicle brings the record's whole curve up to date. The leader also stores the held-out losses that are new.
func (w *watcher) readChronicle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // the first reading may be of a million steps
	defer cancel()
	var after uint64
	var reported []*pb.Exports_Loss
	w.WithRecord(func(r *observe.Record) { after, reported = r.LastChronicled(), r.ReportedHeldOut() })
	more, err := w.ledger.Chronicle(ctx, after)
	if err != nil {
		return
	}
	if w.ledger.Leads() && !slices.Equal(more.HeldOut, chronicle.WithHeldOut(more.HeldOut, reported)) {
		ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
		defer cancel()
		_ = w.ledger.NoteHeldOut(ctx, reported) // the archive goes on reporting them
	}
	isTaken := true
	w.WithRecord(func(r *observe.Record) { isTaken = r.Chronicled(after, more) })
	if !isTaken {
		w.readChronicle(ctx)
	}
}
