package outside_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// rewind takes the run back, which is a step of its own.
func (s *swarm) rewind(to uint64) {
	s.Helper()
	s.say("rewind", "--dir=run", fmt.Sprint("--to=", to), "--yes")
	s.step++
	s.truth[s.step] = s.truthAt(to)
	s.coordinator.awaitLine(s.T, fmt.Sprintf("decided stage=0 step=%d ", s.step))
}

func TestARunGoesBackToACheckpointThatOnlyTheArchiveStillHas(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben, archive := s.enlist("ada", 1), s.enlist("ben", 3), s.startArchive("0")
	for range 5 {
		s.archiveSteps(2, ada, ben)
	}
	killAll(archive)
	s.startArchive("0").awaitLine(t, "msg=started")
	s.archiveSteps(1, ada, ben)
	s.wantExport(4, "--step=4")
	s.wantRefusal("step 0 has the first weights", "export", "--dir=archive", "--step=0", "model")
	s.wantRefusal("it has those of steps 2, 4, 6", "export", "--dir=archive", "--step=3", "model")
	if found := testkit.Must(filepath.Glob(filepath.Join(s.dir, "???", "state", "stage-0-step-2-*"))); found != nil {
		t.Fatal("volunteers still have ", found)
	}

	s.rewind(2)
	s.awaitStatus("An export would be of step 2, which is also the state after step 12.")
	s.archiveSteps(2, ada, ben)
	s.wantTrue(ada, ben)
	s.wantExport(s.step)
	if printed := s.wantExport(10, "--step=10"); !strings.Contains(printed, "was given up") || s.archived("set-aside/lost/steps/stage-0-step-11") == nil {
		t.Errorf("what was given up is not set aside, or passes for the run's: %s", printed)
	}
}

func TestARewindRefusesARottenCheckpointAndTakesAStepThatHasNone(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben := s.enlist("ada", 1), s.enlist("ben", 3)
	s.startArchive("0")
	for range 5 {
		s.archiveSteps(2, ada, ben)
	}
	s.archiveSteps(4, ada, ben)
	killAll(ada.process, ben.process)                                                                                 // or they might replay to step 2
	for _, path := range append(s.archived("checkpoints/stage-0-step-[12]"), s.archived("steps/stage-0-step-1")...) { // a slow step 1 has one too
		file := testkit.Must(os.OpenFile(path, os.O_WRONLY, 0))
		testkit.Must(file.WriteAt([]byte("rot"), 20))
		testkit.Check(t, file.Close())
	}
	s.wantRefusal("step 2", "rewind", "--dir=run", "--to=2", "--yes")

	s.rewind(13)
	s.wantNewcomerTrue("cai")
}

func TestARunGoesBackToItsFirstWeights(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.startArchive("0", scriptWith(0)...)
	ada, ben := s.enlist("ada", 1), s.enlist("ben", 3)
	for range 4 {
		s.archiveSteps(2, ada, ben)
	}
	s.rewind(0)
	s.archiveSteps(2, ada, ben)
	s.wantExport(s.step)
}

// scriptVariable makes the test's binary a training script. Its value is added to the weights in each step.
const scriptVariable = "OUTSIDE_TEST_SCRIPT"

// With errorVariable, it saves other weights after step 0 than its sketch shows.
const errorVariable = "OUTSIDE_TEST_ERROR"

func scriptWith(drift float32) []string {
	return []string{"env", fmt.Sprint(scriptVariable, "=", drift), testkit.Must(os.Executable()), "-test.v"}
}

// runScript is the loop of docs/local-api.md, which knows nothing of archives.
func runScript(ctx context.Context) error {
	dir := os.Getenv("SWARMWEAVE_PEER_DIR")
	l := &learner{volunteer: &volunteer{Client: trainer.Client{Socket: filepath.Join(dir, trainer.SocketName)}}}
	l.drift = float32(testkit.Must(strconv.ParseFloat(os.Getenv(scriptVariable), 32)))
	input := filepath.Join(dir, "input")
	_, err := l.CheckRecipe(ctx, learnersRecipe)
	err = errors.Join(err, os.WriteFile(input, filled(1000, values), 0o600), os.WriteFile(filepath.Join(dir, "pid"), fmt.Append(nil, os.Getpid()), 0o600))
	for err == nil {
		if err = l.catchUp(ctx, trainer.Client.CatchUp); err != nil {
			break
		}
		if os.Getenv(errorVariable) != "" {
			l.lie = 666
		}
		if reply, refused := l.Average(ctx, l.State.Step+1, input, 1); refused == nil {
			err = l.heed(ctx, reply)
		}
	}
	return err
}

