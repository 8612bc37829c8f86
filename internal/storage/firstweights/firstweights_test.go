package firstweights_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// write makes a file in which each tensor's bytes are its name.
func write(t *testing.T, path string, metadata map[string]string, names ...string) {
	file := safetensors.File{Metadata: metadata}
	for _, name := range names {
		data := io.NewSectionReader(strings.NewReader(name), 0, int64(len(name)))
		file.Tensors = append(file.Tensors, safetensors.Tensor{Name: name, Type: "U8", Shape: []uint64{uint64(len(name))}, Data: data})
	}
	testkit.Check(t, atomicfile.Write(path, file.Encode()))
}

func TestAStageGetsItsOwnTensorsOfAnExportUnlessTheCopyIsDamaged(t *testing.T) {
	export, dir := t.TempDir(), t.TempDir()
	write(t, filepath.Join(export, "model.safetensors"), nil, "a", "b", "c")
	write(t, filepath.Join(export, "optimizer.safetensors"),
		map[string]string{"stage-0/optimizer": `{"groups": [{"lr": 9}], "state": {"a": {"step": 7}, "b": {"step": 7}}}`},
		"optimizer/a/m", "optimizer/b/m", "optimizer/c/m", "stage-0/settings/lr")
	given := testkit.Must(firstweights.Open(export))
	defer given.Close()
	described := testkit.Must(given.Describe(io.Discard))
	testkit.Check(t, given.Save(dir))

	kept := testkit.Must(firstweights.Load(dir, described, io.Discard))
	defer kept.Close()
	cut := testkit.Must(io.ReadAll(kept.Cut(&pb.Recipe_Stage{Tensors: []*pb.Tensor{{Name: "a"}, {Name: "b", Frozen: true}}}).Encode()))
	file := testkit.Must(safetensors.Read(bytes.NewReader(cut), int64(len(cut))))
	got := fmt.Sprint(len(described.Tensors), file.Metadata)
	for _, tensor := range file.Tensors {
		got += " " + string(testkit.Must(io.ReadAll(tensor.Data)))
	}
	if want := `3 map[optimizer:{"state":{"a":{"step":7}}}] a b optimizer/a/m`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}

	path := filepath.Join(dir, firstweights.FileName)
	data := testkit.Must(os.ReadFile(path))
	data[len(data)-1] ^= 1
	testkit.Check(t, os.WriteFile(path, data, 0o600))
	if _, err := firstweights.Load(dir, described, io.Discard); !strings.Contains(fmt.Sprint(err), "damaged") {
		t.Errorf("a flipped bit gave %v", err)
	}
}

func TestWhatIsNoOneModelIsRefused(t *testing.T) {
	twice := t.TempDir()
	write(t, filepath.Join(twice, "1.safetensors"), nil, "a")
	write(t, filepath.Join(twice, "2.safetensors"), nil, "a")
	for path, want := range map[string]string{twice: `a tensor "a" too`, t.TempDir(): "has no tensors", "firstweights.go": "no safetensors file"} {
		if _, err := firstweights.Open(path); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAWeightThatIsCalledSettingsKeepsItsMoments(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export.safetensors")
	write(t, path, nil, "head.settings", "optimizer/head.settings/m", "stage-0/settings/lr", "settings/lr")
	given := testkit.Must(firstweights.Open(path))
	defer given.Close()
	kept := testkit.Must(io.ReadAll(given.Encode()))
	var names []string
	for _, tensor := range testkit.Must(safetensors.Read(bytes.NewReader(kept), int64(len(kept)))).Tensors {
		names = append(names, tensor.Name)
	}
	if got, want := strings.Join(names, " "), "head.settings optimizer/head.settings/m"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
