package main

import (
	"os"

	"github.com/commonweal/swarmweave/internal/lab/draw"
)

type labDrawCommand struct {
	Seed uint64 `required:"" help:"Fixes the swarm. Seeds 1 to 40 are for the final measurement: tune on others."`
}

func (c labDrawCommand) Run() error {
	text, err := draw.Swarm(c.Seed).Text()
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(text)
	return err
}