func TestAComputingArchiveHasTheLastStepOfAForgerThatWasAloneAndIsKilled(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	archive := s.startArchive("0", scriptWith(0)...)
	s.awaitStatus("up to date, at step 0")
	eve := s.enlist("eve", 1)
	eve.lie = 666
	s.train(20, eve)
	pid := testkit.Must(strconv.Atoi(string(testkit.Must(os.ReadFile(filepath.Join(s.dir, "archive", "stage-0", "pid"))))))
	testkit.Check(t, syscall.Kill(pid, syscall.SIGKILL))
	archive.awaitLine(t, "will be started again")
	s.train(3, eve)
	killAll(eve.process)
	s.awaitExportable()
	if printed := s.wantExport(s.step); strings.Contains(printed, "Note") || strings.Contains(printed, "Warning") {
		t.Errorf("it prints %q", printed)
	}
	if ben := s.wantNewcomerTrue("ben"); slices.Max(ben.loaded) == 0 {
		t.Errorf("a newcomer is given the states of steps %v", ben.loaded)
	}
}

// The two lie alike, so only the archive can tell.
func TestAnArchiveThatReturnsObjectsToWhatTwoKeysHaveAgreedOn(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	archive := s.startArchive("0", scriptWith(0)...)
	s.awaitStatus("up to date, at step 0")
	eve, mal := s.enlist("eve", 1), s.enlist("mal", 3)
	s.archiveSteps(2, eve, mal)
	archive.signal(syscall.SIGTERM)
	<-archive.exited
	eve.lie, mal.lie = 666, 666
	s.train(2, eve, mal)
	s.finish(eve, mal)
	s.startArchive("0", scriptWith(0)...)
	s.awaitStatus("rewind")
	s.await(eve.volunteer, "paused", func(status trainer.Status) bool { return status.Paused })
	s.wantRefusal("add --step 2", "export", "--dir=archive", "model")
	s.wantRefusal("own script has computed other weights", "export", "--dir=archive", "model", "--offline")
	s.wantExport(2, "--step=2")
	s.rewind(2)
	s.say("resume", "--dir=run")
	s.train(1, eve, mal) // with the archive there, neither side wins
	s.finish(eve, mal)
	s.coordinator.awaitLine(t, fmt.Sprintf("step=%d difference=", s.step))
	s.await(eve.volunteer, "paused again", func(status trainer.Status) bool { return status.Paused })
	s.wantRefusal("add --step 2", "export", "--dir=archive", "model")
	s.wantExport(2, "--step=2")
	eve.lie, mal.lie = 0, 0
	s.rewind(2)
	s.say("resume", "--dir=run")
	s.archiveSteps(1, eve, mal)
	s.wantExport(s.step)
}

// Its script errs twice alike, in what it saves.
func TestAnArchivesErrorThatNoSketchShowsDoesNotReachTheModel(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.startArchive("0", slices.Insert(scriptWith(0), 1, errorVariable+"=1")...)
	s.awaitStatus("up to date, at step 0")
	ada, ben := s.enlist("ada", 1), s.enlist("ben", 3)
	s.train(3, ada, ben)
	s.finish(ada, ben)
	testkit.Eventually(t, "a verdict", func() bool {
		return s.statusHas("another state of stage 0") || s.statusHas("export would be of step 3")
	})
	s.wantExport(3, "--step=3")
	s.wantRefusal("other weights", "export", "--dir=archive", "model")
}

func TestAnArchiveWhoseScriptHasAnotherRecipeGoesOnStoring(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := &learner{volunteer: s.join("ada", 1)}
	testkit.Must(ada.CheckRecipe(s.ctx, trainer.Recipe{Tensors: learnersRecipe.Tensors, Settings: map[string]string{"lr": "2"}}))
	s.startArchive("0", scriptWith(0)...).awaitLine(t, "will be started again")
	s.archiveSteps(2, ada)
	s.wantExport(2)
}

func TestAnArchivesScriptIsNotShownTheToken(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	token := s.say("invite", "--dir=run", "--coordinator")
	archive := s.start(func(cmd *exec.Cmd) error {
		cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "SWARMWEAVE_JOIN=" + token}
		return cmd.Start()
	}, "archive", "--dir=archive", "--port=0", "env", "-u", "PATH")
	if archive.awaitLine(t, "PYTHONUNBUFFERED=1"); strings.Contains(archive.logged(), token) {
		t.Error("the script has printed it")
	}
	s.wantRefusal("cannot start the trainer", "archive", "--dir=other", token, "no-such-program")
	s.wantRefusal("the token does not begin with", "archive", "--dir=other", "python", "train.py")
}
