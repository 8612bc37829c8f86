package endtoend_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func (v *volunteer) files(pattern string) []string {
	return testkit.Must(filepath.Glob(filepath.Join(v.config.Dir, pattern)))
}

// A trainer with a state skips its saves, as it may. The results are then all that there is of the model.
func TestResultsThatNoStateContainsOutliveARestart(t *testing.T) {
	for name, unmarked := range map[string]bool{"as it is": false, "in an older folder": true} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, oneGroup)
			ada := s.add(1, func(c *peer.Config) { c.DiskBytes = 16 * 4 * values })[0] // a quarter of that is 4 results
			s.settle()
			input, p := filepath.Join(s.dir, "input"), past{{}}
			s.wantToCatchUp(ada, p)
			average := func(client trainer.Client) {
				testkit.Check(t, os.WriteFile(input, encode(gradient()), 0o600))
				p = append(p, p[len(p)-1].after(testkit.Must(client.Average(s.ctx, uint64(len(p)), input, 1))))
			}
			for step := range uint64(7) {
				average(ada.holding(step, p[step].history))
			}
			for _, mark := range ada.files("state.*") {
				if unmarked {
					testkit.Check(t, os.Remove(mark))
				}
			}
			s.restart(ada)
			testkit.Must(ada.Result(s.ctx, 7)) // the peer has read its results by now, and each new schedule prunes them
			other := s.add(1)[0]
			s.settle()
			other.stop()
			s.wantToCatchUp(ada, p)
		})
	}
}

func TestFilesThatThePeerDidNotMakeAreLeftAlone(t *testing.T) {
	s := newSwarm(t, oneGroup)
	var planted []string
	for _, name := range []string{
		"peer-0/results/eval.csv", "peer-0/results/step-1-eval.json", "peer-0/results/scratch-notes", "peer-0/state/optimizer.pt",
		"peer-0/results/scratch-1", "peer-0/results/step-100-2024",
		"peer-0/first-weights.safetensors", "archive/checkpoints/epoch-90.safetensors", "archive/steps/log.txt",
	} {
		path := filepath.Join(s.dir, name)
		testkit.Check(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testkit.Check(t, os.WriteFile(path, []byte("months of work"), 0o600))
		planted = append(planted, path)
	}
	archive, all := s.addArchive(), s.add(1)
	s.settle()
	testkit.Check(t, all[0].holding(0, "").Save(s.ctx, planted[0]))
	s.train(past{{}}, 1, all)
	s.awaitArchived(archive, "checkpoints", 1)
	for _, path := range planted {
		if data, _ := os.ReadFile(path); string(data) != "months of work" {
			t.Errorf("%s is gone", path)
		}
	}
}

// Its socket does not show that a folder is in use: not before it is opened, nor on another machine.
func TestASecondPeerStaysOutOfAFolderWhoseSocketDoesNotAnswer(t *testing.T) {
	s := newSwarm(t, oneGroup)
	first := s.add(1)[0]
	s.settle()
	testkit.Check(t, os.Remove(first.Socket))
	ended, cancel := context.WithCancel(s.ctx)
	cancel()
	s.wantAdvice(peer.Run(ended, first.config), "a peer already runs", "--dir")
}

// loneState has the run's only peer save a state, and returns its file.
func (s *swarm) loneState() (ada *volunteer, p past, path string) {
	ada = s.add(1)[0]
	s.settle()
	p = s.train(past{{}}, 1, s.volunteers)
	s.wantToCatchUp(ada, p)
	return ada, p, ada.files("state/*")[0]
}

func TestAStateThatIsDeletedUnderItsPeerIsWrittenAnew(t *testing.T) {
	s := newSwarm(t, oneGroup)
	ada, p, path := s.loneState()
	testkit.Check(t, os.Remove(path))
	if s.wantToCatchUp(ada, p) != 1 {
		t.Error("the state is not given")
	}
	testkit.Check(t, os.Remove(ada.files("state/*")[0]))
	testkit.Eventually(t, "the file back, though nobody asks", func() bool { return len(ada.files("state/*")) == 1 })
}

func TestAStateFileThatIsReplacedUnderItsPeerIsNotLoaded(t *testing.T) {
	for name, change := range map[string]byte{"by a copy": 0, "by other bytes": 1} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, oneGroup)
			ada, p, path := s.loneState()
			other := bytes.Clone(p[1].weights)
			other[0] += change
			testkit.Check(t, os.WriteFile(path+".new", other, 0o600))
			testkit.Check(t, os.Rename(path+".new", path))
			if loads := s.wantToCatchUp(ada, p); change == 0 && loads != 1 {
				t.Error("the state is not given")
			}
		})
	}
}

func TestADamagedStateIsSetAside(t *testing.T) {
	for name, restarts := range map[string]bool{"while the peer runs": false, "at its start": true} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, oneGroup)
			ada, p, path := s.loneState()
			damaged := bytes.Clone(p[1].weights)
			damaged[0]++
			testkit.Check(t, os.WriteFile(path, damaged, 0o600))
			if restarts {
				s.restart(ada)
			}
			s.wantToCatchUp(ada, p)
			if aside := ada.files("set-aside/damaged/*"); len(aside) != 1 || !bytes.Equal(testkit.Must(os.ReadFile(aside[0])), damaged) {
				t.Errorf("it has set aside %v", aside)
			}
		})
	}
}

func TestADownloadThatAKillCutShortIsRemoved(t *testing.T) {
	s := newSwarm(t, oneGroup)
	ada := s.add(1)[0]
	s.settle()
	for _, name := range []string{".swarmweave-first-weights.safetensors.123", ".swarmweave-first-weights.safetensors.swp"} {
		testkit.Check(t, os.WriteFile(filepath.Join(ada.config.Dir, name), nil, 0o600))
	}
	s.restart(ada)
	s.settle()
	if left := ada.files(".swarmweave-*"); len(left) != 1 || filepath.Ext(left[0]) != ".swp" {
		t.Errorf("it has left %v", left)
	}
}

func TestAPersonsOwnListOfCoordinatorsIsLeftAlone(t *testing.T) {
	s := newSwarm(t, oneGroup)
	const notes = "Ask Ada about the second one."
	ada := s.add(1, func(config *peer.Config) {
		testkit.Check(t, os.Mkdir(config.Dir, 0o700))
		testkit.Check(t, os.WriteFile(filepath.Join(config.Dir, "coordinators.txt"), []byte(notes), 0o600))
	})[0]
	read := func(path string) string { return string(testkit.Must(os.ReadFile(path))) }
	testkit.Eventually(t, "the coordinator noted", func() bool {
		return slices.ContainsFunc(ada.files("*coordinators.txt"), func(path string) bool { return read(path) == s.founder.Address })
	})
	if has := read(filepath.Join(ada.config.Dir, "coordinators.txt")); has != notes {
		t.Errorf("it now has %q", has)
	}
}
