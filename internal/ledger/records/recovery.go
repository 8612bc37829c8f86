package records

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// A ledger in doubt takes back what its witnesses have kept. It stays in doubt meanwhile, so nothing else writes to it.
// Each transaction leaves it sound, so a recovery may be killed anywhere, and then repeated or forced.
// Package wayback and the table of kinds decide. This file only reads and writes.

// Evidence is what witnesses have given back, under the coordinators' seals.
type Evidence struct {
	Copies      []*Copy
	Receipts    []wayback.Given
	Testimonies []*pb.Testimony
	// Sealed are a coordinator's own. It may have died before any witness had the last of them.
	Sealed []*pb.Testimony
}

// A Recovery is the right to write to a ledger in doubt. A later one ends it, as does a pardon.
type Recovery struct {
	book     *Book
	epoch    uint64
	credence *pb.Credence
	shelf    shelf // as it is stored

	// Receipts counts those that have come back.
	Receipts int
	// Lacking is something that the ledger has had, and that nobody has given back, or nil.
	Lacking *pb.Testimony
	// IsUnsure says that a witness has that step, but that an earlier release's pardon may have given it up.
	IsUnsure bool
	// Unclaimed is the same for a last step or change that no witness has been heard to have seen.
	Unclaimed *pb.Testimony
}

// Recover stores the evidence. The ledger stays in doubt until the Recovery is finished.
func (b *Book) Recover(ctx context.Context, evidence Evidence, now time.Time) (*Recovery, error) {
	r := &Recovery{book: b}
	if err := r.begin(ctx, evidence, now); err != nil {
		return nil, err
	}
	own, err := ownSource(r.shelf, r.credence)
	if err != nil {
		return nil, err
	}
	copies, err := sourcesOf(evidence.Copies)
	if err != nil {
		return nil, err
	}
	ranked := wayback.Ranked(own, copies)
	learnt := wayback.Learnt(r.credence, ranked)
	last, err := r.standing(ctx, learnt)
	if err != nil {
		return nil, err
	}
	choice := wayback.Choose(learnt, ranked, wayback.NewestEpoch(learnt, last, evidence.Receipts))
	checkpoints, err := shelf(choice.Base.Records).checkpoints()
	if err != nil {
		return nil, err
	}
	steps, err := wayback.Ledger{
		Credence: learnt, Controls: choice.Controls, IsPipeline: b.Settings().Pipeline.GetMicrobatches() > 0, Last: last,
		Checkpoints: slices.Collect(maps.Values(checkpoints)),
		Stored: func(stage uint32, step uint64) (*pb.Receipt, error) {
			if step > last[stage].GetStep() {
				return nil, nil
			}
			return b.receiptIfKept(ctx, stage, step)
		},
	}.ChooseSteps(evidence.Receipts)
	if err == nil {
		err = r.undo(ctx, last)
	}
	if err == nil {
		err = r.storeRecords(ctx, learnt, ranked, choice, steps.Last)
	}
	if err == nil {
		err = r.storeSteps(ctx, steps)
	}
	if err == nil {
		err = r.storeLearnt(ctx, learnt, steps)
	}
	if err == nil {
		proved := &pb.Testimony{Epoch: learnt.PardonedBelow + 1, ControlsVersion: steps.ControlsVersion}
		err = r.review(ctx, append(slices.Clip(evidence.Sealed), r.credence.Lacks, proved), choice.Controls)
	}
	if err == nil && r.Lacking == nil && steps.Unsure != nil {
		r.Lacking, r.IsUnsure = &pb.Testimony{Mark: steps.Unsure}, true
	}
	return r, err
}

// Finish lets the run go on. It pardons nothing: a witness that comes later with more stops the run again.
func (r *Recovery) Finish(ctx context.Context, now time.Time) error {
	resumed, err := resume(r.shelf, r.book.Settings(), now, (*pb.Doubt).GetIsRestored)
	if err == nil {
		err = resumed.shelf.put(credenceKey, wayback.Recovered(r.credence, resumed.epoch))
	}
	if err != nil {
		return err
	}
	return r.write(ctx, resumed.shelf.changesFrom(r.shelf)...)
}

// write is one transaction.
func (r *Recovery) write(ctx context.Context, writes ...clientv3.Op) error {
	result, err := r.book.store.Try(ctx, []clientv3.Cmp{is(epochKey, "=", r.epoch)}, writes, nil)
	if err == nil && !result.Succeeded {
		return ErrDeposed
	}
	return err
}

// etcd keeps its last thousand transactions in memory. So those of a recovery are small, and many are under way at once.
const batchBytes, mostUnderWay = 32 << 10, 32

