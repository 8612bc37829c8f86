package outside_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/vector"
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

func TestAnArchiveGivesUpAForgeryOnceTheHonestSaversAreBack(t *testing.T) {
	outlastAPause(t, false)
}

func TestAnArchiveThatIsRestartedGoesOnComparing(t *testing.T) {
	t.Parallel()
	outlastAPause(t, true)
}

func outlastAPause(t *testing.T, restarts bool) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	honest, saved := s.forge()
	for _, v := range honest {
		v.signal(syscall.SIGSTOP)
	}
	archive, isWhole := s.startArchive("0"), fmt.Sprintf("export would be of step %d.", saved)
	s.awaitStatus(isWhole)
	states := 2
	if restarts {
		killAll(archive)
		archive, states = s.startArchive("0"), 1
	}
	for _, v := range honest {
		v.signal(syscall.SIGCONT)
	}
	testkit.Eventually(t, "another state in the archive", func() bool { return strings.Count(archive.logged(), "archived a state") >= states })
	s.awaitStatus(isWhole)
	s.say("export", "--dir=archive", "model")
	s.wantUnforged("the export", filepath.Join(s.dir, "model", "model.safetensors"))
}

// The file is left as it is while the archive awaits its probe. Nobody is there to answer one after the restart.
func TestAnArchiveThatIsKilledBeforeItHasComparedAStateDoesNotCountOnIt(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	honest, saved := s.forge()
	killAll(honest[0].process, honest[1].process)
	archive := s.startArchive("0")
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", saved))
	killAll(archive, s.coordinator)
	s.unseal(saved)
	archive = s.startArchive("0")
	testkit.Eventually(t, "the file set aside", func() bool { return strings.Contains(archive.logged(), "before it had compared") })
	s.wantRefusal("", "export", "--dir=archive", "--trust=archive", "model")
}

// unseal leaves the archive's state of a step as it is before its probe has ended.
func (s *swarm) unseal(saved uint64) {
	name := fmt.Sprintf("stage-0-step-%d-*", saved)
	path := testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "checkpoints", name)))[0]
	whole := testkit.Must(os.ReadFile(path))
	chunk := make([]byte, vector.LayoutOfBytes(int64(len(whole)), vector.ChunkValues, 0).Size(0))
	copy(chunk, whole)
	testkit.Check(s, os.WriteFile(path, binary.LittleEndian.AppendUint32(whole, vector.Checksum(chunk)), 0o600))
}

func TestAnArchiveThatIsKilledBeforeItHasComparedTheLastCopyGivesItToANewcomer(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "a-restarted-archive-sets-the-last-copy-aside", "the last copy is set aside")
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben := s.join("ada", 1), s.join("ben", 2)
	s.admit(ada, ben)
	for _, v := range []*volunteer{ada, ben} {
		v.State, v.Sketch = &trainer.State{Step: s.step}, []trainer.SketchPart{{Name: "weights", Tolerance: 0.01, Values: []float32{1}}}
	}
	s.wantCommit(ada, ben)
	s.saveWeights(ada, 0.999999)
	s.saveWeights(ben, 1.000001)
	saved := s.step
	ada.State, ben.State = &trainer.State{Step: saved}, &trainer.State{Step: saved}
	s.wantCommit(ada, ben)
	archive, isWhole := s.startArchive("0"), fmt.Sprintf("export would be of step %d.", saved)
	s.awaitStatus(isWhole)
	killAll(archive, ada.process, ben.process)
	s.unseal(saved)
	archive = s.startArchive("0")
	joe := s.join("joe", 3) // a conductor that hears from no volunteer takes none for gone
	testkit.Eventually(t, "the file found", func() bool { return strings.Contains(archive.logged(), "before it had compared") })
	if testkit.Must(filepath.Glob(filepath.Join(s.dir, "archive", "set-aside", fmt.Sprintf("stage-0-step-%d-*", saved)))) != nil {
		t.Fatal("the last copy is set aside")
	}
	s.awaitStatus(isWhole)
	if got := testkit.Must(joe.CatchUp(s.ctx)).State; got == nil || got.Step != saved {
		t.Errorf("the newcomer is given %v", got)
	}
	s.say("export", "--dir=archive", "model")
}

