package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/page"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

type backupCommand struct {
	File string `arg:"" type:"path" help:"The file to create."`
	Dir  string `required:"" type:"path" help:"A coordinator's folder. It may be running."`
	// Off by default, as a job that runs by the clock reads no warnings. Give it in a run that has no archive,
	// and keep weights of your own (journal/bugs/backup-passes-without-its-weights.md).
	BestEffort bool `help:"Succeed, with a warning, even if no archive has the weights of its last step."`

	reserved map[uint32][2]uint64
	hasState bool // as a conductor has said
}

func (c *backupCommand) Run(ctx context.Context) error {
	before, unpinned := c.reserve(ctx)
	defer c.release(context.WithoutCancel(ctx))
	var after steps
	unasked := errors.New("the coordinator is not running")
	current, err := ledger.BackupTelling(ctx, c.Dir, c.File, func() { after, unasked = c.lastSteps(ctx) })
	if err != nil {
		return err
	}
	var status coordinator.Status
	if askCoordinator(ctx, c.Dir, "/status", &status) == nil && status.OutOfDate != "" {
		return fmt.Errorf("saved %s, which holds the run's secret key, but let it replace no other backup. %s", c.File, status.OutOfDate)
	}
	needs, err := ledger.CheckBackup(c.File)
	if err != nil {
		return fmt.Errorf("saved %s, which holds the run's secret key, but let it replace no other backup, as it fails its check (%w). "+
			"See to that, and back the run up again", c.File, err)
	}
	if unpinned = cmp.Or(unpinned, unasked); unpinned == nil { // last of all, as an earlier backup then loses its states
		unpinned = c.pin(ctx, before, after)
	}
	if !current {
		fmt.Fprintln(os.Stderr, "The coordinator did not answer, so this is what its disk holds. Another's may hold more.")
	}
	if errors.Is(unpinned, errUnpinned) && !c.BestEffort {
		return fmt.Errorf("saved %s, which holds the run's secret key, but %w. Keep it and the backup before, and back the run up again", c.File, unpinned)
	}
	if unpinned != nil || len(after) == 0 { // or else an archive has its steps
		if err := c.checkWeights(needs, unpinned); err != nil && !c.BestEffort {
			return fmt.Errorf("saved %s, which holds the run's secret key, but let it replace no other backup, as %w. "+
				"If you keep the weights yourself, add --best-effort", c.File, err)
		} else if err != nil {
			fmt.Fprintf(os.Stderr, "Warning: %v.\n", err)
		}
	}
	fmt.Fprintf(os.Stderr, "Saved %s. Keep it private: it holds the run's secret key.\n", c.File)
	return nil
}

// checkWeights is for a backup whose steps no archive is known to keep. It fails unless the run can do without.
func (c *backupCommand) checkWeights(needs ledger.Needs, unpinned error) error {
	switch {
	case unpinned != nil && (needs.State || c.hasState):
		return fmt.Errorf("no archive is known to keep the weights of its last step (%w). Back the run up again once `status` says that the archive is up to date", unpinned)
	case needs.FirstWeights:
		return fmt.Errorf("it lacks the run's first weights. Copy %s into %s from the folder in which the run was made, and back it up again", firstweights.FileName, c.Dir)
	}
	return nil
}

func (c *backupCommand) lastSteps(ctx context.Context) (steps, error) {
	var last []trainer.Receipt
	err := askCoordinator(ctx, c.Dir, "/receipts?last=1", &last)
	at := steps{}
	for _, receipt := range last {
		at[uint32(receipt.Stage)] = receipt.Step
	}
	return at, err
}

// settledSteps has each stage's newest checkpoint that anybody may load. A backup that is made later has its record.
func (c *backupCommand) settledSteps(ctx context.Context) (steps, error) {
	var all []observe.Checkpoint
	err := askCoordinator(ctx, c.Dir, coordinator.CheckpointsPath, &all)
	at := steps{}
	for _, one := range all {
		if one.Settled {
			at[uint32(one.Stage)] = max(at[uint32(one.Stage)], one.Step)
		}
	}
	return at, err
}

// steps has a number for each stage.
type steps = map[uint32]uint64

// between returns each stage's span, as a change of the controls has it. A stage may have had no step before.
func between(from, to steps) map[uint32][2]uint64 {
	spans := map[uint32][2]uint64{}
	for stage, step := range to {
		spans[stage] = [2]uint64{from[stage], step}
	}
	return spans
}

