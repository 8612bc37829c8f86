package endtoend_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func TestASaveWithoutASketchIsRefusedInAStageThatHasThem(t *testing.T) {
	s := newSwarm(t, oneGroup)
	ada := s.add(1)[0]
	s.settle()
	sketch, weights := []trainer.SketchPart{{Name: "weights", Values: []float32{1}}}, filepath.Join(s.dir, "weights")
	ada.State, ada.Sketch = &trainer.State{}, sketch
	receipt, _ := s.wantCommit([]*handIn{s.handIn(ada, 1, gradient(), 1)})
	testkit.Check(t, os.WriteFile(weights, []byte("any bytes"), 0o600))

	client, refusal := ada.holding(1, receipt.History), &trainer.Error{}
	if err := client.Save(s.ctx, weights); !errors.As(err, &refusal) || refusal.Code != trainer.CodeBadInput {
		t.Errorf("without a sketch, the save ends with %v", err)
	}
	client.Sketch = sketch
	testkit.Check(t, client.Save(s.ctx, weights))
}
