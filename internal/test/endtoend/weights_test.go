package endtoend_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func TestATrainerIsToldThatNoCoordinatorHasTheFirstWeights(t *testing.T) {
	s := newSwarm(t, oneGroup, func(settings *pb.Settings) {
		settings.Weights = &pb.WeightsFile{Tensors: []*pb.Tensor{{Name: "w", Shape: []uint64{values}}}}
	})
	v := s.add(1)[0]
	s.settle()
	_, err := v.CheckRecipe(s.ctx, trainer.Recipe{Tensors: []trainer.Tensor{{Name: "w", Shape: []uint64{values}}}, Settings: map[string]string{"optimizer": "sum"}})
	testkit.Check(t, err)
	_, err = v.CatchUp(s.ctx)
	if refusal, ok := errors.AsType[*trainer.Error](err); !ok || refusal.Code != trainer.CodeUnavailable {
		t.Fatalf("got %v, want the code %s", err, trainer.CodeUnavailable)
	}
	s.wantAdvice(err, "first weights", "ask again")
	if !strings.Contains(string(testkit.Must(os.ReadFile(filepath.Join(s.dir, "log")))), "cannot give a peer the first weights") {
		t.Error("the coordinator's log does not say that the file is missing")
	}
}
