// Package recipe keeps a run to one model: the tensors, what is frozen, the settings by which an average changes
// the weights, and the weights that it all starts from. Vectors of one length show none of that. It is pure.
package recipe

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// Of returns a stage's part of a recipe, or nil.
func Of(recipe *pb.Recipe, stage uint32) *pb.Recipe_Stage {
	for _, part := range recipe.GetStages() {
		if part.Stage == stage {
			return part
		}
	}
	return nil
}

// HasState reports whether a stage's trainers keep weights, and do not only average.
func HasState(stage *pb.Recipe_Stage) bool { return len(stage.GetSettings()) > 0 }

// NamesDigest lets a trainer that could name its tensors in two ways find out which is the run's.
func NamesDigest(stage *pb.Recipe_Stage) string {
	names := slices.Sorted(maps.Keys(byName(stage.GetTensors())))
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(names, "\n"))))
}

// Merge returns the run's recipe, with the stages that it lacked taken from a trainer's.
// If the trainer's differs in any stage, nothing of it is taken, and the error says what differs.
func Merge(run *pb.Settings, kept, theirs *pb.Recipe) (*pb.Recipe, error) {
	merged := &pb.Recipe{Stages: slices.Clone(kept.GetStages())}
	for _, stage := range theirs.Stages {
		var err error
		if first := Of(merged, stage.Stage); first != nil {
			err = compare(stage, first, run.Weights)
		} else {
			err = cmp.Or(fit(stage, run), fitOverlap(stage, merged, run), fitBeside(stage, merged, run))
			merged.Stages = append(merged.Stages, stage)
			err = cmp.Or(err, checkSize(merged, runShares))
		}
		if err != nil {
			return nil, err
		}
	}
	return merged, nil
}

// Missing lists the stages that have no recipe.
func Missing(run *pb.Settings, recipe *pb.Recipe) (stages []uint32) {
	for stage := range run.Stages {
		if Of(recipe, stage) == nil {
			stages = append(stages, stage)
		}
	}
	return stages
}

// Complete returns the settings with all that the recipe decides. It returns the same if the organiser chose the
// length of the vectors, or while a stage has no recipe.
func Complete(run *pb.Settings, recipe *pb.Recipe) *pb.Settings {
	if run.Values > 0 || len(Missing(run, recipe)) > 0 {
		return run
	}
	run = proto.CloneOf(run)
	var lengths []uint64
	for stage := range run.Stages {
		lengths = append(lengths, uint64(count(Of(recipe, stage), alignment(run))))
	}
	// Without microbatches a trainer may hand in before it knows its next stage, so all are padded to one length.
	run.Values = slices.Max(lengths)
	if run.Pipeline.GetMicrobatches() > 0 {
		run.StageValues, run.Pipeline.Ring, run.Pipeline.Overlap = lengths, Of(recipe, 0).Ring, Of(recipe, 0).Overlap
		run.Pipeline.ByPlace = GoesByPlace(recipe)
	}
	return run
}

// UnsentBytes is by how much short vectors are shorter than the gradient, as float32, in the stage where that is most.
func UnsentBytes(recipe *pb.Recipe) (most float64) {
	for _, stage := range recipe.GetStages() {
		var values float64
		for _, tensor := range trained(stage) {
			values += size(tensor) - sent(tensor)
		}
		most = max(most, values*vector.ValueBytes)
	}
	return most
}

// Extras has, by stage, where the extra values are in its vector. A stage without a recipe has none.
func Extras(run *pb.Settings, recipe *pb.Recipe) []quantize.Span {
	extras := make([]quantize.Span, run.Stages)
	for index := range extras {
		if stage := Of(recipe, uint32(index)); stage.GetExtraValues() > 0 {
			end := int(count(stage, alignment(run)))
			extras[index] = quantize.Span{From: end - int(stage.ExtraValues), To: end}
		}
	}
	return extras
}

// IsLater reports whether a run has had one recipe after another. Either may be nil.
func IsLater(recipe, other *pb.Recipe) bool {
	return cmp.Or(cmp.Compare(recipe.GetReplacements(), other.GetReplacements()), len(recipe.GetStages())-len(other.GetStages())) > 0
}

// fit says why a recipe cannot be the first of its stage, or is nil.
func fit(stage *pb.Recipe_Stage, run *pb.Settings) error {
	switch values := count(stage, alignment(run)); {
	case stage.Stage >= run.Stages:
		return fmt.Errorf("%s has a model for stage %d, but the run's last stage is %d", stage.Author, stage.Stage, run.Stages-1)
	case stage.Ring && (stage.Stage > 0 || run.Stages == 1 || run.Pipeline.GetMicrobatches() == 0 || run.Values > 0):
		return fmt.Errorf("%s has both ends of the model in stage %d: they belong in the first of several stages, "+
			"in a run that was created with --microbatches and without --values", stage.Author, stage.Stage)
	case values == float64(stage.ExtraValues):
		return fmt.Errorf("%s has nothing to train in stage %d: give it a tensor that is not frozen", stage.Author, stage.Stage)
	case values > allreduce.MaxValues:
		return fmt.Errorf("%s has a model of %.0f values, and a stage can average %d: use more stages", stage.Author, values, uint64(allreduce.MaxValues))
	case run.Values > 0 && values > float64(run.Values):
		return fmt.Errorf("%s has a model of %.0f values, but the run averages %d: use the run's model, or create a run without --values",
			stage.Author, values, run.Values)
	case run.Weights != nil:
		return fitWeights(stage, run.Weights)
	}
	return nil
}

