package observe

import "fmt"

const relayAdvice = "Open a port on a peer with a fast link, or run `swarmweave peer --no-trainer` on a server; or raise the coordinators' --relay-mbit."

// relayStrains is for a run in which no pair of peers has a direct connection.
func (r *Record) relayStrains() []string {
	if relay := r.glance.GetRelay(); relay.GetCarriesAll() {
		return []string{fmt.Sprintf("The coordinators' relay is the bottleneck: nothing can dial any peer, so every vector passes through it, at %s Mbit/s for each coordinator at most. %s",
			Figure(float32(relay.Rate)*8/1e6), relayAdvice)}
	}
	return nil
}

// relayNotes is for one in which some have none.
func (r *Record) relayNotes() []string {
	if relay := r.glance.GetRelay(); relay.GetPeers() > 0 && !relay.CarriesAll {
		return []string{fmt.Sprintf("The coordinators relay between some of %s, at %s Mbit/s each at most. If those peers set the pace, raise --relay-mbit.",
			counted(int(relay.Peers), "peer"), Figure(float32(relay.Rate)*8/1e6))}
	}
	return nil
}
