package controls

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Terms are a run's under some controls, which may be nil. A step's are those under its plan's controls.
func Terms(run *pb.Settings, controls *pb.Controls) pb.Terms {
	return cmp.Or(controls.GetTerms(), run.GetTerms())
}

// IsProduction reports whether nothing may rest on one machine, unless the organiser has chosen that.
// If not, the run is a trial, or is an earlier release's and behaves as one.
func IsProduction(run *pb.Settings, controls *pb.Controls) bool {
	return Terms(run, controls) == pb.Terms_TERMS_PRODUCTION
}

// LoneCoordinator says what a run gives up by having only one.
const LoneCoordinator = "With one coordinator, receipts rest on its machine: if its disk is lost or goes back, so do the steps since the last backup."

// MoreCoordinators says how a run gets them.
const MoreCoordinators = "For three, run `swarmweave resize 3`."

// fitTerms lets a run go into production with one coordinator only if the organiser names that number.
func (c Change) fitTerms(run *pb.Settings) error {
	switch has := max(1, run.Coordinators); {
	case c.Coordinators != nil && c.Terms == nil:
		return errors.New("--coordinators goes with --production")
	case c.Coordinators != nil && *c.Coordinators != has:
		return fmt.Errorf("the run has --coordinators %d: to change that, run `swarmweave resize %d`", has, *c.Coordinators)
	case c.Terms != nil && c.Coordinators == nil && has == 1:
		return fmt.Errorf("nothing was set. %s %s To keep to one, add --coordinators 1", LoneCoordinator, MoreCoordinators)
	}
	return nil
}