// fitOverlap refuses a stage whose trainers would compute on other weights than the run's.
func fitOverlap(stage *pb.Recipe_Stage, others *pb.Recipe, run *pb.Settings) error {
	overlaps := run.Pipeline.GetOverlap()
	if len(others.Stages) > 0 {
		overlaps = others.Stages[0].Overlap
	} else if run.Values == 0 && run.Pipeline.GetMicrobatches() > 0 {
		overlaps = overlaps || stage.Overlap
	}
	switch {
	case overlaps && !stage.Overlap:
		return fmt.Errorf("%s trains without overlap, and the run has it: turn it on in the trainer", stage.Author)
	case stage.Overlap && !overlaps:
		return fmt.Errorf("%s trains with overlap, and the run has none: turn it off, or create a run with --microbatches and --overlap", stage.Author)
	}
	return nil
}

// fitWeights says what a recipe needs that the organiser's file does not have, or is nil.
// Where the file has a frozen base, what is trained on top of it may be new, as adapters are.
func fitWeights(stage *pb.Recipe_Stage, file *pb.WeightsFile) error {
	var differences []string
	for _, name := range slices.Sorted(maps.Keys(file.Settings)) {
		if own, has := stage.Settings[name]; has && own != file.Settings[name] {
			differences = append(differences, fmt.Sprintf("%.120s is %.200s in place of %.200s", name, own, file.Settings[name]))
		}
	}
	given := byName(file.Tensors)
	hasBase := hasBase(stage)
	for _, tensor := range stage.Tensors {
		switch other := sourceOf(tensor, given); {
		case other == nil && (tensor.Frozen || !hasBase):
			differences = append(differences, "the file has no "+describe(tensor))
		case other != nil && !slices.Equal(tensor.Shape, other.Shape):
			differences = append(differences, "it has "+describe(tensor)+" in place of "+describe(other))
		}
	}
	for _, name := range firstweights.Unchecked(stage, file) {
		differences = append(differences, fmt.Sprintf("%.120q cannot be checked once it is converted, so the file must have it in the model's type", name))
	}
	if len(differences) > 0 {
		return fmt.Errorf("%s has a model that the organiser's first weights do not fit: %s. Use the run's model, with the same names. "+
			"If transformers wrote the file, the organiser may have to save it with save_original_format=False",
			stage.Author, list(differences))
	}
	return nil
}

// fitBeside refuses a pipeline whose stages each count their layers from 0. All would start as the organiser's first.
func fitBeside(stage *pb.Recipe_Stage, others *pb.Recipe, run *pb.Settings) error {
	if run.Weights == nil || run.Pipeline.GetMicrobatches() == 0 {
		return nil
	}
	given, own := byName(run.Weights.Tensors), map[*pb.Tensor]bool{}
	for _, tensor := range stage.Tensors {
		own[sourceOf(tensor, given)] = !tensor.Buffer
	}
	for _, other := range others.Stages {
		for _, tensor := range other.Tensors {
			if source := sourceOf(tensor, given); source != nil && own[source] {
				return fmt.Errorf("with the models of %s and %s, stages %d and %d would both start from the organiser's %.120q: "+
					"give each tensor its name in the whole model, as swarmweave.torch.Part(model=...) does", other.Author, stage.Author, other.Stage, stage.Stage, source.Name)
			}
		}
	}
	return nil
}

// sourceOf is the tensor of the organiser's file that a recipe's starts from, or nil.
func sourceOf(tensor *pb.Tensor, given map[string]*pb.Tensor) *pb.Tensor {
	source := cmp.Or(given[tensor.Name], given[tensor.BaseName])
	for _, name := range tensor.TiedNames {
		source = cmp.Or(source, given[name])
	}
	return source
}

// hasBase reports whether most of a stage's parameters are frozen. A mask or a fixed table makes no model an adapter.
func hasBase(stage *pb.Recipe_Stage) bool {
	var lead float64
	for _, tensor := range stage.Tensors {
		if !tensor.Frozen {
			lead -= size(tensor)
		} else if !tensor.Buffer {
			lead += size(tensor)
		}
	}
	return lead > 0
}

func size(tensor *pb.Tensor) float64 {
	values := 1.0
	for _, length := range tensor.Shape {
		values = min(values*float64(length), 1<<64)
	}
	return values
}

// sent is how many values a trained tensor has in the vector.
func sent(tensor *pb.Tensor) float64 { return cmp.Or(float64(tensor.SentValues), size(tensor)) }

func alignment(run *pb.Settings) int { return allreduce.LayoutOf(run, vector.ChunkValues).Alignment() }

// count is the length of a stage's vector. It is a float so that no shape can overflow it.
func count(stage *pb.Recipe_Stage, alignment int) (values float64) {
	aligned := func() float64 { return math.Ceil(values/float64(alignment)) * float64(alignment) }
	for _, tensor := range trained(stage) {
		values = aligned() + sent(tensor)
	}
	if stage.ExtraValues > 0 {
		values = aligned() + float64(stage.ExtraValues)
	}
	return values
}

func trained(stage *pb.Recipe_Stage) []*pb.Tensor {
	return slices.DeleteFunc(slices.Clone(stage.Tensors), (*pb.Tensor).GetFrozen)
}
