package peer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/storage/witnessstore"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

const (
	dossierFile = "seen.bin"
	// No receipt waits longer than this for a disk, and none at all for one that has taken longer.
	filingPatience = time.Second
)

// A dossier has the newest of what the coordinators have sealed for this peer, in any of its lives.
// The peer shows it, so that a coordinator can tell that its ledger is old. It is guarded by the peer's lock.
type dossier struct {
	term, plan, deal *pb.Testimony
	stamp            *pb.Testimony   // that of the inventory on its disk
	steps            []*pb.Testimony // one for each stage
	lost             []*pb.Testimony // steps that the organiser has given up
	lastSteps        []*pb.Receipt   // those of an earlier life
	// retraced is closed once the steps of earlier lives have been sought in the ledger.
	retraced chan struct{}
	named    []*pb.Dossier_Input // the newest hand-ins whose inputs have names

	store    *witnessstore.Store
	unfiled  [][]byte       // receipts for that
	taken    map[taken]bool // some that it has been given lately
	copyBell chan struct{}

	changedAt time.Time
	filed     chan struct{} // closed once what has changed is on disk; nil if a write has that already
	filing    chan struct{} // the same for the write that is under way
	filingAt  time.Time
	bell      chan struct{}
}

// note takes a testimony, or nil.
func (d *dossier) note(t *pb.Testimony) {
	if len(t.GetSeal()) == 0 {
		return
	}
	if t.Mark != nil {
		i := slices.IndexFunc(d.steps, func(had *pb.Testimony) bool { return had.Mark.GetStage() == t.Mark.Stage })
		switch {
		case i < 0:
			d.steps = append(d.steps, t)
		case cmp.Or(cmp.Compare(t.Epoch, d.steps[i].Epoch), cmp.Compare(t.Mark.Step, d.steps[i].Mark.GetStep())) > 0:
			d.steps[i] = t
		default:
			return
		}
		d.change()
		return
	}
	if t.Dealt > 0 {
		if cmp.Or(cmp.Compare(t.Epoch, d.deal.GetEpoch()), cmp.Compare(t.Dealt, d.deal.GetDealt())) > 0 {
			d.deal = t
			d.change()
		}
		return
	}
	if t.Epoch > d.term.GetEpoch() {
		d.term = t
	}
	// A conductor names a plan only once it has answered for the one that this replaces.
	if t.Plan+t.Revoked > 0 && !bytes.Equal(t.Seal, d.plan.GetSeal()) {
		d.plan = t
		d.change()
	}
}

func (d *dossier) change() {
	if d.filed == nil {
		d.filed, d.changedAt = make(chan struct{}), time.Now()
	}
	ring(d.bell)
}

// lastStep is the newest of any stage.
func (d *dossier) lastStep() (step uint64) {
	for _, t := range d.steps {
		step = max(step, t.Mark.GetStep())
	}
	return step
}

// show returns all the testimonies.
func (d *dossier) show() []*pb.Testimony {
	all := slices.Clone(d.steps)
	if d.deal != nil {
		all = append(all, d.deal)
	}
	if d.plan != nil {
		all = append(all, d.plan)
	}
	if d.term != nil && (d.term.Epoch != d.plan.GetEpoch() || d.term.Term != d.plan.GetTerm()) {
		all = append(all, d.term)
	}
	if d.stamp != nil { // last, as an earlier release's coordinator reads no further
		all = append(all, d.stamp)
	}
	return all
}

// openDossier reads that of an earlier life. Without one, the peer only cannot testify.
func (p *Peer) openDossier() {
	p.dossier = dossier{retraced: make(chan struct{}), bell: make(chan struct{}, 1), copyBell: make(chan struct{}, 1)}
	p.dossier.store = witnessstore.New(filepath.Join(p.config.Dir, witnessFolder), p.receiptBytes())
	p.dossier.stamp = p.dossier.store.Inventory().GetTestimony()
	if err := p.dossier.read(p.config.Dir); err != nil {
		p.log.Warn("cannot read which steps this peer has seen; check the disk", "file", dossierFile, "error", err)
	}
}

