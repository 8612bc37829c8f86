package main

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/commonweal/swarmweave/internal/observe/metrics"
	"github.com/commonweal/swarmweave/internal/observe/terminal"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

// watch starts what looks at the peer, through its socket as a trainer would. A peer that runs with neither a
// terminal nor --metrics pays nothing for either.
func (c peerFlags) watch(ctx context.Context, line *terminal.Line) (stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	look := func() (trainer.Status, error) { return machineStatus(ctx, c.Dir) }
	if c.Metrics != "" {
		routes := http.NewServeMux()
		metrics.MountPeer(routes, look)
		server, err := local.Serve(c.Metrics, routes)
		if err != nil {
			cancel()
			return nil, fmt.Errorf("cannot serve the metrics (stop what uses their port, or give --metrics another HOST:PORT): %w", err)
		}
		context.AfterFunc(ctx, func() { server.Close() })
	}
	var following sync.WaitGroup
	if line != nil {
		following.Go(func() {
			line.Follow(ctx, func() (terminal.Machine, error) {
				status, err := look()
				return terminal.Machine{Status: status, Credit: peer.CreditIn(c.Dir)}, err
			})
		})
	}
	return func() { cancel(); following.Wait() }, nil
}
