package wayback

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

func after(old *pb.Controls, change controls.Change, atUs uint64) *pb.Controls {
	return Dated(old, change.After(old), atUs, change.Named()...)
}

func TestACommandThatChangesNothingStillOverrulesAnEarlierOneOfAnotherBranch(t *testing.T) {
	half, four := controls.Change{LearningRateFactor: new(0.5), Unguarded: new(false)}, controls.Change{LearningRateFactor: new(4.0), Unguarded: new(true)}
	backup := after(nil, half, 10)
	if merged := withLater(after(backup, half, 30), after(backup, four, 20)); merged.LearningRateFactor != 0.5 || merged.Unguarded {
		t.Errorf("the controls are %v", merged)
	}
}

func TestAnEditionThatComesIntoForceOverrulesNoLaterOneOfAnotherBranch(t *testing.T) {
	backup := after(nil, controls.Change{Edition: &controls.Edition{Code: []byte("two"), ID: 2}}, 10)
	lost := after(backup, controls.Change{Edition: &controls.Edition{Code: []byte("three"), ID: 3}}, 20)
	restored := after(backup, controls.Change{Begins: backup.Coming}, 30)
	if merged := withLater(restored, lost); string(merged.Edition.GetCode()) != "two" || string(merged.Coming.GetCode()) != "three" {
		t.Errorf("the controls are %v", merged)
	}
}
