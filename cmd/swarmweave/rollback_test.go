package main

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// playWayBack is a coordinator at step 100 that does whatever it is told. It returns its folder, and what it has been told.
func playWayBack(t *testing.T, losses ...observe.Stall) (string, func() []controls.Waiver) {
	dir := testkit.Must(os.MkdirTemp("", "back-")) // t.TempDir may be too long for a socket
	t.Cleanup(func() { os.RemoveAll(dir) })
	testkit.Check(t, ledger.Init(dir, testkit.CoordinatorAddress(t), &pb.Settings{Values: 10, Stages: 1, GroupMin: 1, GroupMax: 4, DeadlineMs: 1000}))
	var told atomic.Pointer[controls.Change]
	told.Store(&controls.Change{})
	playCoordinator(t, dir, func(r *http.Request) any {
		switch r.URL.Path {
		case coordinator.ControlsPath:
			var change controls.Change
			if err := json.NewDecoder(r.Body).Decode(&change); err != nil {
				t.Error(err)
			}
			told.Store(&change)
			return 0
		case coordinator.CheckpointsPath:
			return []observe.Checkpoint{{Step: 16}, {Step: 32, Settled: true}, {Step: 48, Settled: true}, {Step: 96, Settled: told.Load().Waivers != nil}}
		case "/receipts":
			if told.Load().Waivers[0].ToStep == 70 {
				return []trainer.Receipt{{}}
			}
			return []trainer.Receipt{{Rollbacks: []trainer.Rollback{{ToStep: told.Load().Waivers[0].ToStep, AtStep: 101}}}}
		}
		var offer *observe.Rewind
		if asked := told.Load().Waivers; asked != nil {
			if offer = (&observe.Rewind{ID: asked[0].ID, OfferedAtMs: 1}); asked[0].ToStep == 60 {
				offer = &observe.Rewind{ID: asked[0].ID, Refusal: "it has rotted"}
			} else if asked[0].ToStep == 70 && asked[0].StalledAtMs != 0 {
				offer = &observe.Rewind{ID: asked[0].ID, Refusal: "an edition has begun"}
			}
		}
		return observe.Overview{
			InTouch: true, Pipelined: true, Stages: []observe.Stage{{Step: 101}}, Losses: losses,
			Checkpoints: []observe.Checkpointing{{Step: 96, FloorStep: 32, HeldSteps: []uint64{16, 48, 96}, Rewind: offer}},
		}
	})
	return dir, func() []controls.Waiver {
		waivers := slices.Clone(told.Load().Waivers)
		for i := range waivers {
			waivers[i].ID = 0
		}
		return waivers
	}
}

func TestARewindNeedsYesAndACheckpointThatSomebodyHolds(t *testing.T) {
	for _, c := range []struct {
		command rewindCommand
		refusal string
		want    []controls.Waiver
	}{
		{command: rewindCommand{To: 48}},
		{command: rewindCommand{To: 48, Yes: true}, want: []controls.Waiver{{ToStep: 48, LastStep: 100, StalledAtMs: 1, Rewinds: true}}},
		{command: rewindCommand{To: 96, Yes: true}, want: []controls.Waiver{{ToStep: 96, LastStep: 100, StalledAtMs: 1, Rewinds: true}}},
		{command: rewindCommand{To: 16, Yes: true}, want: []controls.Waiver{{ToStep: 16, LastStep: 100, StalledAtMs: 1, Rewinds: true, Accepts: true}}},
		{command: rewindCommand{To: 32, Yes: true}, refusal: "nobody who answers has"},
		{command: rewindCommand{To: 20, Yes: true}, refusal: "no checkpoint of step 20"},
		{command: rewindCommand{To: 50, Yes: true}, want: []controls.Waiver{{ToStep: 50, LastStep: 100, StalledAtMs: 1, Rewinds: true}}},
		{command: rewindCommand{To: 60, Yes: true}, refusal: "nothing was given up, as it has rotted"},
		{command: rewindCommand{To: 70, Yes: true}, refusal: "was seen, as an edition has begun"},
		{command: rewindCommand{To: 100, Yes: true}, refusal: "nothing to give up"},
		{command: rewindCommand{To: 48, Yes: true, Stage: new(0)}, refusal: "go back together"},
		{command: rewindCommand{To: 48, Yes: true, Stage: new(-1)}, refusal: "from 0 to 0"},
	} {
		dir, told := playWayBack(t)
		c.command.Dir = dir
		if err := c.command.Run(t.Context()); (err != nil) != (c.refusal != "") || (err != nil && !strings.Contains(err.Error(), c.refusal)) || !slices.Equal(told(), c.want) {
			t.Errorf("%+v gives %v, and the coordinator is told %v", c.command, err, told())
		}
	}
}

func TestARollbackGivesStepsUpOrAcceptsAStateOnlyAsItIsTold(t *testing.T) {
	waiver, acceptance := controls.Waiver{ToStep: 90, LastStep: 100, StalledAtMs: 1}, controls.Waiver{ToStep: 96, Accepts: true}
	for _, c := range []struct {
		command rollbackCommand
		fails   bool
		want    []controls.Waiver
	}{
		{command: rollbackCommand{}},
		{command: rollbackCommand{Accept: true}},
		{command: rollbackCommand{Yes: true}, want: []controls.Waiver{waiver}},
		{command: rollbackCommand{Yes: true, Accept: true}, want: []controls.Waiver{acceptance}},
		{command: rollbackCommand{Yes: true, To: new(uint64(89))}, fails: true},
		{command: rollbackCommand{Yes: true, Accept: true, To: new(uint64(90))}, fails: true},
	} {
		dir, told := playWayBack(t, observe.Stall{Waiver: &waiver, Acceptance: &acceptance})
		c.command.Dir = dir
		if err := c.command.Run(t.Context()); (err != nil) != c.fails || !slices.Equal(told(), c.want) {
			t.Errorf("%+v gives %v, and the coordinator is told %v", c.command, err, told())
		}
	}
}

func TestOfTwoRewindsAtOnceOnlyTheOneThatWasMadeSucceeds(t *testing.T) {
	last := trainer.Receipt{Rollbacks: []trainer.Rollback{{ToStep: 176, AtStep: 201}}}
	if open, err := stillOpen([]controls.Waiver{{ToStep: 176, LastStep: 200}}, last); err != nil || len(open) > 0 {
		t.Errorf("the one that was made is left with %v, %v", open, err)
	}
	if _, err := stillOpen([]controls.Waiver{{ToStep: 160, LastStep: 200}}, last); err == nil || !strings.Contains(err.Error(), "to step 176, not to step 160") {
		t.Errorf("the other is told %v", err)
	}
}

func TestARewindWithoutALeaderSaysWhatTheCoordinatorWaitsFor(t *testing.T) {
	const why = "The ledger has been off for over a minute."
	_, err := rewindCommand{}.waivers(nil, observe.Overview{Health: observe.Health{Concerns: []string{why}}})
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("it says %v", err)
	}
}