// writeAll stores what fill gives it in any order, and parts no group.
func writeAll(ctx context.Context, write func(context.Context, ...clientv3.Op) error, fill func(add func(group ...clientv3.Op)) error) error {
	writing, ctx := errgroup.WithContext(ctx)
	writing.SetLimit(mostUnderWay)
	var batch []clientv3.Op
	var usedBytes int
	flush := func() {
		if writes := batch; len(writes) > 0 {
			writing.Go(func() error { return write(ctx, writes...) })
		}
		batch, usedBytes = nil, 0
	}
	err := fill(func(group ...clientv3.Op) {
		if usedBytes+len(group[0].ValueBytes()) > batchBytes || len(batch) >= MaxOperations/2 {
			flush()
		}
		batch, usedBytes = append(batch, group...), usedBytes+len(group[0].ValueBytes())
	})
	flush()
	return errors.Join(err, writing.Wait())
}

// begin ends any earlier try. It notes what has been heard, so that no later one succeeds without that.
func (r *Recovery) begin(ctx context.Context, evidence Evidence, now time.Time) (err error) {
	if r.shelf, _, err = r.book.readShelf(ctx); err != nil {
		return err
	}
	if r.credence, err = decode[pb.Credence](r.shelf[credenceKey]); err != nil || !wayback.IsInDoubt(r.credence) {
		return cmp.Or(err, errors.New("the ledger is not in doubt"))
	}
	if r.credence.Doubt == nil { // an earlier release has found it old
		if r.credence.Doubt, err = r.book.freshDoubt(ctx); err != nil {
			return err
		}
		r.credence.Doubt.Stamp = cmp.Or(r.credence.RecoveringFrom, r.credence.Doubt.Stamp)
	}
	doubt := r.credence.Doubt
	if doubt.Start == nil {
		doubt.Start = &pb.Doubt_Start{}
		for stage := range r.book.Settings().Stages {
			doubt.Start.LastSteps = append(doubt.Start.LastSteps, max(1, numberIn(r.shelf[earliestKey(stage)]))-1)
			if r.credence.RecoveringFrom == nil { // or else some of those may have come back
				doubt.Reached += numberIn(r.shelf[earliestKey(stage)])
			}
		}
		if doubt.Start.Dealt, err = decode[pb.Dealt](r.shelf[dealtKey]); err != nil {
			return err
		}
	}
	heard := slices.Concat(doubt.Heard, evidence.Testimonies)
	for _, t := range append(slices.Clip(evidence.Sealed), r.credence.Lacks) {
		heard = append(heard, &pb.Testimony{Epoch: t.GetEpoch(), Plan: t.GetPlan(), Revoked: t.GetRevoked(), Dealt: t.GetDealt()})
	}
	for _, c := range evidence.Copies {
		heard = append(heard, &pb.Testimony{Epoch: c.Inventory.Credence.PardonedBelow + 1, Stamp: c.Inventory.Stamp})
	}
	for _, g := range evidence.Receipts {
		heard = append(heard, &pb.Testimony{Epoch: g.Epoch, Mark: &pb.Mark{Stage: g.Stage, Step: g.Step, History: g.History}})
	}
	doubt.Heard, r.epoch = wayback.Furthest(r.credence, heard), numberIn(r.shelf[epochKey])
	next, after := nextEpoch(r.shelf, r.credence, now), maps.Clone(r.shelf)
	after.putNumber(epochKey, next)
	if err = after.put(credenceKey, r.credence); err == nil {
		err = r.store(ctx, after)
	}
	r.epoch = next
	return err
}

// store makes the ledger's shelf another, in one transaction.
func (r *Recovery) store(ctx context.Context, after shelf) error {
	changes := after.changesFrom(r.shelf)
	r.shelf = after
	return r.write(ctx, changes...)
}

func (b *Book) receiptIfKept(ctx context.Context, stage uint32, step uint64) (*pb.Receipt, error) {
	receipt, err := b.receipt(ctx, stage, step, clientv3.WithSerializable())
	if errors.Is(err, ErrUndecided) || errors.Is(err, ErrPruned) {
		return nil, nil
	}
	return receipt, err
}

