package main

import (
	"os"

	"github.com/commonweal/swarmweave/internal/lab/draw"
)

type labDrawCommand struct {
	Seed uint64 `required:"" help:"Fixes the swarm. Seeds 1 to 40 are for the final measurement: tune on others."`
	// Off by default, as a swarm of one stage tests the averaging alone. Turn it on to test placement. There is no gain to
	// measure (journal/78-placing-by-the-forecast.md).
	Pipeline bool `help:"Draw a swarm with 1 to 16 stages, churn, hangs and pauses."`
}

func (c labDrawCommand) Run() error {
	drawn := draw.Swarm
	if c.Pipeline {
		drawn = draw.Pipeline
	}
	text, err := drawn(c.Seed).Text()
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(text)
	return err
}
