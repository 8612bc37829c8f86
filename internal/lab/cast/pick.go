package cast

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A Sighting is what the lab last saw of a host.
type Sighting struct {
	Running bool
	// Of a peer:
	Stage int
	Share float64
	// Finished counts its microbatches in the last step.
	Finished int
	// Of a coordinator:
	Leading   bool
	Connected int
}

// Pick resolves a target among the running hosts. It may find nobody.
func (c Cast) Pick(target scenario.Target, seen []Sighting, random *rand.Rand) []int {
	var hosts []int
	for i, host := range c {
		if seen[i].Running && fits(target, i, host, seen[i]) {
			hosts = append(hosts, i)
		}
	}
	if len(hosts) == 0 {
		return nil
	}
	switch target.Kind {
	case scenario.TargetAny, scenario.TargetWorker:
		return draw(hosts, 1, random)
	case scenario.TargetBusiest:
		return []int{slices.MaxFunc(hosts, func(a, b int) int { return seen[a].Finished - seen[b].Finished })}
	case scenario.TargetPercent:
		return draw(hosts, max(1, int(math.Round(float64(len(hosts))*target.Percent/100))), random)
	case scenario.TargetLargestOwner:
		return []int{slices.MaxFunc(hosts, func(a, b int) int { return cmp.Compare(seen[a].Share, seen[b].Share) })}
	case scenario.TargetLeader: // a deposed leader may not know yet
		return []int{slices.MaxFunc(hosts, func(a, b int) int { return seen[a].Connected - seen[b].Connected })}
	default:
		return hosts
	}
}

func fits(target scenario.Target, index int, host Host, seen Sighting) bool {
	switch target.Kind {
	case scenario.TargetPeer:
		return host.Name == target.Name
	case scenario.TargetEntry:
		return host.Entry == target.Name
	case scenario.TargetSite:
		return host.Site == target.Name
	case scenario.TargetStage:
		return host.IsPeer() && seen.Stage == target.Index
	case scenario.TargetAny:
		return host.IsPeer() && (target.Name == "" || host.Entry == target.Name)
	case scenario.TargetWorker, scenario.TargetBusiest:
		return seen.Finished > 0
	case scenario.TargetCoordinator:
		return index == target.Index
	case scenario.TargetLeader:
		return seen.Leading
	case scenario.TargetAllCoordinators:
		return host.Role == Coordinator
	case scenario.TargetArchive:
		return host.Role == Archive
	default:
		return host.IsPeer()
	}
}

func draw(hosts []int, count int, random *rand.Rand) []int {
	random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return slices.Sorted(slices.Values(hosts[:count]))
}
