package wayback

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// ErrForked means that the witnesses and the ledger do not have one history.
var ErrForked = errors.New("a step has been decided twice, so the witnesses' steps do not follow from this ledger's")

// ForkedAt names a step that the two do not share.
func ForkedAt(stage uint32, step uint64) error {
	return fmt.Errorf("%w (at step %d of stage %d, or before)", ErrForked, step, stage)
}

// A Given receipt is one that a witness has offered. There may be too many to hold, so each is read when it is needed.
type Given struct {
	Stage                uint32
	Step, Epoch, History uint64
	// Read gives it with its proof.
	Read func() (*pb.Receipt, error)
}

// NewestEpoch is that of the last step that has not been given up, of the ledger's or the witnesses'.
func NewestEpoch(c *pb.Credence, last []*pb.Receipt, given []Given) (epoch uint64) {
	pardons := Pardons(c)
	for _, r := range last {
		epoch = max(epoch, r.GetEpoch())
	}
	for _, g := range given {
		if judge(pardons, g.Epoch, g.Stage, g.Step) != givenUp {
			epoch = max(epoch, g.Epoch)
		}
	}
	return epoch
}

// A Ledger is what the witnesses' steps are to be added to.
type Ledger struct {
	Credence   *pb.Credence
	Controls   *pb.Controls
	IsPipeline bool
	// Last has each stage's receipt, or nil.
	Last []*pb.Receipt
	// Checkpoints are those of the newest copy.
	Checkpoints []*pb.Checkpoint
	// Stored gives nil for a receipt that it does not have.
	Stored func(stage uint32, step uint64) (*pb.Receipt, error)
}

// Steps are those that come back.
type Steps struct {
	// New has them by stage, the newest first.
	New [][]Given
	// Last is the ledger's afterwards.
	Last []*pb.Receipt
	// Dealt and ControlsVersion are the furthest that any proof names.
	Dealt           *pb.Dealt
	ControlsVersion uint64
	// Unsure is a step beyond those, of which nothing tells whether an earlier release's pardon has kept it, or nil.
	Unsure *pb.Mark
}

// ChooseSteps leaves out those that the organiser has given up, those of an edition that has not come back, and those
// beyond the last that a pipeline has got in every stage.
func (l Ledger) ChooseSteps(given []Given) (*Steps, error) {
	steps, pardons := &Steps{New: make([][]Given, len(l.Last)), Last: slices.Clone(l.Last)}, Pardons(l.Credence)
	byStage := make([]map[uint64][]Given, len(l.Last))
	for stage := range byStage {
		byStage[stage] = map[uint64][]Given{}
	}
	for _, g := range given {
		if judge(pardons, g.Epoch, g.Stage, g.Step) != givenUp {
			byStage[g.Stage][g.Step] = append(byStage[g.Stage][g.Step], g)
		}
	}
	for stage, bySteps := range byStage {
		if err := l.chain(uint32(stage), bySteps, steps); err != nil {
			return nil, err
		}
	}
	if l.IsPipeline {
		common := max(l.Last[0].GetStep(), lastInAll(steps.New))
		for stage, found := range steps.New {
			steps.New[stage] = slices.DeleteFunc(found, func(g Given) bool { return g.Step > common })
		}
	}
	for stage, found := range steps.New {
		if len(found) > 0 && found[0].Step > l.Last[stage].GetStep() {
			var err error
			if steps.Last[stage], err = found[0].Read(); err != nil {
				return nil, err
			}
		}
	}
	for _, g := range given {
		last := steps.Last[g.Stage]
		isOpen := LacksLastSteps(l.Credence) && last.GetEpoch() < l.Credence.PardonedBelow
		if isOpen && g.Step > max(last.GetStep(), steps.Unsure.GetStep()) && judge(pardons, g.Epoch, g.Stage, g.Step) == unmarked {
			steps.Unsure = &pb.Mark{Stage: g.Stage, Step: g.Step, History: g.History}
		}
	}
	return steps, nil
}

// chain goes back through a stage's steps, and holds each receipt against its neighbours.
func (l Ledger) chain(stage uint32, bySteps map[uint64][]Given, into *Steps) error {
	var later *pb.Receipt // the last that was taken
	pardons, own := Pardons(l.Credence), l.Last[stage]
	for _, step := range slices.Backward(slices.Sorted(maps.Keys(bySteps))) {
		var stored [3]*pb.Receipt
		for i := range stored {
			var err error
			if stored[i], err = l.Stored(stage, step-1+uint64(i)); err != nil {
				return err
			}
		}
		before, same, after := stored[0], stored[1], stored[2]
		if later.GetStep() == step+1 {
			after = later
		}
		for _, g := range bySteps[step] {
			receipt, err := g.Read()
			if err != nil {
				return err
			}
			if judge(pardons, g.Epoch, stage, step) == unmarked && (after == nil || !follows(receipt, after)) && !l.isCheckpointed(g) {
				continue
			}
			into.note(receipt.Proof, g.Epoch < l.Credence.PardonedBelow)
			if controls.EditionOf(l.Controls, receipt.Edition.GetNumber()) == nil {
				continue
			}
			isOutOfOrder := step > own.GetStep() && g.Epoch < own.GetEpoch() // which shows a fork across any gap
			if isOutOfOrder || same != nil && same.History != g.History || !follows(before, receipt) || !follows(receipt, after) {
				return ForkedAt(stage, step)
			}
			if same == nil {
				same, later, into.New[stage] = receipt, receipt, append(into.New[stage], g)
			}
		}
	}
	return nil
}

func (l Ledger) isCheckpointed(g Given) bool {
	return slices.ContainsFunc(l.Checkpoints, func(record *pb.Checkpoint) bool {
		return record.Step == g.Step && slices.ContainsFunc(record.Files, func(f *pb.Checkpoint_File) bool { return f.Stage == g.Stage && f.History == g.History })
	})
}

// follows is true if either is nil, and of an older release's receipt, which has no history.
func follows(before, after *pb.Receipt) bool {
	return before == nil || after.GetHistory() == 0 || history.Extend(before.History, after) == after.History
}

// note takes no controls from before a pardon, which may have given them up and kept the step.
func (s *Steps) note(proof *pb.Proof, isPardoned bool) {
	if !isPardoned {
		s.ControlsVersion = max(s.ControlsVersion, proof.GetControlsVersion())
	}
	if proof.GetDealt().GetEnd() > s.Dealt.GetEnd() {
		s.Dealt = proof.Dealt
	}
}

// lastInAll is the newest step that every stage has, or 0.
func lastInAll(byStage [][]Given) uint64 {
	for _, g := range byStage[0] {
		lacks := func(found []Given) bool {
			_, has := slices.BinarySearchFunc(found, g.Step, func(other Given, step uint64) int { return cmp.Compare(step, other.Step) })
			return !has
		}
		if !slices.ContainsFunc(byStage, lacks) {
			return g.Step
		}
	}
	return 0
}
