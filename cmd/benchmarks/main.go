// Command benchmarks measures Swarmweave against its baseline, and draws out/benchmarks.md.
// It is apart from swarmweave, so that volunteers download no plotting library. scripts/benchmarks/averaging runs it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/commonweal/swarmweave/internal/lab/bench"
)

type commands struct {
	Run  runCommand  `cmd:"" help:"Run the benchmarks, and add a line for each run to runs.jsonl in --out."`
	Draw drawCommand `cmd:"" help:"Redraw the page. New runs, from any machines, replace the older ones of the same benchmark."`
}

type runCommand struct {
	Scenarios string   `arg:"" type:"existingdir" help:"The folder of scenarios."`
	Only      []string `placeholder:"NAME" help:"Run only these benchmarks."`
	Runs      int      `default:"3" help:"How often to run each build."`
	Baseline  string   `default:"bin/baseline" help:"The baseline's binary, or nothing to leave it out."`
	Now       string   `default:"bin/swarmweave" help:"The binary to measure, or nothing to leave it out."`
	Commit    string   `help:"The commit that it was built from, for the record."`
	Out       string   `default:"out/benchmarks" help:"Where to put the runs."`
}

func (c runCommand) Run(ctx context.Context) error {
	return bench.Series{
		Scenarios: c.Scenarios, Only: c.Only, Runs: c.Runs, Commit: c.Commit, Out: c.Out, Progress: os.Stdout,
		Binaries: map[string]string{bench.Baseline: c.Baseline, bench.Now: c.Now},
	}.Measure(ctx)
}

type drawCommand struct {
	Files []string `arg:"" optional:"" type:"existingfile" help:"Files of new runs."`
	Docs  string   `default:"out" type:"existingdir" help:"The folder of the page."`
}

func (c drawCommand) Run() error { return bench.Redraw(c.Docs, c.Files) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli := kong.Parse(&commands{}, kong.Name("benchmarks"), kong.BindTo(ctx, (*context.Context)(nil)))
	cli.FatalIfErrorf(cli.Run())
}
