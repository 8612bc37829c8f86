package rig

import (
	"errors"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/forgery"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// mayLie reports whether some fault could have a peer lie as an owner. Only such a peer runs as `lab liar`.
func (r *Rig) mayLie(host int) bool {
	h := r.Cast[host]
	return h.IsPeer() && slices.ContainsFunc(r.Scenario.Faults, func(f scenario.Fault) bool {
		target, _ := r.Scenario.Target(f.Who) // the scenario is valid
		namesPeers := target.Kind == scenario.TargetPeer || target.Kind == scenario.TargetEntry
		return f.With == scenario.Lies && (!namesPeers || target.Name == h.Name || target.Name == h.Entry)
	})
}

// tellLiars has those of the hosts that run here begin or cease, as the faults in force say.
func (r *Rig) tellLiars(hosts []int) (err error) {
	for _, host := range hosts {
		if r.Cast[host].Machine == r.Machine && r.mayLie(host) {
			err = errors.Join(err, forgery.Tell(r.folder(host), r.inForce().Has(host, scenario.Lies)))
		}
	}
	return err
}
