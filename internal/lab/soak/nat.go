package soak

import (
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/lab/wan/shape"
)

// AddNAT leaves no peer that can be dialled.
func AddNAT(s *scenario.Scenario) {
	const fastMbit = 50
	for i := range s.Entries {
		e := &s.Entries[i]
		if e.NAT = shape.Symmetric; e.UpMbit >= fastMbit {
			e.NAT = []shape.NAT{shape.Cone, shape.Double}[i%2]
		}
	}
}
