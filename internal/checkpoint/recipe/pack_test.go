package recipe_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/door"
)

func experts(stage uint32, count int) *pb.Recipe {
	part := &pb.Recipe_Stage{Stage: stage}
	for i := range count {
		name := fmt.Sprintf("base_model.model.layers.%d.mlp.experts.%d.gate_proj.lora_A.default.weight", i/64, i%64)
		part.Tensors = append(part.Tensors, &pb.Tensor{Name: name, Shape: []uint64{8, 2048}, Type: "torch.float32"})
	}
	return &pb.Recipe{Stages: []*pb.Recipe_Stage{part}}
}

func TestARecipeIsTheSameAfterPackingAndStoring(t *testing.T) {
	for _, count := range []int{0, 1, recipe.MostTensors} {
		plain := experts(0, count)
		packed := testkit.Must(recipe.Pack(plain))
		unpacked := testkit.Must(recipe.Unpack(packed, nil, door.Shared()))
		stored := testkit.Must(recipe.Unpack(recipe.Stow(unpacked), nil, recipe.Trusting))
		bare := proto.CloneOf(stored)
		bare.Stages[0].PackedTensors = nil
		if !proto.Equal(bare, plain) || proto.Size(recipe.Stow(unpacked)) > 200_000 {
			t.Errorf("%d tensors have changed, or take %d bytes", count, proto.Size(recipe.Stow(unpacked)))
		}
		if size := testkit.Must(recipe.BytesToUnpack(packed, stored)); size != 0 {
			t.Errorf("the run's own recipe has %d bytes to unpack", size)
		}
	}
}

func TestARecipeThatWasStoredPlainStillTakesItsTrainers(t *testing.T) {
	run, plain := &pb.Settings{Stages: 1}, experts(0, 3)
	kept := testkit.Must(recipe.Unpack(recipe.Stow(plain), nil, recipe.Trusting))
	for count, fits := range map[int]bool{3: true, 4: false} {
		theirs := testkit.Must(recipe.Unpack(testkit.Must(recipe.Pack(experts(0, count))), kept, door.Shared()))
		if _, err := recipe.Merge(run, kept, theirs); (err == nil) != fits {
			t.Errorf("%d tensors: %v", count, err)
		}
	}
}

func TestAFewPackedBytesCannotBecomeTooMany(t *testing.T) {
	small := recipe.PackTensors(experts(0, 1).Stages[0].Tensors)
	long := recipe.PackTensors(slices.Repeat([]*pb.Tensor{{Name: string(make([]byte, 1000))}}, 10_000))
	empty := recipe.PackTensors(slices.Repeat([]*pb.Tensor{{}}, 100_000))
	for name, stages := range map[string][][]byte{
		"noise":             {[]byte("no frame at all")},
		"a second frame":    {slices.Concat(small, long)},
		"bytes in stages":   {long, long},
		"tensors in stages": {empty, empty},
		"dimensions":        {recipe.PackTensors([]*pb.Tensor{{Shape: make([]uint64, 1000)}})},
	} {
		packed := &pb.Recipe{}
		for _, tensors := range stages {
			packed.Stages = append(packed.Stages, &pb.Recipe_Stage{PackedTensors: tensors})
		}
		_, err := recipe.BytesToUnpack(packed, nil)
		if err == nil {
			_, err = recipe.Unpack(packed, nil, door.Shared())
		}
		if err == nil {
			t.Errorf("%s: it was unpacked", name)
		}
	}
}

func TestARunsStagesTogetherAreBounded(t *testing.T) {
	var kept *pb.Recipe
	for stage, fits := range []bool{true, true, false} {
		merged, err := recipe.Merge(&pb.Settings{Stages: 3}, kept, experts(uint32(stage), recipe.MostTensors))
		if kept = merged; (err == nil) != fits {
			t.Fatalf("stage %d: %v", stage, err)
		}
	}
}
