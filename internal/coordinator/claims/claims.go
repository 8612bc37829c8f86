// Package claims lets the organiser undo what a key has claimed by coming first: a stage's recipe, or its first weights.
// It is pure.
//
// Each names its backers, the keys that rely on it. No trainer computes on one before its key is among them. So once
// they are all revoked, and while no step has committed, another can take its place and nothing is mixed.
package claims

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// enoughBackers make a claim stand for good, so that the thousands after them need no write.
const enoughBackers = 3

// A Key is the peer that makes a request.
type Key struct {
	ID   uint64
	Name string
}

// Revoked reports whether a key is.
type Revoked func(id uint64) bool

// isOpen reports whether a claim still counts its backers. One from before they were recorded has none, and stands.
func isOpen(backers []uint64) bool { return len(backers) > 0 && len(backers) < enoughBackers }

func lacks(backers []uint64, key Key) bool {
	return isOpen(backers) && !slices.Contains(backers, key.ID)
}

func (revoked Revoked) all(backers []uint64) bool {
	return isOpen(backers) && !slices.ContainsFunc(backers, func(id uint64) bool { return !revoked(id) })
}

// IsAbandoned reports whether only revoked keys back some stage that a trainer gives.
func IsAbandoned(kept, theirs *pb.Recipe, revoked Revoked) bool {
	return slices.ContainsFunc(theirs.Stages, func(s *pb.Recipe_Stage) bool { return revoked.all(recipe.Of(kept, s.Stage).GetBackers()) })
}

// Recipe returns what a trainer's recipe makes of the run's, which is kept itself if nothing changes or it is refused.
// Once a step has committed, revoked must be false for all.
func Recipe(founding *pb.Settings, kept, theirs *pb.Recipe, key Key, revoked Revoked) (*pb.Recipe, error) {
	for _, stage := range theirs.Stages {
		stage.Author, stage.Backers = key.Name, []uint64{key.ID}
	}
	standing := &pb.Recipe{Stages: slices.DeleteFunc(slices.Clone(kept.GetStages()), func(s *pb.Recipe_Stage) bool {
		return recipe.Of(theirs, s.Stage) != nil && revoked.all(s.Backers)
	})}
	merged, err := recipe.Merge(founding, standing, theirs)
	if err != nil {
		return kept, withRemedy(err, founding, standing, theirs)
	}
	merged.Replacements = kept.GetReplacements()
	if len(standing.Stages) < len(kept.GetStages()) {
		merged.Replacements++
	}
	for i, stage := range merged.Stages {
		if recipe.Of(theirs, stage.Stage) != nil && lacks(stage.Backers, key) {
			merged.Stages[i] = pb.ShallowCopy(stage)
			merged.Stages[i].Backers = append(slices.Clone(stage.Backers), key.ID)
		}
	}
	if slices.Equal(merged.Stages, kept.GetStages()) {
		return kept, nil
	}
	return merged, nil
}

// withRemedy names the backers of the first stage in which a recipe differs, if revoking them would help.
func withRemedy(refusal error, founding *pb.Settings, standing, theirs *pb.Recipe) error {
	for _, stage := range theirs.Stages {
		first := recipe.Of(standing, stage.Stage)
		if first == nil {
			continue
		}
		if _, err := recipe.Merge(founding, standing, &pb.Recipe{Stages: []*pb.Recipe_Stage{stage}}); err != nil && isOpen(first.Backers) {
			var ids []string
			for _, id := range first.Backers {
				ids = append(ids, fmt.Sprintf("%016x", id))
			}
			return fmt.Errorf("%w. Until a step has committed, the organiser can also undo that recipe by revoking %s", refusal, strings.Join(ids, " and "))
		}
	}
	return refusal
}

// A Stage is what is known of one, for a request about its first weights.
type Stage struct {
	// Begun means that it has committed a step.
	Begun     bool
	Pipelined bool
	Revoked   Revoked
	// IsLost is asked before first weights are replaced: the word of the peer that offers others is not enough.
	IsLost func(*pb.Snapshot) bool
	// ArchiveComputes means that an archive with the training script is there.
	ArchiveComputes bool
}

// standing is the first weights without what only revoked keys have done to them.
func (s Stage) standing(kept *pb.FirstWeights) *pb.FirstWeights {
	switch {
	case kept != nil && s.Begun && !kept.Fixed: // its last backer resigned as the step committed
		kept = pb.ShallowCopy(kept)
		kept.Fixed = true
		return kept
	case kept == nil || s.Begun || (kept.Fixed && !s.Revoked.all(kept.Backers)):
		return kept
	case s.Revoked(kept.AuthorId):
		return nil
	}
	return &pb.FirstWeights{Snapshot: kept.Snapshot, Author: kept.Author, AuthorId: kept.AuthorId}
}

// AwaitsArchive reports whether a request would fix a volunteer's first weights while the archive is making its own.
func (s Stage) AwaitsArchive(kept *pb.FirstWeights, request *pb.FirstWeightsRequest) bool {
	standing := s.standing(kept)
	isVolunteers := checkpoint.Same(request.Fix, standing.GetSnapshot()) && standing.Author != identity.ArchiveName
	return s.ArchiveComputes && isVolunteers && !standing.Fixed
}

// Heed returns what the request of a seated peer or an archive makes of the first weights. That is kept itself if nothing changes.
func (s Stage) Heed(kept *pb.FirstWeights, request *pb.FirstWeightsRequest, key Key) *pb.FirstWeights {
	standing := s.standing(kept)
	next := recipe.FirstWeights(standing, request, key.Name)
	fixes := checkpoint.Same(request.Fix, standing.GetSnapshot())
	switch {
	case request.Resigns:
		return s.without(kept, key)
	case fixes && (!standing.Fixed || lacks(standing.Backers, key)):
		next = proto.CloneOf(next)
		next.AuthorId, next.Backers = standing.AuthorId, append(next.Backers, key.ID)
	case key.Name == identity.ArchiveName && request.Offer != nil && !standing.GetFixed() && standing.GetAuthor() != key.Name:
		// The organiser's own are better than any volunteer's.
		next = &pb.FirstWeights{Snapshot: request.Offer, Author: key.Name, AuthorId: key.ID}
	case next == standing || (standing != nil && !s.IsLost(standing.Snapshot)):
		return kept
	default:
		next.AuthorId = key.ID
	}
	return next
}

// without takes back a key's backing. In a pipeline, its microbatches live on in the other stages' gradients.
func (s Stage) without(kept *pb.FirstWeights, key Key) *pb.FirstWeights {
	if s.Begun || s.Pipelined || !isOpen(kept.GetBackers()) || lacks(kept.Backers, key) {
		return kept
	}
	next := proto.CloneOf(kept)
	next.Backers = slices.DeleteFunc(next.Backers, func(id uint64) bool { return id == key.ID })
	next.Fixed = len(next.Backers) > 0
	return next
}

// Tell returns the first weights as a peer is to know them. A peer that is told that they are fixed never asks again,
// so it is told that only if revoking others cannot undo it.
func (s Stage) Tell(kept *pb.FirstWeights, key Key) (told *pb.FirstWeights, inUse bool) {
	standing := s.standing(kept)
	if standing == nil {
		return nil, false
	}
	inUse = standing.Fixed && !s.Begun && lacks(standing.Backers, key)
	return &pb.FirstWeights{Snapshot: standing.Snapshot, Author: standing.Author, Fixed: standing.Fixed && !inUse}, inUse
}
