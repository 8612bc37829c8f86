package recipe

import (
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Digest names what a recipe says, whoever gave it. It is nil for a run without one.
func Digest(recipe *pb.Recipe) []byte {
	if len(recipe.GetStages()) == 0 {
		return nil
	}
	bare := &pb.Recipe{}
	for _, stage := range recipe.Stages {
		stage = pb.ShallowCopy(stage)
		stage.Author, stage.Backers, stage.PackedTensors = "", nil, nil
		bare.Stages = append(bare.Stages, stage)
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(bare) // the ledger has stored it, so it can be encoded
	sum := sha256.Sum256(encoded)
	return sum[:]
}
