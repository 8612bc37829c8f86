package main

import (
	"context"
	"fmt"

	"github.com/commonweal/swarmweave/internal/lab/wan"
	"github.com/commonweal/swarmweave/internal/lab/wan/calibrate"
)

type labCalibrateCommand struct{}

// Run prints each reading as it is taken, and fails if any is off.
func (labCalibrateCommand) Run(ctx context.Context) error {
	if err := wan.Enter(); err != nil {
		return err
	}
	bad := 0
	fmt.Printf("%-28s %7s %-6s %9s  %s\n", "", "asked", "", "measured", "late packets")
	err := calibrate.Run(ctx, func(r calibrate.Reading) {
		verdict := ""
		if !r.Good() {
			verdict = "  OFF"
			bad++
		}
		fmt.Printf("%-28s %7.1f %-6s %9.2f  %d of %d%s\n", r.What, r.Asked, r.Unit, r.Measured, r.Lateness.Late, r.Lateness.Packets, verdict)
	})
	if err == nil && bad > 0 {
		return fmt.Errorf("%d readings are off by more than 5%% (or 1 ms): stop other work on this machine, and try again", bad)
	}
	return err
}
