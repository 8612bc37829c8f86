package main

import (
	"context"
	"os"

	"github.com/commonweal/swarmweave/internal/lab"
	"github.com/commonweal/swarmweave/internal/lab/wan"
)

type demoCommand struct {
	Out      string `default:"out/demo" placeholder:"DIR" help:"Where to write the two runs' histories, logs and reports."`
	Loopback bool   `help:"Do without network namespaces, even where there are some."`
}

func (c demoCommand) Run(ctx context.Context) error {
	return lab.Demo(ctx, c.Out, c.Loopback || wan.Enter() != nil, os.Stdout)
}
