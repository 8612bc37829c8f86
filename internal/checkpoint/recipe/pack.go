package recipe

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The names of many tensors take megabytes, and nearly all of that is repetition. So tensors are sent and stored packed.
// In a coordinator's memory a stage has both forms, and stages that are packed alike share one list.

const (
	// MostTensors bounds what a trainer gives at once, in all its stages.
	MostTensors = 50_000
	// mostBytes is the same for their encoding, before it is packed.
	mostBytes = 16 << 20
	// Few tensors may not have all of that, or their states would have longer headers than peers read from each other.
	leastBytes, bytesPerTensor = 1 << 20, 300
	// A run's stages may come from several trainers, and together have so many times that.
	runShares = 2

	// FewerTensors is the remedy for a recipe that is too large.
	FewerTensors = "join small tensors into larger ones, as fused experts are, or give adapters to fewer layers"
)

// These options are all valid, so neither can fail.
var (
	packer, _   = zstd.NewWriter(nil, zstd.WithSingleSegment(true), zstd.WithZeroFrames(true), zstd.WithEncoderConcurrency(1))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(1))
)

// checkSize refuses a recipe that has more than so many trainers could give.
func checkSize(recipe *pb.Recipe, shares int) error {
	var tensors, size int
	for _, stage := range recipe.Stages {
		tensors, size = tensors+len(stage.Tensors), size+proto.Size(&pb.Recipe_Stage{Tensors: stage.Tensors})
	}
	switch most := min(shares*mostBytes, len(recipe.Stages)*leastBytes+tensors*bytesPerTensor); {
	case tensors > shares*MostTensors:
		return fmt.Errorf("the recipe has %d tensors, and may have %d: %s", tensors, shares*MostTensors, FewerTensors)
	case size > most:
		return fmt.Errorf("the names and shapes of the recipe's tensors take %d bytes, and may take %d: %s", size, most, FewerTensors)
	}
	return nil
}

// Pack returns a trainer's recipe as it is sent, or says that it is too large.
func Pack(recipe *pb.Recipe) (*pb.Recipe, error) {
	if err := checkSize(recipe, 1); err != nil {
		return nil, err
	}
	return withStages(recipe, func(stage *pb.Recipe_Stage) {
		stage.Tensors, stage.PackedTensors = nil, PackTensors(stage.Tensors)
	}), nil
}

// Stow returns a recipe as it is stored: without the lists that it also has packed.
func Stow(recipe *pb.Recipe) *pb.Recipe {
	return withStages(recipe, func(stage *pb.Recipe_Stage) {
		if len(stage.PackedTensors) > 0 {
			stage.Tensors = nil
		}
	})
}

// A Decoder is like proto.Unmarshal.
type Decoder func(encoded []byte, into proto.Message) error

// Trusting decodes what a coordinator has checked before.
var Trusting Decoder = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal

// Unpack returns a recipe with every stage's list. It takes those that it can from a known one.
func Unpack(recipe, known *pb.Recipe, decode Decoder) (unpacked *pb.Recipe, err error) {
	unpacked = withStages(recipe, func(stage *pb.Recipe_Stage) {
		if same := Of(known, stage.Stage); isPackedAlike(stage, same) {
			stage.Tensors = same.Tensors
		} else if len(stage.PackedTensors) > 0 && err == nil {
			stage.Tensors, err = UnpackTensors(stage.PackedTensors, decode)
		}
	})
	return unpacked, err
}

// BytesToUnpack is how much Unpack would decode. It refuses more than a trainer may give.
func BytesToUnpack(recipe, known *pb.Recipe) (size int, _ error) {
	for _, stage := range recipe.Stages {
		if len(stage.PackedTensors) == 0 || isPackedAlike(stage, Of(known, stage.Stage)) {
			continue
		}
		more, err := unpackedBytes(stage.PackedTensors)
		size += more
		if err != nil || size > mostBytes {
			return 0, errBadlyPacked
		}
	}
	return size, nil
}

// PackTensors packs a list. Its texts must be UTF-8, as all are that have been decoded.
func PackTensors(tensors []*pb.Tensor) []byte {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(&pb.TensorList{Tensors: tensors})
	return packer.EncodeAll(encoded, nil)
}

// UnpackTensors undoes PackTensors.
func UnpackTensors(packed []byte, decode Decoder) ([]*pb.Tensor, error) {
	size, err := unpackedBytes(packed)
	if err != nil {
		return nil, err
	}
	encoded, err := unpacker.DecodeAll(packed, make([]byte, 0, size))
	if err != nil {
		return nil, errBadlyPacked
	}
	var list pb.TensorList
	err = decode(encoded, &list)
	return list.Tensors, err
}

var errBadlyPacked = errors.New("the recipe's tensors are not packed as a peer packs them")

// unpackedBytes is what a packed list says of itself, and is held to.
func unpackedBytes(packed []byte) (int, error) {
	var header zstd.Header
	if header.Decode(packed) != nil || !header.HasFCS || header.FrameContentSize > runShares*mostBytes {
		return 0, errBadlyPacked
	}
	return int(header.FrameContentSize), nil
}

func isPackedAlike(a, b *pb.Recipe_Stage) bool {
	return len(a.PackedTensors) > 0 && bytes.Equal(a.PackedTensors, b.GetPackedTensors())
}

// withStages returns a copy in which each stage is changed, or nil for nil.
func withStages(recipe *pb.Recipe, change func(*pb.Recipe_Stage)) *pb.Recipe {
	if recipe == nil {
		return nil
	}
	changed := &pb.Recipe{Replacements: recipe.Replacements}
	for _, stage := range recipe.Stages {
		stage = pb.ShallowCopy(stage)
		change(stage)
		changed.Stages = append(changed.Stages, stage)
	}
	return changed
}
