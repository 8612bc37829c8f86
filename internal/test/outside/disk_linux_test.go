package outside_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestInitOverwritesNoWeights(t *testing.T) {
	s := newRun(t, testkit.CoordinatorAddress(t))
	own := filepath.Join(s.dir, "first-weights.safetensors")
	header := `{"__metadata__":{"licence":"mine"},"w":{"dtype":"U8","shape":[1],"data_offsets":[0,1]}}`
	weights := append([]byte{byte(len(header)), 7: 0}, header+"w"...)
	testkit.Check(t, os.WriteFile(own, weights, 0o600))
	s.wantRefusal("move it", "init", "--dir=.", "--address="+s.address, "--weights="+weightsFile(t, 1))
	s.say("init", "--dir=.", "--address="+s.address, "--weights="+own)
	if !bytes.Equal(testkit.Must(os.ReadFile(own)), weights) {
		t.Error("the organiser's own file has changed")
	}
}

func TestARunWhoseDisksAreFullOfWhatIsSetAsideStopsAndSaysSo(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=3s")
	aside := filepath.Join(s.dir, "ada", "set-aside", "state")
	testkit.Check(t, os.MkdirAll(filepath.Dir(aside), 0o700))
	testkit.Check(t, os.WriteFile(aside, make([]byte, 2e6), 0o600))
	const why = "ada has no room: 2.0 MB of set-aside files fill its folder"
	if _, err := s.handIn(s.join("ada", 1, "--disk-mb=2"))(); err == nil || !strings.Contains(err.Error(), why) {
		t.Fatalf("its trainer is told %v", err)
	}
	s.awaitStatus(why)
	testkit.Must(os.Stat(aside))
}

func TestAVolunteerIsToldThatWhatIsSetAsideFillsItsLimit(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t), "--deadline=3s")
	aside := filepath.Join(s.dir, "ada", "set-aside", "damaged", "state")
	testkit.Check(t, os.MkdirAll(filepath.Dir(aside), 0o700))
	testkit.Check(t, os.WriteFile(aside, make([]byte, 2e6), 0o600))
	ada := s.join("ada", 1, "--disk-mb=2")
	handedIn := s.handIn(ada)
	ada.awaitLine(t, "2.0 MB of that is set aside")
	testkit.Check(t, os.Remove(aside))
	_, _ = handedIn() // the step may have been aborted by now
	s.step++
	s.admit(ada)
}