// reserve has the archives keep the way to the run's next steps, beside the last backup's. It returns the checkpoints
// with which that begins. There is an end to it, so a backup that is killed fills no disk.
func (c *backupCommand) reserve(ctx context.Context) (settled steps, _ error) {
	const tries, slack = 3, 4
	ahead := uint64(32)
	at, err := c.lastSteps(ctx)
	for try := 0; try < tries && err == nil && len(at) > 0; try++ {
		if settled, err = c.settledSteps(ctx); err != nil {
			break
		}
		from, limit, gone := at, steps{}, uint64(0)
		for stage, step := range from {
			limit[stage] = step + ahead
		}
		change := controls.Change{BackingUp: between(settled, limit), Releases: c.reserved}
		if c.reserved, err = change.BackingUp, c.change(ctx, change); err == nil {
			at, err = c.lastSteps(ctx)
		}
		for stage, step := range from {
			gone = max(gone, max(at[stage], step)-step)
		}
		if slack*gone <= ahead {
			break
		}
		ahead = 2 * slack * gone // the run is fast
	}
	return settled, err
}

// release takes back any reservation that is left.
func (c *backupCommand) release(ctx context.Context) {
	if c.reserved != nil {
		_ = c.change(ctx, controls.Change{Releases: c.reserved}) // or else a later backup frees that room
	}
}

// pin has the archives keep the way to the backup's last steps. That replaces the backup's before only if one has those steps.
// If not, they stay reserved, as an archive may yet get them.
func (c *backupCommand) pin(ctx context.Context, before, after steps) error {
	if len(after) == 0 {
		return nil
	}
	own, reserved := between(before, after), c.reserved
	change := controls.Change{BackingUp: own, Releases: reserved}
	c.reserved = nil
	var why error
	for stage, span := range reserved {
		if after[stage] > span[1] {
			why = errors.New("the run went on too fast; pause it first")
		}
	}
	if why == nil {
		why = c.awaitArchive(ctx, own)
	}
	if why != nil {
		return cmp.Or(c.change(ctx, change), why)
	}
	// A write whose answer is lost may have cost the backup before its states, so this one must not just fail.
	err := c.change(ctx, controls.Change{BackedUp: own, Releases: reserved})
	for began := time.Now(); err != nil && ctx.Err() == nil && time.Since(began) < pinningTakes; {
		time.Sleep(pinningTakes / 20)
		err = c.change(ctx, controls.Change{BackedUp: own}) // a second release could take another backup's reservation
	}
	if err != nil {
		return fmt.Errorf("%w (%w)", errUnpinned, err)
	}
	return nil
}

// pinningTakes allows for a change of leader, or a restart.
const pinningTakes = 10 * time.Second

var errUnpinned = errors.New("it is not known whether the archive keeps its weights, or those of another backup")

// awaitArchive waits while an archive may be on its way to having some checkpoints, and the results since.
func (c *backupCommand) awaitArchive(ctx context.Context, wanted map[uint32][2]uint64) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		var overview observe.Overview
		if err := askCoordinator(ctx, c.Dir, page.OverviewPath, &overview); err != nil {
			return err
		}
		var serving []*observe.Archive
		if best := overview.Archive; best != nil {
			serving = slices.DeleteFunc(append(best.Others, best), func(a *observe.Archive) bool { return !a.Running || !a.Whole })
		}
		isLate := time.Since(began).Seconds() > max(askPatience.Seconds(), overview.DeadlineS)
		switch c.hasState = c.hasState || overview.Archive != nil; {
		case !overview.InTouch && !isLate:
		case !overview.InTouch:
			return errors.New("no coordinator conducts")
		case len(serving) == 0:
			return errors.New("none answers that has a copy of every stage")
		case slices.ContainsFunc(serving, func(a *observe.Archive) bool { return hasWays(a, wanted) }):
			return nil
		case isLate:
			return errors.New("the archive is still behind, or has had to skip it")
		}
	}
}

// hasWays asks for those very checkpoints: a restored ledger would lack later ones, and offer no older.
func hasWays(archive *observe.Archive, wanted map[uint32][2]uint64) bool {
	for stage, way := range wanted {
		if !slices.ContainsFunc(archive.Spans[stage], func(has [2]uint64) bool { return has[0] == way[0] && way[1] <= has[1] }) {
			return false
		}
	}
	return true
}

func (c *backupCommand) change(ctx context.Context, change controls.Change) error {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	return local.PostJSON(ctx, filepath.Join(c.Dir, coordinator.SocketName), coordinator.ControlsPath, change, new(uint64))
}
