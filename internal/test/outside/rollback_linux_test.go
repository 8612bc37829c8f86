package outside_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

func (s *swarm) checkpoints(flags ...string) (all []observe.Checkpoint) {
	s.Helper()
	testkit.Check(s, json.Unmarshal([]byte(s.say(append([]string{"checkpoints", "--dir=run", "--json"}, flags...)...)), &all))
	return all
}

func TestAStoppedRunRollsBackWithOnlyItsArchiveThere(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben, archive := s.enlist("ada", 1), s.enlist("ben", 3), s.startArchive("0")
	s.archiveSteps(2, ada, ben)
	archive.signal(syscall.SIGTERM) // without its goodbye, no step of two would commit
	<-archive.exited
	s.train(2, ada, ben)
	s.finish(ada, ben)
	s.say("stop", "--dir=run")
	killAll(ada.process, ben.process)
	s.startArchive("0")
	s.awaitStatus("gives up steps 3 to 4")
	if held, all := s.checkpoints(), s.checkpoints("--all"); held[len(held)-1].Step != 2 || all[len(all)-1].Step != 4 || all[len(all)-1].Basis != "two_keys" {
		t.Errorf("the checkpoints are %v, and of those %v are held", all, held)
	}
	asker := &siege{swarm: s, pin: testkit.Must(identity.ParseInvite(s.invite)).Pin}
	read := testkit.Must(asker.call(asker.enrol("eve").DialCoordinator()).ReadCheckpoints(s.ctx, &pb.CheckpointsRequest{FromStep: 4})).Checkpoints
	if len(read) != 1 || read[0].Step != 4 || len(read[0].Files) == 0 {
		t.Errorf("a peer reads %v", read)
	}
	s.wantRefusal("nothing was given up", "rollback", "--dir=run", "--yes", "--to=3")
	s.say("rollback", "--dir=run", "--yes", "--to=2")
	s.step++
	s.truth[s.step] = s.truthAt(2)
	s.say("resume", "--dir=run")
	s.wantToGoOn("cy", "di")
}

func TestTheOrganiserAcceptsTheStateOfAMemberThatHasPassedALostResult(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada := s.enlist("ada", 1)
	s.train(4, ada)
	killAll(ada.process)
	lost := testkit.Must(filepath.Glob(filepath.Join(s.dir, "ada", "results", "step-2-*")))
	if len(lost) != 1 {
		t.Fatal("the result of step 2 is in ", lost)
	}
	testkit.Check(t, os.Remove(lost[0]))
	ada.volunteer = s.join("ada", 1)
	testkit.Must(ada.CheckRecipe(s.ctx, learnersRecipe))
	s.follow(ada)
	ben := s.enlist("ben", 3)
	joined := make(chan struct{})
	go func() {
		defer close(joined)
		_ = ben.catchUp(s.ctx, trainer.Client.CatchUp) // it may be told that it is stuck
	}()
	s.awaitStatus("swarmweave rollback --accept")
	if shown := s.say("rollback", "--dir=run", "--accept"); !strings.Contains(shown, "Nothing has changed") || s.checkpoints()[1].Settled {
		t.Fatalf("it says %q, and the checkpoints are %v", shown, s.checkpoints())
	}
	s.say("rollback", "--dir=run", "--accept", "--yes")
	<-joined
	s.train(2, ada, ben)
	s.follow(ada, ben)
	s.wantTrue(ada, ben)
}
