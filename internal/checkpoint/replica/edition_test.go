package replica_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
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
