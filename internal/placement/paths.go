package placement

// A Limit is what the path from one peer to another has been found to carry, in bytes a second.
type Limit struct {
	From, To uint64
	Rate     float64
}

// PathsOf returns a Swarm's Path, or nil if no limit matters. Only the paths in use are ever measured, so a search that went by
// single ones would move peers to others just as thin. A limit therefore counts once two paths between the same sites have
// one, and then for all of them.
func PathsOf(peers []Peer, limits []Limit) func(from, to int) float64 {
	siteOf, sites := map[uint64]int{}, make([]int, len(peers))
	for i, p := range peers {
		siteOf[p.ID], sites[i] = p.Site, p.Site
	}
	seen, rates := map[[2]int]float64{}, map[[2]int]float64{}
	for _, limit := range limits {
		from, knowsFrom := siteOf[limit.From]
		to, knowsTo := siteOf[limit.To]
		if way := [2]int{from, to}; knowsFrom && knowsTo && limit.Rate > 0 {
			if seen[way] > 0 {
				rates[way] = max(seen[way], limit.Rate)
			}
			seen[way] = max(seen[way], limit.Rate)
		}
	}
	if len(rates) == 0 {
		return nil
	}
	return func(from, to int) float64 { return rates[[2]int{sites[from], sites[to]}] }
}
