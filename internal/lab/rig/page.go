package rig

import (
	"context"
	"time"

	"github.com/commonweal/swarmweave/internal/local"
	"github.com/commonweal/swarmweave/internal/watch"
	"github.com/commonweal/swarmweave/internal/watch/page"
)

// CoordinatorSockets lists where the coordinators answer, when they do.
func (r *Rig) CoordinatorSockets() (sockets []string) {
	for host := range r.Scenario.CoordinatorSites {
		sockets = append(sockets, r.coordinatorSocket(host))
	}
	return sockets
}

// SavedPage returns a coordinator's page as one file, once that shows a step's end or has had the time to.
func (r *Rig) SavedPage(ctx context.Context, host int, step uint64) ([]byte, error) {
	const catchUp, timeout = 3 * time.Second, 15 * time.Second
	Poll(ctx, catchUp, func() bool {
		var overview watch.Overview
		if r.get(ctx, host, page.OverviewPath, lookTimeout, &overview) != nil {
			return false
		}
		for _, stage := range overview.Stages {
			if stage.Last == nil || stage.Last.Step < step {
				return false
			}
		}
		return overview.InTouch
	})
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return local.Get(ctx, r.coordinatorSocket(host), page.SavedPath)
}
