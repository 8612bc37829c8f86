package main

import (
	"context"
	"os"

	"github.com/commonweal/swarmweave/internal/lab"
	"github.com/commonweal/swarmweave/internal/lab/wan"
)

type demoCommand struct {
	Out string `default:"out/demo" placeholder:"DIR" help:"Where to write the two runs' histories, logs and reports."`
	// Off by default, as only namespaces give emulated links. Turn it on where making them is unwelcome. The demo took 45 s so,
	// and 60 s on emulated links (journal/39-as-a-new-user.md).
	Loopback bool `help:"Do without network namespaces, even where there are some."`
}

func (c demoCommand) Run(ctx context.Context) error {
	return lab.Demo(ctx, c.Out, c.Loopback || wan.Enter() != nil, os.Stdout)
}
