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
	fmt.Printf("%-18s %13s %10s %7s  %s\n", "", "asked", "measured", "error", "late packets")
	err := calibrate.Run(ctx, func(r calibrate.Reading) {
		verdict := ""
		if !r.Good() {
			verdict = "  OFF"
			bad++
		}
		fmt.Printf("%-18s %6.0f %-6s %10.2f %+6.1f%%  %d of %d%s\n", r.What, r.Asked, r.Unit, r.Measured,
			100*(r.Measured/r.Asked-1), r.Lateness.Late, r.Lateness.Packets, verdict)
	})
	if err == nil && bad > 0 {
		return fmt.Errorf("%d readings are off by more than 5%% (or 1 ms): stop other work on this machine, and try again", bad)
	}
	return err
}
