package ledger

import (
	"math/rand/v2"
)

// A clusterID is etcd's name for a run: members exchange no raft message unless they have the same. Its high bits are
// the generation, which rises with each restore from a backup. Its low bits are the founding, which a founder draws
// again whenever it starts alone, so that nobody whom it has forgotten can reach it. A run made for one has no founding.
type clusterID uint64

const (
	firstGeneration = 1
	foundingBits    = 22
	lastGeneration  = 1<<(64-foundingBits) - 1
	lastFounding    = 1<<foundingBits - 1
)

func newClusterID(generation uint64, coordinators uint32) clusterID {
	id := clusterID(generation << foundingBits)
	if coordinators > 1 {
		id++
	}
	return id
}

func (id clusterID) generation() uint64 { return uint64(id >> foundingBits) }
func (id clusterID) madeForOne() bool   { return id&lastFounding == 0 }

// foundAgain draws at random, because an old disk does not know which foundings came after it.
func (id clusterID) foundAgain() clusterID {
	return id&^lastFounding + 1 + rand.N[clusterID](lastFounding)
}
