package coordinator

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/doctor/speed"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// The diagnostics service answers `swarmweave doctor`, and hears why volunteers fail.
type diagnostics struct {
	pb.UnimplementedDiagnosticsServer
	watcher *watcher
	timing  sync.Mutex
	trials  *rate.Limiter

	barMu    sync.Mutex
	bar      *pb.Bar
	barDueAt time.Time
}

func newDiagnostics(w *watcher) *diagnostics {
	const trialEvery, trialsAtFirst = 30 * time.Second, 10
	return &diagnostics{watcher: w, trials: rate.NewLimiter(rate.Every(trialEvery), trialsAtFirst)}
}

// Needs says what the run asks of a machine.
func (d *diagnostics) Needs(ctx context.Context, _ *pb.NeedsRequest) (*pb.NeedsReply, error) {
	who, err := d.watcher.caller(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	settings := d.watcher.ledger.Settings()
	run := d.watcher.Overview()
	return &pb.NeedsReply{
		Values: settings.Values, DeadlineMs: uint32(1000*run.DeadlineS + 0.5), VectorBytes: run.VectorBytes,
		Peers: d.watcher.someOpenPeers(who.ID), RelayRate: uint64(d.watcher.relayRate), PeerRate: run.PeerBytesPerS,
	}, nil
}

// ReadBar plans for a made-up newcomer. However many ask, that takes a twentieth of the time at most.
func (d *diagnostics) ReadBar(ctx context.Context, _ *pb.NeedsRequest) (*pb.Bar, error) {
	if _, err := d.watcher.caller(ctx, identity.Peer); err != nil {
		return nil, err
	}
	survey := d.watcher.surveyed.Load()
	if survey == nil || d.watcher.term.Load() == nil {
		return nil, status.Error(codes.FailedPrecondition, "this coordinator makes no plans")
	}
	d.barMu.Lock()
	defer d.barMu.Unlock()
	if began := time.Now(); began.After(d.barDueAt) {
		d.bar = survey.Bar()
		d.barDueAt = began.Add(20 * time.Since(began))
	}
	return d.bar, nil
}

// Describe keeps what a volunteer says of its machine.
func (d *diagnostics) Describe(ctx context.Context, report *pb.MachineReport) (*pb.MachineReply, error) {
	who, err := d.watcher.caller(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	d.watcher.WithRecord(func(*observe.Record) { d.watcher.machines.Hear(time.Now(), who.ID, who.Name, report) })
	return &pb.MachineReply{}, nil
}

// Upload times the caller's uplink.
func (d *diagnostics) Upload(stream pb.Diagnostics_UploadServer) error {
	return d.try(stream.Context(), func(ctx context.Context) error {
		rate, err := speed.Time(ctx, stream.Recv)
		if err != nil {
			return err
		}
		return stream.SendAndClose(&pb.UploadReply{Rate: rate})
	})
}

// Download lets the caller time its downlink.
func (d *diagnostics) Download(request *pb.DownloadRequest, stream pb.Diagnostics_DownloadServer) error {
	return d.try(stream.Context(), func(ctx context.Context) error {
		speed.Pour(ctx, request.MostRate, stream.Send)
		return nil
	})
}

// try runs one trial at a time. The call must have a deadline, at which gRPC ends it even if the caller stalls.
func (d *diagnostics) try(ctx context.Context, trial func(context.Context) error) error {
	busy := status.Error(codes.ResourceExhausted, "the coordinator is timing other links")
	if _, err := d.watcher.caller(ctx, identity.Peer); err != nil {
		return err
	}
	if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > speed.Longest {
		return status.Errorf(codes.InvalidArgument, "give a trial a deadline of at most %v", speed.Longest)
	}
	if !d.timing.TryLock() {
		return busy
	}
	defer d.timing.Unlock()
	if !d.trials.Allow() {
		return busy
	}
	return trial(ctx)
}

// ReadCredit answers from the record, so no number of callers costs the ledger a sum.
func (c *Coordinator) ReadCredit(ctx context.Context, _ *pb.CreditRequest) (credit *pb.Credit, err error) {
	who, err := c.caller(ctx, identity.Peer)
	if err != nil {
		return nil, err
	}
	c.watcher.WithRecord(func(r *observe.Record) { credit = r.CreditOf(who.ID, who.Ticket) })
	return credit, nil
}
