package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/coordinator/routes"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Package routes decides how peers behind NAT are reached. This file shows it the volunteers.

func (c *Conductor) openDetours(now time.Time) {
	if c.relay.Rate == 0 || (c.crowded && c.estimatedAt.Before(now)) {
		return
	}
	peers := make([]routes.Peer, 0, len(c.volunteers))
	for _, v := range c.volunteers {
		if !v.isPresent(now) {
			continue // nobody plans with it, and its address stands for those who still seek it
		}
		p := routes.Peer{Detour: &v.detour, ID: v.id, Report: v.last, Up: c.estimator.Up(v.id).Likely, Down: c.estimator.Down(v.id).Likely, Willing: v.isWilling()}
		if v.seat != nil {
			isCatchingUp := v.pursuit.Behind && !v.onlyAggregates()
			p.Ready, p.Step, p.Started = !v.quarantined && !isCatchingUp, v.seat.stage.step, v.seat.stage.started()
		}
		peers = append(peers, p)
	}
	c.relay.OpenDetours(peers, len(c.stages))
}

// findWays works out how each volunteer can reach the peers that it seeks. It reads all stages, so none may be at work meanwhile.
func (c *Conductor) findWays(everybody []*volunteer) {
	for _, v := range everybody {
		v.directions = routes.Directions{}
	}
	for _, seeker := range everybody {
		sought := seeker.last.GetSought()
		for _, id := range sought[:min(len(sought), member.MostSought)] {
			var from *pb.Source_Holder
			if seeker.seat != nil {
				from = seeker.way()
			}
			if holder := c.volunteers[id]; holder != nil && holder.last != nil && !holder.revoked {
				seeker.directions.Seek(from, holder.way(), &holder.directions)
			}
		}
	}
}

// way is how a volunteer is asked for a result or a state. One behind NAT is asked through an owner.
func (v *volunteer) way() *pb.Source_Holder {
	way := &pb.Source_Holder{Id: v.id, Address: v.address()}
	if v.seat == nil || way.Address != "" {
		return way
	}
	s := v.seat.stage
	if owner, ok := allreduce.LargestOwner(s.slices, v.seat.group); ok {
		way.Relay = &pb.Source_Holder{Id: s.peers[owner].id, Address: s.peers[owner].address()}
	}
	return way
}

func (c *Conductor) glanceAtRelay(now time.Time) *pb.Glance_Relay {
	relay := &pb.Glance_Relay{Rate: uint64(c.relay.Rate)}
	for _, v := range c.volunteers {
		if v.last.GetRelayedNeighbours() > 0 && v.silence(now) == nil {
			relay.Peers++
			owns := v.detour.Open && v.last.Address == "" && !v.last.DetourIsDirect
			relay.CarriesAll = relay.CarriesAll || owns
		}
	}
	return relay
}
