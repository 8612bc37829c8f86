package records

import (
	"context"
	"errors"
	"math"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// StoreCheckpoint stores the record of a step that is decided. It may replace one that is not settled, and no other.
// It fails, and may be repeated, as Commit does.
func (t *Term) StoreCheckpoint(ctx context.Context, record *pb.Checkpoint) error {
	encoded, err := encode(record)
	if err != nil {
		return err
	}
	stage, key := record.Files[0].Stage, checkpointKey(record)
	conditions := []clientv3.Cmp{is(epochKey, "=", t.Epoch), is(earliestKey(stage), ">", record.Step), unwritten(settledKey(record))}
	result, err := t.Book.store.Try(ctx, conditions, checkpointWrites(record, encoded), []clientv3.Op{clientv3.OpGet(epochKey), clientv3.OpGet(key)})
	if err != nil || result.Succeeded {
		return err
	}
	if stored, err := decode[pb.Checkpoint](result.Value(1)); err != nil || proto.Equal(stored, record) {
		return err
	}
	return t.refusal(result, "step %d of stage %d is not decided, or has a settled checkpoint", record.Step, stage)
}

func checkpointWrites(record *pb.Checkpoint, encoded string) []clientv3.Op {
	writes := []clientv3.Op{clientv3.OpPut(checkpointKey(record), encoded)}
	if record.Settled {
		writes = append(writes, clientv3.OpPut(settledKey(record), number(record.Step)))
	}
	return writes
}

func checkpointDeletes(record *pb.Checkpoint) []clientv3.Op {
	return []clientv3.Op{clientv3.OpDelete(checkpointKey(record)), clientv3.OpDelete(settledKey(record))}
}

// ForgetCheckpoint deletes a record, but no settled one that has taken its place. It fails, and may be repeated, as Commit does.
func (t *Term) ForgetCheckpoint(ctx context.Context, record *pb.Checkpoint) error {
	conditions := []clientv3.Cmp{is(epochKey, "=", t.Epoch)}
	if !record.Settled {
		conditions = append(conditions, unwritten(settledKey(record)))
	}
	result, err := t.Book.store.Try(ctx, conditions, checkpointDeletes(record), []clientv3.Op{clientv3.OpGet(epochKey)})
	if err == nil && !result.Succeeded && errors.Is(t.refusal(result, "it is settled"), ErrDeposed) {
		return ErrDeposed
	}
	return err
}

// Checkpoints returns all that earlier Terms have stored, from this coordinator's copy as Inheritance does.
func (t *Term) Checkpoints(ctx context.Context) ([]*pb.Checkpoint, error) {
	return t.Book.checkpoints(ctx, 0, clientv3.WithSerializable())
}

// Checkpoints returns the records from a step on, in order of step and stage. Those of steps that were given up are among them.
func (b *Book) Checkpoints(ctx context.Context, fromStep uint64) ([]*pb.Checkpoint, error) {
	return b.checkpoints(ctx, fromStep)
}

func (b *Book) checkpoints(ctx context.Context, fromStep uint64, options ...clientv3.OpOption) ([]*pb.Checkpoint, error) {
	return readAll[pb.Checkpoint](ctx, b, checkpointPrefix+number(fromStep), checkpointPrefix+number(never), options...)
}

// FirstWeightsAtHand returns those of the stages that have any, from this coordinator's copy.
func (b *Book) FirstWeightsAtHand(ctx context.Context) ([]*pb.FirstWeights, error) {
	return readAll[pb.FirstWeights](ctx, b, firstWeightsKey(0), firstWeightsKey(math.MaxUint32), clientv3.WithSerializable())
}

// isSettledFor reports whether anybody of a receipt's stage may load a checkpoint.
func isSettledFor(record *pb.Checkpoint, last *pb.Receipt) bool {
	isOwn := slices.ContainsFunc(record.Files, func(file *pb.Checkpoint_File) bool { return file.Stage == last.Stage })
	return isOwn && record.Settled && !checkpoint.Rollbacks(last.Rollbacks).Undid(record.Step)
}

// replayedFrom is the step of a stage's older settled checkpoint. Trainers need the receipts since.
func replayedFrom(checkpoints []*pb.Checkpoint, last *pb.Receipt) uint64 {
	settled := 0
	for _, record := range slices.Backward(checkpoints) {
		if isSettledFor(record, last) {
			if settled++; settled == 2 {
				return record.Step
			}
		}
	}
	return 0
}
