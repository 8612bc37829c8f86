package outside_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func TestALateArchiveLetsANewcomerRecomputeALoneFirstReplica(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, file := s.join("ada", 1), weightsFile(t, values)
	testkit.Check(t, s.begin(ada, file))
	ada.Sketch = []trainer.SketchPart{{Name: "weights", Values: []float32{1}}}
	for range 5 {
		receipt := s.wantCommit(ada)
		ada.State, ada.History = &trainer.State{Step: s.step}, receipt.History
	}
	testkit.Check(t, ada.Save(s.ctx, file))
	s.startArchive("0")
	s.awaitStatus("export would be of step 5.")
	testkit.Check(t, ada.Process.Signal(os.Interrupt))
	ada.awaitLine(t, "msg=left")

	ben := s.join("ben", 2)
	for step := uint64(0); step <= 5; step++ {
		reply := testkit.Must(ben.CatchUp(s.ctx))
		if (reply.State != nil) != (step == 0) || (step == 0 && reply.State.Step != 0) {
			t.Fatalf("for step %d it is given the state %+v", step, reply.State)
		}
		ben.State, ben.History = &trainer.State{Step: step}, reply.History
		if reply.Receipt != nil {
			ben.History = reply.Receipt.History
		}
	}
}

func TestFirstWeightsReachTheArchiveBeforeTheyAreFixed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive, file := s.join("ada", 1), s.startArchive("0"), weightsFile(t, values)
	testkit.Must(ada.CheckRecipe(s.ctx, trainer.Recipe{Tensors: []trainer.Tensor{{Name: "w", Shape: []uint64{values}}}, Settings: map[string]string{"lr": "1"}}))
	s.awaitStatus("has a copy of 0 of")
	s.say("pause", "--dir=run")
	testkit.Check(t, s.begin(ada, file))
	s.handIn(ada)
	killAll(ada.process, archive)
	s.startArchive("0")
	ben := s.join("ben", 2)
	if reply := testkit.Must(ben.CatchUp(s.ctx)); reply.State == nil || reply.State.Path == "" {
		t.Errorf("it is given the state %+v", reply.State)
	}
}

func TestAPeerThatIsStoppedAsTheArchiveStartsHandsItsStateOver(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.join("ada", 1)
	ada.State = &trainer.State{}
	s.wantCommit(ada)
	s.saveState(ada)
	archive := s.startArchive("0")
	archive.awaitLine(t, "msg=started")
	testkit.Check(t, ada.Process.Signal(os.Interrupt))
	ada.awaitLine(t, "msg=left")
	s.say("export", "--dir=archive", "model")
}

func TestARestoreBringsBackFirstWeightsThatOthersHadReplaced(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.say("backup", "--dir=run", "earlier.zip")
	archive, file := s.startArchive("0"), weightsFile(t, values)
	restore := func(backup string) {
		killAll(archive, s.coordinator)
		s.say("restore", "--dir="+backup, "--address="+s.address, backup+".zip")
		s.coordinator, archive = s.start((*exec.Cmd).Start, "coordinator", "--dir="+backup), s.startArchive("0")
	}
	begin := func(v *volunteer) []byte {
		testkit.Check(t, s.begin(v, file))
		archive.awaitLine(t, "archived a state")
		return testkit.Must(os.ReadFile(file))
	}
	ada := s.join("ada", 1)
	first := begin(ada)
	s.wantCommit(ada)
	s.say("backup", "--dir=run", "last.zip")
	killAll(ada.process)

	restore("earlier")
	other := append(first[:len(first)-4:len(first)-4], 0, 0, 0, 1)
	file = filepath.Join(t.TempDir(), "other.safetensors")
	testkit.Check(t, os.WriteFile(file, other, 0o600))
	ben := s.join("ben", 2)
	begin(ben)
	killAll(ben.process)

	restore("last")
	testkit.Eventually(t, "the archive's copy of step 1", func() bool {
		printed, _ := s.command("status", "--dir=last").Output()
		return strings.Contains(string(printed), "The archive is up to date, at step 1")
	})
	reply := testkit.Must(s.join("cai", 3).CatchUp(s.ctx))
	if reply.State == nil || reply.State.Path == "" || string(testkit.Must(os.ReadFile(reply.State.Path))) != string(first) {
		t.Errorf("it is given the state %+v, and not the first weights of that backup", reply.State)
	}
}
