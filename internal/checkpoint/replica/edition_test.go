package replica_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAPeerKnowsItsEditionThoughItIsFirstAskedAmidTraining(t *testing.T) {
	r := newRig(t, false)
	r.NoteEdition(nil)
	r.Admit(r.EditionFor(r.now, false), false)
	r.train(3)
	if r.Edition(r.now) == nil {
		t.Error("it names none")
	}
}

func TestATrainerWithoutARecipeIsOfNoEditionOnceTheRunHasChanged(t *testing.T) {
	r := newRig(t, false)
	if r.NoteEdition(nil); !r.IsOf(nil) {
		t.Error("it may not go on in a run that has never changed")
	}
	back := &pb.Edition{FirstStep: 4}
	if r.NoteEdition(back); r.IsOf(nil) || r.IsOf(back) {
		t.Error("it passes for one of edition 0")
	}
}

// joinAfterOwnScripts has a trainer of edition 1 find only a way through the steps of edition 0, which had no published code.
func joinAfterOwnScripts(t *testing.T, isLaunched bool) (*rig, error) {
	r, present := newRig(t, false), &pb.Edition{Number: 1, Code: []byte{1}, FirstStep: 5, PublishedFrom: 5}
	r.commit(4)
	r.NoteEdition(present)
	r.Admit(r.EditionFor(r.now, isLaunched), isLaunched)
	return r, r.tryToCatchUp()
}

func TestPublishedCodeGivesNoWayToAScriptThatNobodyCanStart(t *testing.T) {
	r, _ := joinAfterOwnScripts(t, true)
	if wanted := r.Edition(r.now); wanted.Number != 1 {
		t.Errorf("the launcher is told to start %v", wanted)
	}
	r.name(4)
	if _ = r.tryToCatchUp(); r.at.GetStep() != 4 {
		t.Errorf("beside a checkpoint of step 4, the trainer stands at %v", r.at)
	}
}

func TestAVolunteersOwnScriptJoinsByTheChangesCheckpoint(t *testing.T) {
	r, _ := joinAfterOwnScripts(t, false)
	r.name(4)
	if _ = r.tryToCatchUp(); r.at.GetStep() != 4 {
		t.Errorf("beside a checkpoint of step 4, the trainer stands at %v", r.at)
	}
}

// Only a checkpoint that could be computed just once is still unsettled when its edition begins.
func TestAVolunteersOwnScriptJoinsBeforeTheChangesCheckpointIsSettled(t *testing.T) {
	testkit.KnownBug(t, "own-scripts-cannot-replay-across-an-edition", "cannot replay the steps of edition 0")
	_, err := joinAfterOwnScripts(t, false)
	testkit.Check(t, err)
}

func TestATrainerOfALostEditionIsNotOfTheNextWithItsNumber(t *testing.T) {
	r, lost := newRig(t, false), &pb.Edition{Number: 1, Author: 7, FirstStep: 5}
	r.NoteEdition(lost)
	r.Admit(r.EditionFor(r.now, false), false)
	if !r.IsOf(lost) || r.IsOf(&pb.Edition{Number: 2}) {
		t.Fatal("it is not of just the edition to which it was admitted")
	}
	r.NoteEdition(nil) // the restored ledger's
	for _, next := range []*pb.Edition{{Number: 1, Author: 8, FirstStep: 5}, {Number: 1, Author: 7, FirstStep: 5, Id: 9}} {
		if r.NoteEdition(next); r.IsOf(next) {
			t.Errorf("the lost recipe may train on in %v", next)
		}
	}
}
