package model_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint/model"
	"github.com/commonweal/swarmweave/internal/pb"
)

func of(author, start string, shapes ...[]uint64) *pb.Model {
	m := &pb.Model{Author: author, Start: start}
	for i, shape := range shapes {
		m.Tensors = append(m.Tensors, &pb.Model_Tensor{Name: fmt.Sprint(author, i), Shape: shape})
	}
	return m
}

func TestModelsAreJudgedByShapesAndStart(t *testing.T) {
	matrix, scalar := []uint64{2, 3}, []uint64{}
	ada := of("ada", "seed 1", matrix, scalar)
	run := func(stages uint32, values uint64) *pb.Settings { return &pb.Settings{Stages: stages, Values: values} }
	for _, c := range []struct {
		got  error
		want string
	}{
		{model.Compare(of("ben", "seed 1", matrix, scalar), ada), "<nil>"},
		{model.Compare(of("ben", "", matrix, scalar), ada), "<nil>"},
		{model.Compare(of("eve", "seed 2", matrix, scalar), ada), "eve has another model than ada, who came first in stage 0: it starts from other"},
		{model.Compare(of("eve", "", []uint64{3, 2}, scalar), ada), `"eve0" [3 2] in place of "ada0" [2 3]`},
		{model.Compare(of("eve", "", matrix), ada), `lacks "ada1" []`},
		{model.Compare(of("eve", "", matrix, scalar, matrix), ada), `also has "eve2" [2 3]`},
		{model.Fit(ada, run(1, 7)), "<nil>"},
		{model.Fit(ada, run(2, 8)), "<nil>"},
		{model.Fit(ada, run(1, 8)), "ada has a model of 7 values, but the run averages 8: use the run's model, or create a run with --values 7"},
		{model.Fit(ada, run(2, 6)), "--values 7"},
		{model.Fit(of("eve", ""), run(2, 7)), "of 0 values"},
		{model.Fit(of("eve", "", []uint64{1 << 32, 1 << 32}, matrix), run(1, 6)), "but the run averages 6"},
		{model.Fit(&pb.Model{Stage: 2}, run(2, 7)), "last stage is 1"},
	} {
		if !strings.Contains(fmt.Sprint(c.got), c.want) {
			t.Errorf("got %v, want %s", c.got, c.want)
		}
	}
}
