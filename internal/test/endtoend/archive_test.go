package endtoend_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

// addArchive starts one, which is not among the volunteers.
func (s *swarm) addArchive() *volunteer {
	archive := &volunteer{config: s.peerConfig("archive")}
	archive.config.Authority = s.token.Authority
	s.start(archive)
	return archive
}

// awaitArchived waits until an archive has sealed the file of a step, in "checkpoints" or in "steps".
func (s *swarm) awaitArchived(archive *volunteer, folder string, step uint64) {
	s.Helper()
	testkit.Eventually(s, fmt.Sprintf("step %d in the archive's %s", step, folder), func() bool {
		for _, path := range testkit.Must(filepath.Glob(filepath.Join(archive.config.Dir, folder, fmt.Sprintf("stage-0-step-%d-*", step)))) {
			if info, err := os.Stat(path); err == nil && strings.Contains(path, fmt.Sprintf("-bytes-%d-", info.Size())) {
				return true
			}
		}
		return false
	})
}

func TestAnArchiveCopiesQuantizedResultsAndServesThemAfterARestart(t *testing.T) {
	s := newSwarm(t, oneGroup, hopelessTarget)
	archive, ada := s.addArchive(), s.add(1)[0]
	s.settle()
	p, weights := past{{}}, filepath.Join(s.dir, "weights")
	for step := uint64(1); step <= 2; step++ {
		h := s.handIn(ada, step, gradient(), 1)
		s.wantCommit([]*handIn{h})
		if p = append(p, p[step-1].after(h.reply)); step == 1 {
			testkit.Check(t, os.WriteFile(weights, p[step].weights, 0o600))
			testkit.Check(t, ada.holding(step, p[step].history).Save(s.ctx, weights))
			s.awaitArchived(archive, "checkpoints", step)
		}
	}
	s.awaitArchived(archive, "steps", 2)
	ada.stop()
	archive.stop()
	s.start(archive)
	s.volunteers = nil
	ben := s.add(1, func(c *peer.Config) { c.Dir += "-new" })[0]
	s.settle()
	s.wantToCatchUp(ben, p)
}

func TestAnArchiveTakesALostRecordFromTheLedger(t *testing.T) {
	s := newSwarm(t, oneGroup)
	archive, all := s.addArchive(), s.add(2)
	s.settle()
	p := past{{}}
	records := func(step uint64) []string {
		return testkit.Must(filepath.Glob(filepath.Join(archive.config.Dir, "checkpoint-records", fmt.Sprintf("step-%d-*", step))))
	}
	for step := uint64(1); step <= 3; step++ { // so that no advice has the first record any more
		p = s.train(p, step, all)
		testkit.Eventually(t, "the checkpoint's record", func() bool { return len(records(step)) > 0 })
	}
	archive.stop()
	testkit.Check(t, os.Remove(records(1)[0]))
	s.start(archive)
	testkit.Eventually(t, "the lost record", func() bool { return len(records(1)) > 0 })
	s.awaitArchived(archive, "checkpoints", 1)
}

func TestAnArchiveCopiesFromAnotherWhenNoVolunteerIsLeft(t *testing.T) {
	s := newSwarm(t, oneGroup)
	first, all := s.addArchive(), s.add(2)
	s.settle()
	s.train(past{{}}, 1, all)
	s.awaitArchived(first, "checkpoints", 1)
	testkit.Eventually(t, "the checkpoint's record", func() bool {
		return len(testkit.Must(filepath.Glob(filepath.Join(first.config.Dir, "checkpoint-records", "step-1-*")))) > 0
	})
	s.stopAll(all)
	second := &volunteer{config: s.peerConfig("archive")}
	second.config.Authority, second.config.Dir = s.token.Authority, first.config.Dir+"-second"
	s.start(second)
	s.awaitArchived(second, "checkpoints", 1)
}

func TestANewArchiveCopiesTheWayToTheLastBackup(t *testing.T) {
	s := newSwarm(t, oneGroup)
	first, all := s.addArchive(), s.add(2)
	s.settle()
	p := s.train(past{{}}, 1, all)
	s.awaitArchived(first, "checkpoints", 1)
	backup := controls.Change{BackedUp: map[uint32][2]uint64{0: {1, 3}}}
	testkit.Check(t, local.PostJSON(s.ctx, filepath.Join(s.founder.Dir, coordinator.SocketName), coordinator.ControlsPath, backup, new(uint64)))
	for _, step := range []uint64{16, 32, 48} {
		p = s.train(p, step, all)
		s.awaitArchived(first, "checkpoints", step)
	}
	second := &volunteer{config: s.peerConfig("archive")}
	second.config.Authority, second.config.Dir = s.token.Authority, first.config.Dir+"-second"
	s.start(second)
	s.awaitArchived(second, "checkpoints", 1)
	s.awaitArchived(second, "steps", 2)
	s.awaitArchived(second, "steps", 3)
}
