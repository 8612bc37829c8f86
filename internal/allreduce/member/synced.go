package member

import "github.com/commonweal/swarmweave/internal/pb"

// Synced lists the results of its own steps, in this life or an earlier one, that are on its disk.
func (m *Member) Synced() (all []*pb.Standing_Result) {
	for _, r := range m.cache.results {
		if r.OnDisk {
			all = append(all, &pb.Standing_Result{Step: r.step, ShortDigest: r.digest.Short()})
		}
	}
	return all
}
