package outside_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// saveWeights has a volunteer save a state in which every weight has one value.
func (s *swarm) saveWeights(v *volunteer, value float32) {
	s.Helper()
	state := safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "w", Type: "F32", Shape: []uint64{2, 8}, Data: io.NewSectionReader(bytes.NewReader(filled(value, 16)), 0, 64)},
	}}
	path, client := filepath.Join(s.dir, v.name+"-state"), v.Client
	testkit.Check(s, os.WriteFile(path, testkit.Must(io.ReadAll(state.Encode())), 0o600))
	client.State = &trainer.State{Step: s.step}
	testkit.Check(s, client.Save(s.ctx, path))
}

const forged = 666

// forge has three replicas save one step. No two round alike. The forger shows the true sketch, and its state is the only one
// that is close to the stage's.
func (s *swarm) forge() (honest []*volunteer, saved uint64) {
	ada, ben, eve := s.join("ada", 1), s.join("ben", 2), s.join("eve", 3)
	s.admit(ada, ben, eve)
	for v, weights := range map[*volunteer]float32{ada: 0.9999, ben: 1.0001, eve: 1} {
		v.State, v.Sketch = &trainer.State{Step: s.step}, []trainer.SketchPart{{Name: "weights", Tolerance: 0.01, Values: []float32{weights}}}
	}
	s.wantCommit(ada, ben, eve)
	for v, value := range map[*volunteer]float32{ada: 0.999999, ben: 1.000001, eve: forged} {
		s.saveWeights(v, value)
	}
	saved = s.step
	for _, v := range []*volunteer{ada, ben, eve} {
		v.State = &trainer.State{Step: saved}
	}
	s.wantCommit(ada, ben, eve)
	return []*volunteer{ada, ben}, saved
}

func (s *swarm) wantUnforged(whose, path string) {
	if bytes.Contains(testkit.Must(os.ReadFile(path)), filled(forged, 16)) {
		s.Errorf("%s has the forged weights", whose)
	}
}

func TestOneMembersForgeryReachesNeitherAJoinerNorTheExport(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	_, saved := s.forge()
	s.wantUnforged("the joiner", testkit.Must(s.join("joe", 4).CatchUp(s.ctx)).State.Path)
	s.startArchive("0")
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", saved))
	s.say("export", "--dir=archive", "model")
	s.wantUnforged("the export", filepath.Join(s.dir, "model", "model.safetensors"))
}

func TestAPauseOfTheHonestSaversLetsNoForgeryThrough(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	honest, _ := s.forge()
	joe := s.join("joe", 4)
	for _, v := range honest {
		v.signal(syscall.SIGSTOP)
		defer time.AfterFunc(2*commit.SilentAfter, func() { v.signal(syscall.SIGCONT) }).Stop()
	}
	s.wantUnforged("the joiner", testkit.Must(joe.CatchUp(s.ctx)).State.Path)
}