// read takes what a peer's folder has, if anything.
func (d *dossier) read(dir string) error {
	data, err := os.ReadFile(filepath.Join(dir, dossierFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var kept pb.Dossier
	if err != nil || len(data) < crc32.Size || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) ||
		proto.Unmarshal(data[crc32.Size:], &kept) != nil {
		return cmp.Or(err, errors.New("it is damaged"))
	}
	d.plan, d.steps, d.lost, d.named, d.deal = kept.Plan, kept.Steps, kept.Lost, kept.Named, kept.Deal
	d.lastSteps = kept.LastSteps
	d.term = kept.Plan // a conductor does not repeat what it is shown
	return nil
}

// fileDossier keeps the disk up with the dossier.
func (p *Peer) fileDossier(ctx context.Context) {
	d := &p.dossier
	for failing, last := false, false; !last; {
		var again <-chan time.Time
		if failing {
			again = time.After(filingPatience)
		}
		select {
		case <-ctx.Done():
			last = true
		case <-d.bell:
		case <-again:
		}
		lastSteps := p.lastSteps()
		p.mu.Lock()
		filed, receipts, step := d.filed, d.unfiled, d.lastStep()
		data, err := proto.Marshal(&pb.Dossier{Plan: d.plan, Steps: d.steps, Lost: d.lost, Named: d.named, Deal: d.deal, LastSteps: lastSteps})
		d.filed, d.filing, d.filingAt, d.unfiled = nil, filed, d.changedAt, nil
		p.mu.Unlock()
		unkept := d.store.Append(receipts, step) // first, so that the peer shows no step that it cannot give back
		if unkept != nil {
			p.tell(func(time.Time) { d.unfiled = slices.Concat(receipts[max(0, len(receipts)-offerMarks):], d.unfiled) })
		}
		if filed == nil && !failing && unkept == nil {
			continue
		}
		if err == nil {
			data = append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...)
			err = atomicfile.Write(filepath.Join(p.config.Dir, dossierFile), bytes.NewReader(data))
		}
		if err = cmp.Or(err, unkept); err != nil && !failing {
			p.log.Warn("cannot note which steps this peer has seen; "+remedyFor(err), "error", err)
		}
		if failing = err != nil; filed != nil {
			close(filed)
		}
	}
}

// awaitFiled returns once all that the peer has seen is on its disk, unless that is too slow.
func (p *Peer) awaitFiled() {
	p.mu.Lock()
	filed, since := p.dossier.filed, p.dossier.changedAt
	if filed == nil {
		filed, since = p.dossier.filing, p.dossier.filingAt
	}
	p.mu.Unlock()
	if filed != nil {
		select {
		case <-filed:
		case <-time.After(filingPatience - time.Since(since)):
		}
	}
}

// deal asks for samples, and shows what an old ledger would deal again.
func (c *call) deal() (trainer.Reply, error) {
	c.mu.Lock()
	request := &pb.DealRequest{Count: c.Count, Testimonies: c.dossier.show(), Dataset: &pb.Dataset{Name: c.Dataset, Description: c.Description}}
	c.mu.Unlock()
	dealt, err := askCoordinator(c, pb.CoordinatorClient.Deal, request)
	if status.Code(err) == codes.FailedPrecondition {
		return trainer.Reply{}, failure(trainer.CodeWrongRecipe, "%s", status.Convert(err).Message())
	} else if err != nil {
		return trainer.Reply{}, err
	}
	c.mu.Lock()
	c.dossier.note(dealt.Testimony)
	c.mu.Unlock()
	c.awaitFiled()
	return trainer.Reply{Dealt: dealt.End}, nil
}

// retrace finds out which steps of earlier lives have been given up. A ledger that is merely old gives no answer.
func (p *Peer) retrace(ctx context.Context, steps []*pb.Testimony) {
	const mostLost = 64
	var tracing sync.WaitGroup
	for _, t := range steps {
		tracing.Go(func() {
			err := p.trace(ctx, &pb.Snapshot{Stage: t.Mark.GetStage(), Step: t.Mark.GetStep(), History: t.Mark.GetHistory()})
			p.mu.Lock()
			defer p.mu.Unlock()
			if d := &p.dossier; errors.Is(err, history.ErrLost) && !slices.ContainsFunc(d.lost, func(had *pb.Testimony) bool { return proto.Equal(had, t) }) {
				d.lost = append(d.lost[max(0, len(d.lost)+1-mostLost):], t)
				d.change()
			}
		})
	}
	tracing.Wait()
	close(p.dossier.retraced)
}

// setLostResultAside reports whether a result of an earlier life is of a step that has been given up, and moves it if so.
func (p *Peer) setLostResultAside(ctx context.Context, file *resultstore.File, digest vector.Digest) bool {
	<-p.dossier.retraced
	p.mu.Lock()
	stages := slices.Concat(p.dossier.steps, p.dossier.lost)
	// A keeper has a step's result before its receipt.
	suspect := slices.ContainsFunc(p.dossier.lost, func(t *pb.Testimony) bool { return file.Step <= t.Mark.GetStep()+1 })
	p.mu.Unlock()
	if !suspect {
		return false
	}
	for i := 0; i < len(stages); {
		receipt, err := (&call{Peer: p, ctx: ctx, began: time.Now()}).readHistory(stages[i].Mark.GetStage(), file.Step)
		switch {
		case err == nil && bytes.Equal(receipt.Digest, digest[:]), errors.Is(err, history.ErrTooOld):
			return false
		case err == nil, errors.Is(err, history.ErrLost):
			i++
		case !sleep(ctx, retryAfter):
			return true // it stays where it is
		}
	}
	aside := filepath.Join(p.config.Dir, asideFolder+"-results")
	path := filepath.Join(aside, filepath.Base(file.Name()))
	err := errors.Join(file.Close(), os.MkdirAll(aside, 0o700), atomicfile.Rename(file.Name(), path))
	p.log.Warn("set aside the result of a step that the run has given up. Delete it once you are sure that nobody needs it",
		"step", file.Step, "path", path, "error", err)
	return true
}
