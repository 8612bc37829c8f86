package outside_test

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// trainBesideAForger has three replicas train, of which one saves false weights under the true sketch. No two save the same bytes.
func (s *swarm) trainBesideAForger(steps int) (honest []*learner, eve *learner) {
	ada, ben, eve := s.enlist("ada", 2), s.enlist("ben", 2), s.enlist("eve", 2)
	s.train(2, ada, ben, eve)
	eve.lie, ada.rounding = 666, 1
	s.train(steps, ada, ben, eve)
	return []*learner{ada, ben}, eve
}

// wantUnforged checks every checkpoint that the archive has.
func (s *swarm) wantUnforged() {
	s.Helper()
	for _, path := range s.archived("checkpoints/stage-0-step") {
		step := testkit.Must(strconv.ParseUint(strings.Split(filepath.Base(path), "-")[3], 10, 64))
		if s.archived(fmt.Sprint("checkpoint-records/step-", step)) != nil {
			s.wantExport(step, fmt.Sprint("--step=", step))
		}
	}
}

func TestOneMembersForgeryReachesNeitherAJoinerNorTheExport(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	s.startArchive("0")
	honest, eve := s.trainBesideAForger(50)
	s.archiveSteps(0, append(honest, eve)...)
	s.wantTrue(honest...)
	s.wantNewcomerTrue("joe")
	s.wantUnforged()
}

func TestAPauseOfTheHonestSaversLetsNoForgeryThrough(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint(restarts), func(t *testing.T) {
			s := newSwarm(t, testkit.CoordinatorAddress(t))
			archive := s.startArchive("0")
			honest, eve := s.trainBesideAForger(3)
			s.awaitStatus(fmt.Sprintf("up to date, at step %d.", s.step))
			for _, l := range honest {
				l.signal(syscall.SIGSTOP)
			}
			time.Sleep(2 * commit.SilentAfter)
			if s.wantNewcomerTrue("joe"); restarts {
				killAll(archive)
				s.startArchive("0")
			}
			for _, l := range honest {
				l.signal(syscall.SIGCONT)
			}
			s.archiveSteps(0, append(honest, eve)...)
			s.wantUnforged()
		})
	}
}

// A member reports a save of each step, and then neither gives it nor answers.
func TestAStateThatIsWithheldKeepsNeitherAJoinerNorTheArchiveOut(t *testing.T) {
	s := newQuietSiege(t)
	honest, eve := s.trainBesideAForger(2)
	claim := madeUp(1)
	claim.Step, claim.SizeBytes = s.step+1, 4*values
	killAll(eve.process)
	s.train(1, honest...)
	claim.History = number(honest[0].History)
	seal := s.sealAddress(number(eve.id), eve.address)
	s.play(testkit.Must(identity.Load(filepath.Join(s.dir, "eve"))), func(report *pb.Report, _ *pb.Schedule) {
		report.Address, report.AddressSeal = eve.address, seal
		report.Standing = &pb.Standing{Trainer: &pb.Position{Step: claim.Step}, Saves: []*pb.Save{{Snapshot: claim}}, Computes: true}
	}).await(t, "her advice", func(order *pb.Order) bool { return order.Advice != nil })
	s.startArchive("0")
	s.archiveSteps(0, honest...)
	s.wantNewcomerTrue("joe")
	s.wantExport(s.step)
}

// desert leaves an archive with the result of a step whose state nobody has saved, and has newcomers replay it.
func (s *swarm) desert(lies ...float32) (newcomers []*learner) {
	ada, ben := s.enlist("ada", 1), s.enlist("ben", 3)
	s.startArchive("0")
	s.archiveSteps(2, ada, ben)
	s.noteTruth(s.wantCommit(ada.volunteer, ben.volunteer), []*learner{ada, ben})
	s.awaitStatus("up to date, at step 3.")
	killAll(ada.process, ben.process)
	for i, lie := range lies {
		newcomers = append(newcomers, s.enlist(fmt.Sprint("new", i), 2))
		newcomers[i].lie, newcomers[i].rounding = lie, byte(i)
	}
	return newcomers
}

func TestTheLastStepIsExportedThoughTheNewcomersThatReplayItSaveOtherBytes(t *testing.T) {
	t.Parallel()
	for _, lies := range [][]float32{{0, 0}, {666, 0, 0}} {
		t.Run(fmt.Sprint(lies), func(t *testing.T) {
			s := newSwarm(t, testkit.CoordinatorAddress(t))
			s.archiveSteps(0, s.desert(lies...)...)
			s.say("backup", "--dir=run", "backup.zip")
			killAll(s.coordinator)
			s.wantExport(3, "--offline")
		})
	}
}

func TestTwoNewcomersStatesThatShareOnlyASketchAreNamedAndNotExported(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	newcomers := s.desert(666, 0)
	testkit.Eventually(t, "a status that names both", func() bool {
		s.follow(newcomers...)
		return s.statusHas("new0 and new1") || s.statusHas("new1 and new0") || s.statusHas("new0, new1") || s.statusHas("new1, new0")
	})
	s.wantExport(2, "--offline")
}
