package main

import (
	"context"
	"fmt"

	"github.com/commonweal/swarmweave/internal/lab"
)

type labCheckCommand struct {
	Dir   string `arg:"" help:"The --out folder of a lab run."`
	Round uint64 `help:"Judge only this round, and write report-N.json. So several machines can share a large run."`
}

func (c labCheckCommand) Run(ctx context.Context) error {
	report, err := lab.Check(ctx, c.Dir, c.Round)
	if err != nil {
		return err
	}
	fmt.Print(report.Table())
	return report.Err()
}
