package records

import (
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
)

// ChangeControls stores what change makes of the organiser's controls, and returns it. A command gives the fields that it names.
func (b *Book) ChangeControls(ctx context.Context, change func(*pb.Controls) *pb.Controls, named ...protoreflect.Name) (*pb.Controls, error) {
	return update(ctx, b, controlsKey, func(kept *pb.Controls) *pb.Controls {
		if changed := change(kept); changed != kept {
			return wayback.Dated(kept, changed, uint64(max(0, time.Now().UnixMicro())), named...)
		}
		return kept
	})
}

// ControlsAtHand returns the newest controls in this coordinator's copy. They are empty if there are none.
func (b *Book) ControlsAtHand(ctx context.Context) (*pb.Controls, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(controlsKey, clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	return decode[pb.Controls](found.Value(0))
}

// ReadControls is given a way to look up one key.
func ReadControls(get func(key string) ([]byte, error)) (*pb.Controls, error) {
	stored, err := get(controlsKey)
	if err != nil && !errors.Is(err, ErrNoRecord) { // an earlier release's run has none until they are changed
		return nil, err
	}
	return decode[pb.Controls](stored)
}

// WatchControls calls seen with the controls, and after any change to them, until ctx ends or the ledger stops.
func (b *Book) WatchControls(ctx context.Context, seen func(*pb.Controls)) error {
	return b.follow(ctx, controlsKey, func(encoded []byte) {
		if controls, err := decode[pb.Controls](encoded); err == nil {
			seen(controls)
		}
	})
}

// pinBackup has archives keep the way to the last steps of a backup that is restored. Its own controls name an earlier backup's.
// If witnesses may have a next version, it makes none, or the two could not be told apart.
func pinBackup(database Database, stages uint32, isNewVersion bool) error {
	var spans []*pb.Span
	for stage := range stages {
		next, err := database.Get(earliestKey(stage))
		if err != nil {
			return err
		}
		if step := numberIn(next); step > 0 {
			from, err := lastSettled(database, stage, step-1)
			if err != nil {
				return err
			}
			spans = append(spans, &pb.Span{Stage: stage, FromStep: from, ToStep: step - 1})
		}
	}
	if spans == nil {
		return nil
	}
	return editControls(database, func(controls *pb.Controls) {
		controls.BackedUpBefore, controls.BackedUp, controls.BackingUp = controls.BackedUp, spans, nil
		if isNewVersion {
			controls.Version++
		}
	})
}

// SetTerms gives a restored run other terms than its backup's.
func SetTerms(database Database, terms pb.Terms) error {
	return editControls(database, func(controls *pb.Controls) { controls.Version, controls.Terms = controls.Version+1, terms })
}

func editControls(database Database, edit func(*pb.Controls)) error {
	controls, err := ReadControls(database.Get)
	if err != nil {
		return err
	}
	edit(controls)
	encoded, err := encode(controls)
	database.Put(controlsKey, encoded)
	return err
}

// lastSettled is the step of the newest checkpoint that anybody may load, or 0. An archive may have later ones, which this ledger lacks.
func lastSettled(database Database, stage uint32, lastStep uint64) (uint64, error) {
	stored, err := database.Get(receiptKey(stage, lastStep))
	if err != nil {
		return 0, err
	}
	last, err := decode[pb.Receipt](stored)
	for step := lastStep; err == nil && last.InheritedStep != nil && step > 0; step-- {
		for _, first := range []uint32{stage, 0} { // a pipeline's are under its first stage
			stored, err := database.Get(checkpointKey(&pb.Checkpoint{Step: step, Files: []*pb.Checkpoint_File{{Stage: first}}}))
			if errors.Is(err, ErrNoRecord) {
				continue
			}
			record, undecoded := decode[pb.Checkpoint](stored)
			if err = errors.Join(err, undecoded); err != nil || isSettledFor(record, last) {
				return step, err
			}
		}
	}
	return 0, err
}

// HasState reports whether the last receipt of any stage says that its trainers have a state, or cannot say.
func HasState(database Database, stages uint32) (bool, error) {
	for stage := range stages {
		next, err := database.Get(earliestKey(stage))
		if err != nil {
			return false, err
		}
		if numberIn(next) == 0 {
			continue
		}
		stored, err := database.Get(receiptKey(stage, numberIn(next)-1))
		if err != nil {
			return false, err
		}
		if last, err := decode[pb.Receipt](stored); err != nil || mayHaveState(last) {
			return err == nil, err
		}
	}
	return false, nil
}

// mayHaveState is true too of a receipt of an older release, which does not say. Those name no keepers of the commit before.
func mayHaveState(r *pb.Receipt) bool {
	isOld := r.InheritedStep == nil && len(r.KeepersBefore) == 0 && r.Step > r.AbortsBefore+1
	return r.Stateful || r.Sketched || r.Sketch != nil || r.LoneSketch != nil || isOld
}
