// Package model tells whether two trainers train the same thing. Vectors of one length do not show that. It is pure.
package model

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Fit says why a model cannot be one of the run's, or is nil. A pipeline's smaller stages pad their vectors.
func Fit(model *pb.Model, run *pb.Settings) error {
	switch values := count(model); {
	case model.Stage >= run.Stages:
		return fmt.Errorf("%s has a model for stage %d, but the run's last stage is %d", model.Author, model.Stage, run.Stages-1)
	case values == 0 || values > float64(run.Values) || (run.Stages == 1 && values < float64(run.Values)):
		return fmt.Errorf("%s has a model of %.0f values, but the run averages %d: use the run's model, or create a run with --values %.0[2]f",
			model.Author, values, run.Values)
	}
	return nil
}

// count is a float so that no shape can overflow it.
func count(model *pb.Model) (values float64) {
	for _, tensor := range model.Tensors {
		size := 1.0
		for _, length := range tensor.Shape {
			size = min(size*float64(length), 1<<64)
		}
		values += size
	}
	return values
}

// Compare names a difference between a model and the one that came first in its stage, or is nil.
func Compare(model, first *pb.Model) error {
	differs := func(how string, arguments ...any) error {
		return fmt.Errorf("%s has another model than %s, who came first in stage %d: %s",
			model.Author, first.Author, first.Stage, fmt.Sprintf(how, arguments...))
	}
	const remedy = "Use the run's model"
	for i := range max(len(model.Tensors), len(first.Tensors)) {
		switch {
		case i == len(model.Tensors):
			return differs("it lacks %s. %s", describe(first.Tensors[i]), remedy)
		case i == len(first.Tensors):
			return differs("it also has %s. %s", describe(model.Tensors[i]), remedy)
		case !slices.Equal(model.Tensors[i].Shape, first.Tensors[i].Shape):
			return differs("it has %s in place of %s. %s", describe(model.Tensors[i]), describe(first.Tensors[i]), remedy)
		}
	}
	if model.Start != "" && first.Start != "" && model.Start != first.Start {
		return differs("it starts from other weights. Build the model from the same seed, or load the same checkpoint")
	}
	return nil
}

func describe(tensor *pb.Model_Tensor) string {
	return fmt.Sprintf("%.80q %.80s", tensor.Name, fmt.Sprint(tensor.Shape))
}
