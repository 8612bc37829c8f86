package recipe

import (
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// FirstWeights returns what a request makes of a stage's first weights. That is kept itself if nothing changes.
//
// The first offer is taken. Until somebody is about to compute on it, it is as good as any other, so it gives way
// if it cannot be had. From then on it is fixed: every later state follows from it.
func FirstWeights(kept *pb.FirstWeights, request *pb.FirstWeightsRequest, author string) *pb.FirstWeights {
	switch {
	case kept.GetFixed():
		return kept
	case checkpoint.Same(request.Fix, kept.GetSnapshot()):
		return &pb.FirstWeights{Snapshot: kept.Snapshot, Author: kept.Author, Fixed: true}
	case request.Offer != nil && (kept == nil || checkpoint.Same(request.Lost, kept.Snapshot)):
		return &pb.FirstWeights{Snapshot: request.Offer, Author: author}
	}
	return kept
}
