package main

import (
	"context"
	"fmt"

	"github.com/commonweal/swarmweave/internal/lab"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/soak"
)

type labSoakCommand struct {
	Minutes float64 `default:"30" help:"How long to go on."`
	Peers   int     `default:"64" help:"How many peers to start with."`
	Seed    uint64  `default:"1" help:"Fixes the faults."`
	StateMB float64 `default:"6" name:"state-mb" help:"The size of the state that a peer must have to contribute. 0: none."`
	Stages  int     `default:"1" help:"With more than one, every round is a whole step of a pipeline."`
	// Off by default, so that a peer that is left out is the faults' doing and not its line's. Turn it on after a change to
	// pacing or drops. Its gain was not measured (journal/50-rough-lines.md).
	Rough bool `help:"Give the peers rough lines, and add competing flows and reroutes to the faults."`
	// Off by default, as the relay would then stand in for some of the owners that the faults aim at. Turn it on after a change
	// to how peers connect. There is no gain to measure (journal/123-the-switchboard.md).
	NAT bool `name:"nat" help:"Put every peer behind NAT: the fast ones behind cones, single or double, and the others behind symmetric ones."`
	// Off by default, so that a seed keeps its faults. Turn it on after a change to addresses or dialling, with and without NAT.
	// There is no gain to measure (journal/124-sealed-relays-and-new-addresses.md).
	Renumber bool `help:"Also have peers' public addresses change in mid-round."`
	// Off by default, as it has deaths alone. Turn it on after a change to repair. Its gain was not measured
	// (journal/45-judging-the-hard-end.md).
	Attrition bool   `help:"Instead of every kind of fault, have 5 to 30% of the peers die in each of longer rounds. Six seeds in a row cover its kinds of swarm."`
	Out       string `default:"out/soak" placeholder:"DIR" help:"Where to write the scenario, the history, the logs and the report."`
}

func (c labSoakCommand) Run(ctx context.Context) error {
	if c.Minutes <= 0 || c.Peers < soak.LeastPeers {
		return fmt.Errorf("a soak needs --minutes above 0, and --peers %d or more", soak.LeastPeers)
	}
	limit := scenario.Seconds(60 * c.Minutes)
	s := soak.Scenario(c.Peers, limit, c.Seed)
	if c.Attrition {
		s = soak.Attrition(c.Peers, limit, c.Seed)
	}
	s.Work.StateMB = max(0, c.StateMB)
	if c.Stages > 1 {
		soak.AddPipeline(s, c.Stages)
	}
	if c.Renumber {
		soak.AddRenumbering(s)
	}
	if c.NAT {
		soak.AddNAT(s)
	}
	if c.Rough {
		soak.AddRoughLines(s)
	}
	return runLab(ctx, lab.Run{Scenario: s, Out: c.Out, Limit: limit})
}