// standing has each stage's last receipt that no pardon has given up. An earlier try may have taken later ones from a
// witness that knew of none. The ledger's own are in its accounts, and cannot go.
func (r *Recovery) standing(ctx context.Context, learnt *pb.Credence) ([]*pb.Receipt, error) {
	last, err := r.shelf.lastReceipts(r.book.Settings().Stages)
	for stage := range uint32(len(last)) {
		if !wayback.IsGivenUp(learnt, last[stage]) {
			continue
		}
		sizes, err := r.book.readSizes(ctx, stage)
		for err == nil && wayback.IsGivenUp(learnt, last[stage]) {
			if step := last[stage].Step; step <= r.credence.Doubt.Start.LastSteps[stage] {
				return nil, wayback.ForkedAt(stage, step)
			}
			if sizes, last[stage] = sizes[:max(0, len(sizes)-1)], nil; len(sizes) > 0 {
				last[stage], err = r.book.receiptIfKept(ctx, stage, sizes[len(sizes)-1].step)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return last, err
}

// undo takes the stages back to these receipts, with the checkpoints that came with the later ones.
func (r *Recovery) undo(ctx context.Context, last []*pb.Receipt) error {
	after := maps.Clone(r.shelf)
	checkpoints, err := after.checkpoints()
	var deletes []clientv3.Op
	for stage := range uint32(len(last)) {
		next := last[stage].GetStep() + 1
		if numberIn(after[earliestKey(stage)]) <= next {
			continue
		}
		deletes = append(deletes, clientv3.OpDelete(receiptKey(stage, next), clientv3.WithRange(receiptKey(stage, never))),
			clientv3.OpDelete(sizeKey(stage, next), clientv3.WithRange(sizeKey(stage, never))))
		after.setLast(stage, last[stage])
		maps.DeleteFunc(after, func(key string, _ []byte) bool {
			return checkpoints[key].GetStep() >= next && checkpoints[key].Files[0].Stage == stage
		})
	}
	if len(deletes) == 0 || err != nil {
		return err
	}
	if err := after.markSettled(); err != nil {
		return err
	}
	if err := r.write(ctx, append(deletes, after.changesFrom(r.shelf)...)...); err != nil {
		return err
	}
	r.shelf, _, err = r.book.readShelf(ctx)
	return err
}

// setLast bounds a stage's next step. The receipt may be nil.
func (s shelf) setLast(stage uint32, receipt *pb.Receipt) {
	earliest, latest := uint64(0), uint64(never)
	if receipt != nil {
		earliest, latest = receipt.Step+1, receipt.Step+1
	}
	s.putNumber(earliestKey(stage), earliest)
	s.putNumber(latestKey(stage), latest)
}

// storeRecords leaves the deletions for last, and the controls, as they name editions and code.
func (r *Recovery) storeRecords(ctx context.Context, learnt *pb.Credence, ranked []*wayback.Source, choice wayback.Choice, last []*pb.Receipt) error {
	after, err := merged(r.shelf, learnt, ranked, choice, last)
	if err != nil {
		return err
	}
	changes := after.changesFrom(r.shelf)
	for _, isLast := range []bool{false, true} {
		err := writeAll(ctx, r.write, func(add func(...clientv3.Op)) error {
			for _, change := range changes {
				if isLast == (change.IsDelete() || string(change.KeyBytes()) == controlsKey) {
					add(change)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	r.shelf = after
	_, err = r.book.Recipe(ctx) // for the settings
	return err
}

// storeSteps first moves all stages on together, and then fills the way. A step that no witness has leaves a hole.
func (r *Recovery) storeSteps(ctx context.Context, steps *wayback.Steps) error {
	after := maps.Clone(r.shelf)
	for _, receipt := range steps.Last {
		if receipt != nil && receipt.Step >= numberIn(after[earliestKey(receipt.Stage)]) {
			stored, err := receiptWrites(receipt)
			if err != nil {
				return err
			}
			after.apply(stored)
			after.setLast(receipt.Stage, receipt)
		}
	}
	if err := r.store(ctx, after); err != nil {
		return err
	}
	given := slices.Concat(steps.New...)
	r.Receipts += len(given)
	return writeAll(ctx, r.write, func(add func(...clientv3.Op)) error { return addReceipts(add, given) })
}

func addReceipts(add func(...clientv3.Op), all []wayback.Given) error {
	for _, given := range all {
		receipt, err := given.Read()
		if err != nil {
			return err
		}
		stored, err := receiptWrites(receipt)
		if err != nil {
			return err
		}
		add(stored...)
	}
	return nil
}

// storeLearnt comes last, as it says that the ledger has the newest copy. It goes on after the last deal that anybody knows of.
// If only that one's end is known, every dataset skips so far.
func (r *Recovery) storeLearnt(ctx context.Context, learnt *pb.Credence, steps *wayback.Steps) error {
	own, err := decode[pb.Dealt](r.shelf[dealtKey])
	if err != nil {
		return err
	}
	dealt, after := proto.CloneOf(own), maps.Clone(r.shelf)
	if learnt.PardonedBelow != r.credence.PardonedBelow { // an earlier try may have taken deals that were given up
		dealt = proto.CloneOf(learnt.Doubt.Start.Dealt)
	}
	if steps.Dealt.GetEnd() > dealt.End {
		dealt = proto.CloneOf(steps.Dealt)
	}
	for _, dataset := range dealt.Datasets {
		dataset.Description = named(own.Datasets, dataset.Name).GetDescription()
	}
	heard := learnt.Doubt.Heard
	if latest, _ := decode[pb.Controls](r.shelf[controlsKey]); controls.Level(latest) < wire.Level11 { // a command may have succeeded without any witness
		heard = append(heard, &pb.Testimony{Epoch: learnt.PardonedBelow + 1, ControlsVersion: steps.ControlsVersion})
	}
	if pardons := wayback.Pardons(learnt); len(pardons) > 0 {
		heard, dealt.End = append(heard, pardons[len(pardons)-1].LastSteps...), max(dealt.End, pardons[len(pardons)-1].Dealt)
	}
	learnt.Doubt.Heard, r.credence = wayback.Furthest(learnt, heard), learnt
	for _, t := range learnt.Doubt.Heard {
		dealt.End = max(dealt.End, t.Dealt)
	}
	if dealt.End != own.End {
		err = after.put(dealtKey, dealt)
	}
	if err = errors.Join(err, after.put(credenceKey, learnt)); err != nil {
		return err
	}
	return r.store(ctx, after)
}

// review holds the ledger against all that this try and the earlier ones have heard.
func (r *Recovery) review(ctx context.Context, sealed []*pb.Testimony, latest *pb.Controls) error {
	checkpoints, err := r.shelf.checkpoints()
	if err != nil {
		return err
	}
	next := func(stage uint32) uint64 { return max(1, numberIn(r.shelf[earliestKey(stage)])) }
	for key, record := range checkpoints {
		if stage := record.Files[0].Stage; record.Step >= next(stage) && record.Step > 0 && !slices.Contains(r.credence.Doubt.Displaced, key) {
			r.Lacking = &pb.Testimony{Mark: &pb.Mark{Stage: stage, Step: record.Step}}
		}
	}
	heard := r.credence.Doubt.Heard
	for i, t := range slices.Concat(heard, wayback.Furthest(r.credence, sealed)) {
		lacking, err := r.lacking(ctx, t, latest)
		switch isLast := lacking.GetStamp() != nil || lacking.GetMark() != nil && t.Mark.Step == next(t.Mark.Stage); {
		case err != nil:
			return err
		case i >= len(heard) && isLast:
			r.Unclaimed = lacking
		case lacking != nil && r.Lacking.GetMark() == nil: // a step says most
			r.Lacking = lacking
		}
	}
	return nil
}

// lacking is the part of a testimony that the ledger does not have, or nil.
func (r *Recovery) lacking(ctx context.Context, t *pb.Testimony, latest *pb.Controls) (*pb.Testimony, error) {
	dates, err := datesOf(r.shelf[controlsKey], r.shelf[codeKeysKey], len(r.shelf.keys(withdrawnPrefix)))
	switch {
	case err != nil:
		return nil, err
	case t.Mark != nil:
		if err := r.book.Trace(ctx, t.Mark); errors.Is(err, history.ErrLost) {
			return &pb.Testimony{Mark: t.Mark}, nil
		} else if !errors.Is(err, history.ErrTooOld) {
			return nil, err
		}
	case t.ControlsVersion > latest.Version || wayback.HasLater(t.Dates, dates) || t.Stamp != nil && !wayback.HasHad(r.credence, t.Stamp):
		return &pb.Testimony{Stamp: &pb.Stamp{}}, nil
	case t.Revoked > uint64(len(r.shelf.keys(revokedPrefix))):
		return &pb.Testimony{Plan: t.Plan, Revoked: t.Revoked}, nil
	}
	return nil, nil
}

// receiptWrites stores one that a peer was given.
func receiptWrites(receipt *pb.Receipt) ([]clientv3.Op, error) {
	receipt = pb.ShallowCopy(receipt)
	receipt.Seal, receipt.Proof = nil, nil
	encoded, err := encode(receipt)
	return []clientv3.Op{clientv3.OpPut(receiptKey(receipt.Stage, receipt.Step), encoded), clientv3.OpPut(sizeKey(receipt.Stage, receipt.Step), sizeOf(receipt, encoded))}, err
}
