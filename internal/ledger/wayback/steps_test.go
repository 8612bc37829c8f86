package wayback

import (
	"errors"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
)

// branch goes on from a receipt, which may be nil. Its results are those of its epoch.
func branch(from *pb.Receipt, epoch, lastStep uint64) (given []Given, last *pb.Receipt) {
	for last = from; last.GetStep() < lastStep; {
		r := &pb.Receipt{Step: last.GetStep() + 1, Epoch: epoch, Digest: []byte{byte(epoch)}}
		r.History, last = history.Extend(last.GetHistory(), r), r
		given = append(given, Given{Step: r.Step, Epoch: epoch, History: r.History, Read: func() (*pb.Receipt, error) { return r, nil }})
	}
	return given, last
}

func ledgerAt(last *pb.Receipt, credence *pb.Credence) Ledger {
	return Ledger{Credence: credence, Last: []*pb.Receipt{last}, Stored: func(uint32, uint64) (*pb.Receipt, error) { return nil, nil }}
}

func TestTheStepsBeforeAnEarlierReleasesPardonComeBackByTheirHashes(t *testing.T) {
	kept, forcedAt := branch(nil, 1, 5)
	lost, _ := branch(forcedAt, 2, 9)
	since, _ := branch(forcedAt, 101, 7)
	l := ledgerAt(nil, &pb.Credence{PardonedBelow: 100})
	if steps, err := l.ChooseSteps(append(append(lost, kept...), since...)); err != nil || len(steps.New[0]) != 7 || steps.Last[0].Epoch != 101 {
		t.Errorf("with later steps: %+v, %v", steps, err)
	}
	l.Checkpoints = []*pb.Checkpoint{{Step: 5, Files: []*pb.Checkpoint_File{{History: forcedAt.History}}}}
	if steps, err := l.ChooseSteps(append(lost, kept...)); err != nil || len(steps.New[0]) != 5 {
		t.Errorf("with a checkpoint: %+v, %v", steps, err)
	}
}

func TestEpochsShowAForkAcrossAGap(t *testing.T) {
	theirs, _ := branch(nil, 1, 9)
	_, own := branch(nil, 2, 3)
	if _, err := ledgerAt(own, &pb.Credence{}).ChooseSteps(theirs[6:]); !errors.Is(err, ErrForked) {
		t.Errorf("steps of an earlier epoch follow the ledger's: %v", err)
	}
}
