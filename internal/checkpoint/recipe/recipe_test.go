package recipe_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/pb"
)

// of is a recipe of 7 values for one stage, with a change.
func of(author string, change func(*pb.Recipe_Stage)) *pb.Recipe {
	stage := &pb.Recipe_Stage{Author: author, Settings: map[string]string{"lr": "0.001"}, Tensors: []*pb.Tensor{
		{Name: "w", Shape: []uint64{2, 3}, Type: "f32"}, {Name: "b", Type: "f32"}, {Name: "base", Shape: []uint64{9}, Type: "f32", Frozen: true},
	}}
	change(stage)
	return &pb.Recipe{Stages: []*pb.Recipe_Stage{stage}}
}

func unchanged(*pb.Recipe_Stage) {}

func TestATrainerIsToldWhatDiffers(t *testing.T) {
	for want, change := range map[string]func(*pb.Recipe_Stage){
		"<nil>": unchanged,
		"eve has another recipe than ada, who came first in stage 0: lr is 0.1 in place of 0.001": func(s *pb.Recipe_Stage) { s.Settings["lr"] = "0.1" },
		"ada has another recipe than an earlier trainer of that name, who came first in stage 0":  func(s *pb.Recipe_Stage) { s.Author, s.Settings = "ada", nil },
		"lr is 9 in place of 0.001. Train": func(s *pb.Recipe_Stage) {
			s.Settings["lr"], s.Settings["new"], s.Implied = "9", "0", []string{"lr", "new"}
		},
		"eps is 1 in place of unset":             func(s *pb.Recipe_Stage) { s.Settings["eps"] = "1" },
		"lr is unset in place of 0.001":          func(s *pb.Recipe_Stage) { s.Settings = nil },
		`"w" [3 2] in place of "w" [2 3]`:        func(s *pb.Recipe_Stage) { s.Tensors[0].Shape = []uint64{3, 2} },
		`"w" is of bf16 in place of f32`:         func(s *pb.Recipe_Stage) { s.Tensors[0].Type = "bf16" },
		`it freezes "b", which the run trains`:   func(s *pb.Recipe_Stage) { s.Tensors[1].Frozen = true },
		`it trains "base", which the run freeze`: func(s *pb.Recipe_Stage) { s.Tensors[2].Frozen = false },
		`it lacks "b" []; it also has "c" []`:    func(s *pb.Recipe_Stage) { s.Tensors[1].Name = "c" },
		`another order, with "b" before "w"`:     func(s *pb.Recipe_Stage) { slices.Reverse(s.Tensors) },
		"has 8 values in place of 7":             func(s *pb.Recipe_Stage) { s.ExtraValues = 1 },
		"it computes the loss in another stage":  func(s *pb.Recipe_Stage) { s.Ring = true },
		"; and 1 more":                           func(s *pb.Recipe_Stage) { s.Tensors, s.Settings = nil, map[string]string{"eps": "1"} },
	} {
		if _, err := recipe.Merge(&pb.Settings{Stages: 1}, of("ada", unchanged), of("eve", change)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestTheFirstRecipeMustFitTheRun(t *testing.T) {
	file := &pb.WeightsFile{Tensors: of("", unchanged).Stages[0].Tensors}
	for want, c := range map[string]struct {
		run    *pb.Settings
		change func(*pb.Recipe_Stage)
	}{
		"<nil>":                              {&pb.Settings{Stages: 1, Values: 8, Weights: file}, unchanged},
		"7 values, but the run averages 6":   {&pb.Settings{Stages: 1, Values: 6}, unchanged},
		"last stage is 1":                    {&pb.Settings{Stages: 2}, func(s *pb.Recipe_Stage) { s.Stage = 2 }},
		"nothing to train":                   {&pb.Settings{Stages: 1}, func(s *pb.Recipe_Stage) { s.Tensors, s.ExtraValues = s.Tensors[2:], 5 }},
		"use more stages":                    {&pb.Settings{Stages: 1}, func(s *pb.Recipe_Stage) { s.Tensors[0].Shape = []uint64{1 << 32, 1 << 32} }},
		`the file has no "c" []`:             {&pb.Settings{Stages: 1, Weights: file}, func(s *pb.Recipe_Stage) { s.Tensors[1].Name, s.Tensors[2].Frozen = "c", false }},
		`the file has no "c" [9]`:            {&pb.Settings{Stages: 1, Weights: file}, func(s *pb.Recipe_Stage) { s.Tensors[2].Name = "c" }},
		`"base" [8] in place of "base" [9].`: {&pb.Settings{Stages: 1, Weights: file}, func(s *pb.Recipe_Stage) { s.Tensors[2].Shape[0] = 8 }},
	} {
		if _, err := recipe.Merge(c.run, nil, of("ada", c.change)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestTheFirstRecipeDoesNotChooseWhatOthersTakeFromTheOrganisersFile(t *testing.T) {
	file := &pb.WeightsFile{OptimizerState: "{}"}
	for _, name := range []string{"x", "y", "base"} {
		file.Tensors = append(file.Tensors, &pb.Tensor{Name: name})
	}
	honest := func(s *pb.Recipe_Stage) { s.Tensors[1].BaseName = "x" }
	for want, changes := range map[string][2]func(*pb.Recipe_Stage){
		"<nil>": {func(s *pb.Recipe_Stage) { s.Tensors[1].TiedNames = []string{"z", "x"} }, honest},
		`"b" starts from the organiser's "x" in place of the organiser's "y"`: {func(s *pb.Recipe_Stage) { s.Tensors[1].BaseName = "y" }, honest},
		`"b" starts from the organiser's "x" in place of new values`:          {unchanged, honest},
		`the organiser's file has no "w"`:                                     {unchanged, func(s *pb.Recipe_Stage) { s.Tensors[2].Buffer = true }},
	} {
		if _, err := recipe.Merge(&pb.Settings{Stages: 1, Weights: file}, of("eve", changes[0]), of("ada", changes[1])); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	file.OptimizerState = ""
	if _, err := recipe.Merge(&pb.Settings{Stages: 1, Weights: file}, of("ben", unchanged), of("ada", honest)); err != nil {
		t.Errorf("in an older release's run: %v", err)
	}
}

func TestTheLongestStageSetsTheVectorsLength(t *testing.T) {
	run, first := &pb.Settings{Stages: 2}, of("ada", unchanged)
	if missing := recipe.Missing(run, first); recipe.Complete(run, first).Values != 0 || !slices.Equal(missing, []uint32{1}) {
		t.Errorf("half a recipe has %d values, and lacks %v", recipe.Complete(run, first).Values, missing)
	}
	whole, err := recipe.Merge(run, first, of("ben", func(s *pb.Recipe_Stage) { s.Stage, s.ExtraValues = 1, 2 }))
	if err != nil || recipe.Complete(run, whole).Values != 9 {
		t.Errorf("the whole recipe has %d values (%v)", recipe.Complete(run, whole).Values, err)
	}
}

func TestFirstWeightsGiveWayOnlyUntilTheyAreFixed(t *testing.T) {
	adas, bens := &pb.Snapshot{Digest: []byte("a")}, &pb.Snapshot{Digest: []byte("b")}
	var first *pb.FirstWeights
	for i, c := range []struct {
		author  string
		request *pb.FirstWeightsRequest
		want    *pb.FirstWeights
	}{
		{"ben", &pb.FirstWeightsRequest{Fix: bens}, nil},
		{"ada", &pb.FirstWeightsRequest{Offer: adas}, &pb.FirstWeights{Snapshot: adas, Author: "ada"}},
		{"ben", &pb.FirstWeightsRequest{Offer: bens}, &pb.FirstWeights{Snapshot: adas, Author: "ada"}},
		{"ben", &pb.FirstWeightsRequest{Offer: bens, Lost: adas}, &pb.FirstWeights{Snapshot: bens, Author: "ben"}},
		{"ada", &pb.FirstWeightsRequest{Fix: adas}, &pb.FirstWeights{Snapshot: bens, Author: "ben"}},
		{"ada", &pb.FirstWeightsRequest{Fix: bens}, &pb.FirstWeights{Snapshot: bens, Author: "ben", Fixed: true}},
		{"ada", &pb.FirstWeightsRequest{Offer: adas, Lost: bens}, &pb.FirstWeights{Snapshot: bens, Author: "ben", Fixed: true}},
	} {
		if first = recipe.FirstWeights(first, c.request, c.author); !proto.Equal(first, c.want) {
			t.Fatalf("after request %d they are %v, want %v", i, first, c.want)
		}
	}
}

func TestAPipelinesRecipeDecidesItsShape(t *testing.T) {
	run, ring := &pb.Settings{Stages: 2, Pipeline: &pb.Pipeline{Microbatches: 4}}, of("ada", func(s *pb.Recipe_Stage) { s.Ring = true })
	whole, err := recipe.Merge(run, ring, of("ben", func(s *pb.Recipe_Stage) { s.Stage, s.ExtraValues = 1, 2 }))
	if got := recipe.Complete(run, whole); err != nil || !slices.Equal(got.StageValues, []uint64{7, 9}) || !got.Pipeline.Ring {
		t.Errorf("got %v (%v)", got, err)
	}
	run.Values = 9 // which no recipe changes
	if _, err := recipe.Merge(run, nil, ring); err == nil {
		t.Error("a ring was accepted, but would never be wired")
	}
}

func TestWithATargetEachTensorBeginsABlock(t *testing.T) {
	stage := &pb.Recipe_Stage{Tensors: []*pb.Tensor{{Shape: []uint64{3}}, {Shape: []uint64{5}, Frozen: true}, {Shape: []uint64{130}}}}
	length := func(targetMs uint32) uint64 {
		return recipe.Complete(&pb.Settings{Stages: 1, TargetMs: targetMs}, &pb.Recipe{Stages: []*pb.Recipe_Stage{stage}}).Values
	}
	if plain, aligned := length(0), length(5000); plain != 133 || aligned != 128+130 {
		t.Errorf("the vector has %d values, and %d with a target", plain, aligned)
	}
	if stage.ExtraValues = 7; length(5000) != 3*128+7 {
		t.Errorf("with extra values it has %d", length(5000))
	}
}

func TestTwoStagesCannotStartFromOneOfTheOrganisersTensors(t *testing.T) {
	file := &pb.WeightsFile{Tensors: of("", unchanged).Stages[0].Tensors}
	run, second := &pb.Settings{Stages: 2, Weights: file, Pipeline: &pb.Pipeline{Microbatches: 1}}, of("ada", func(s *pb.Recipe_Stage) { s.Stage = 1 })
	if _, err := recipe.Merge(run, of("ada", unchanged), second); !strings.Contains(fmt.Sprint(err), `stages 0 and 1 would both start from the organiser's "w"`) {
		t.Errorf("got %v", err)
	}
}

func TestAdaptersSettingsAreComparedUnlessTheRunIsOlderThanThat(t *testing.T) {
	alpha := func(value string) *pb.Recipe {
		return of("ada", func(s *pb.Recipe_Stage) { s.Settings["adapters.alpha"] = value })
	}
	if _, err := recipe.Merge(&pb.Settings{Stages: 1}, alpha("8"), alpha("16")); err == nil {
		t.Error("another scale passes")
	}
	if _, err := recipe.Merge(&pb.Settings{Stages: 1}, of("ada", unchanged), alpha("16")); err != nil {
		t.Error(err)
	}
}
