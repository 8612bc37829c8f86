package outside_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func (s *swarm) startArchive(port string) *process {
	return s.start((*exec.Cmd).Start, "archive", "--dir=archive", "--port="+port, s.say("invite", "--dir=run", "--coordinator"))
}

// saveState has the volunteers save the same state after the last step.
func (s *swarm) saveState(all ...*volunteer) {
	s.Helper()
	state := safetensors.File{Tensors: []safetensors.Tensor{
		{Name: "w", Type: "U8", Shape: []uint64{1}, Data: io.NewSectionReader(strings.NewReader("w"), 0, 1)},
	}}
	path := filepath.Join(s.dir, "state")
	testkit.Check(s, os.WriteFile(path, testkit.Must(io.ReadAll(state.Encode())), 0o600))
	for _, v := range all {
		testkit.Check(s, trainer.Client{Socket: v.Socket, State: &trainer.State{Step: s.step}}.Save(s.ctx, path))
	}
}

func (s *swarm) awaitStatus(words string) {
	s.Helper()
	testkit.Eventually(s, "a status with "+words, func() bool {
		printed, _ := s.command("status", "--dir=run").Output()
		return strings.Contains(string(printed), words)
	})
}

func TestAnArchiveCopiesAStageThatIsWhollyBehindNAT(t *testing.T) {
	if !isolated(t) {
		return
	}
	router, s := newRouter(t, "neither", 7300, 7500, 7600), newSwarm(t, serverIP+":7300")
	s.startArchive("7600")
	// It owns the vector, but has no state, and so the archive is not sent to it.
	server := s.startPeer((*exec.Cmd).Start, "server", 1, "--port=7500")
	s.await(server, "reachable", isReachable)
	home := s.startPeer(router.startAtHome, "home", 2, "--no-ask-router")
	s.await(home, "placed", func(status trainer.Status) bool { return status.Joined })
	s.admit(server, home)
	s.saveState(home)
	s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	home.State = &trainer.State{Step: s.step}
	s.wantCommit(server, home)
	s.awaitStatus(fmt.Sprintf("up to date, at step %d.", s.step))
}

func TestAnExportWarnsOfAStepThatARestoreHasLost(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.join("ada", 1), s.startArchive("0")
	s.say("backup", "--dir=run", "backup.zip")
	s.wantCommit(ada)
	s.saveState(ada)
	s.awaitStatus("export would be of step 1.")
	if printed := s.say("export", "--dir=archive", "before"); strings.Contains(printed, "Warning") {
		t.Errorf("before the restore it prints %q", printed)
	}
	for _, p := range []*process{ada.process, archive, s.coordinator} {
		p.signal(syscall.SIGKILL)
		<-p.exited
	}
	s.say("restore", "--dir=restored", "--address="+s.address, "backup.zip")
	s.start((*exec.Cmd).Start, "coordinator", "--dir=restored")
	s.step = 0
	s.wantCommit(s.join("ben", 2))
	if printed := s.say("export", "--dir=archive", "after"); !strings.Contains(printed, "not the run's step 1") {
		t.Errorf("it prints %q", printed)
	}
}

func TestARunGoesOnFromTheArchiveAfterItsLastBackupIsRestored(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, archive := s.join("ada", 1), s.startArchive("0")
	for range 6 { // enough for the archive to let its first states go
		s.wantCommit(ada)
		if s.step == 2 { // of which there is no state
			s.awaitStatus("up to date, at step 2.")
			s.say("backup", "--dir=run", "backup.zip")
			continue
		}
		s.saveState(ada)
		s.awaitStatus(fmt.Sprintf("export would be of step %d.", s.step))
	}
	for _, p := range []*process{ada.process, archive, s.coordinator} {
		p.signal(syscall.SIGKILL)
		<-p.exited
	}
	s.say("restore", "--dir=restored", "--address="+s.address, "backup.zip")
	s.start((*exec.Cmd).Start, "coordinator", "--dir=restored")
	s.startArchive("0").awaitLine(t, "set a state aside")
	ben := s.join("ben", 2)
	testkit.Eventually(t, "a newcomer at the backup's step", func() bool {
		reply, _ := ben.CatchUp(s.ctx) // it may ask before the archive is back
		if reply.State != nil {
			ben.State, ben.History = &trainer.State{Step: reply.State.Step}, reply.History
		} else if reply.Receipt != nil {
			ben.State, ben.History = &trainer.State{Step: reply.Receipt.Step}, reply.Receipt.History
		}
		return reply.Current && ben.State.Step == 2
	})
}