// No two replicas round alike. A member names the best of states, and gives it to nobody.
func TestAStateThatIsWithheldKeepsNeitherAJoinerNorTheArchiveOut(t *testing.T) {
	t.Parallel()
	s := newQuietSiege(t)
	ada, ben, eve := s.join("ada", 1), s.join("ben", 2), s.join("eve", 3)
	s.admit(ada, ben, eve)
	for v, weights := range map[*volunteer]float32{ada: 0.9999, ben: 1.0001, eve: 1} {
		v.State, v.Sketch = &trainer.State{Step: s.step}, []trainer.SketchPart{{Name: "weights", Tolerance: 0.01, Values: []float32{weights}}}
	}
	claim, receipt := madeUp(1), s.wantCommit(ada, ben, eve)
	claim.History, claim.Step, claim.Close, claim.Agreed = number(receipt.History), s.step, true, true
	for v, value := range map[*volunteer]float32{ada: 0.999999, ben: 1.000001, eve: 1} {
		s.saveWeights(v, value)
		v.State = &trainer.State{Step: claim.Step}
	}
	s.wantCommit(ada, ben, eve)
	killAll(eve.process)
	seal := s.sealAddress(number(eve.id), eve.address)
	s.play(testkit.Must(identity.Load(filepath.Join(s.dir, "eve"))), func(report *pb.Report, _ *pb.Schedule) {
		report.Address, report.AddressSeal, report.Standing = eve.address, seal, &pb.Standing{Saved: []*pb.Snapshot{claim}}
	}).await(t, "her own state on offer", func(order *pb.Order) bool {
		return len(order.Advice.GetSources()) > 0 && bytes.Equal(order.Advice.Sources[0].Snapshot.Digest, claim.Digest)
	})
	archive, joe := s.startArchive("0"), s.join("joe", 4)
	testkit.Eventually(t, "a state for the joiner", func() bool {
		reply, _ := joe.CatchUp(s.ctx)
		return reply.State != nil && reply.State.Step == claim.Step
	})
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", claim.Step))
	if !strings.Contains(joe.logged()+archive.logged(), "volunteer="+eve.id) {
		t.Error("neither has named her")
	}
}

func TestABackupFailsIfItsWeightsMayBeForged(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	honest, saved := s.forge()
	killAll(honest[0].process, honest[1].process)
	s.startArchive("0")
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", saved))
	s.wantNoBackup("no archive is known to keep sound weights", "backup.zip")
}

// No two volunteers save the same bytes, so only the archive's probe can bear a state out.
func TestTwoUnlikeVolunteersAreEnoughForABackupAndForAnExportWithNoCoordinator(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben := s.join("ada", 1), s.join("ben", 2)
	s.admit(ada, ben)
	for _, v := range []*volunteer{ada, ben} {
		v.State, v.Sketch = &trainer.State{Step: s.step}, []trainer.SketchPart{{Name: "weights", Tolerance: 0.01, Values: []float32{1}}}
	}
	s.wantCommit(ada, ben)
	s.saveWeights(ada, 0.999999)
	s.saveWeights(ben, 1.000001)
	archive := s.startArchive("0")
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	s.say("backup", "--dir=run", "backup.zip")
	killAll(archive, s.coordinator)
	s.say("export", "--dir=archive", "model")
}

// desert leaves an archive with the result of a step whose state nobody has saved, and has newcomers replay it.
// They show the same sketch, and each saves its own weights.
func (s *swarm) desert(weights ...float32) (newcomers []*volunteer, archive *process) {
	ada, ben, archive := s.join("ada", 1), s.join("ben", 2), s.startArchive("0")
	s.admit(ada, ben)
	for _, v := range []*volunteer{ada, ben} {
		v.State, v.Sketch = &trainer.State{Step: s.step}, []trainer.SketchPart{{Name: "weights", Tolerance: 0.01, Values: []float32{1}}}
	}
	s.wantCommit(ada, ben)
	for _, v := range []*volunteer{ada, ben} {
		s.saveWeights(v, 2)
		v.State = &trainer.State{Step: s.step}
	}
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	s.wantCommit(ada, ben)
	s.awaitStatus(fmt.Sprintf("up to date, at step %d.", s.step))
	killAll(ada.process, ben.process)
	for i := range weights {
		newcomers = append(newcomers, s.join(fmt.Sprint("new", i), float32(2+i)))
		s.reach(newcomers[i])
		newcomers[i].Sketch = ada.Sketch
	}
	for i, v := range newcomers {
		s.saveWeights(v, weights[i])
	}
	return newcomers, archive
}

func TestTheLastStepIsExportedThoughTheNewcomersThatReplayItRoundDifferently(t *testing.T) {
	t.Parallel()
	for _, weights := range [][]float32{{0.999999, 1.000001}, {forged, 0.999999, 1.000001}} {
		s := newSwarm(t, testkit.CoordinatorAddress(t))
		s.desert(weights...)
		s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
		s.say("export", "--dir=archive", "model")
		s.wantUnforged("the export", filepath.Join(s.dir, "model", "model.safetensors"))
	}
}

func TestTwoNewcomersStatesThatShareOnlyASketchAreKeptButNotExported(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	newcomers, archive := s.desert(forged, 1)
	testkit.Eventually(t, "both states in the archive", func() bool { return strings.Count(archive.logged(), "kept a state") >= 2 })
	time.Sleep(5 * time.Second) // for a probe
	if logged := archive.logged(); strings.Contains(logged, fmt.Sprintf(`"archived a state" stage=0 step=%d `, s.step)) {
		t.Errorf("the archive logs %s", logged)
	}
	s.say("export", "--dir=archive", "--trust="+newcomers[1].id, "model")
	s.wantUnforged("the export", filepath.Join(s.dir, "model", "model.safetensors"))
}
