// Package firstweights keeps the weights that an organiser starts a run from, as one safetensors file in a
// coordinator's folder, and cuts each stage's tensors out of it.
package firstweights

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
)

// FileName is the file in a coordinator's folder, and a stage's part of it in a peer's.
const FileName = "first-weights.safetensors"

// An export has the optimizer's tensors as optimizer/WEIGHT/KEY, and its other values in JSON under a key of the
// metadata that ends in the same word. Its settings are the old run's, and a new run has those of its own recipe.
const optimizerKey = "optimizer"

var settingsTensor = regexp.MustCompile(`^(stage-\d+/)?settings/`)

// Weights are tensors that are read from open files.
type Weights struct {
	tensors []safetensors.Tensor
	places  map[string]int // in tensors, by name. Weights that were cut have none.
	// state has what the optimizer keeps for a weight besides tensors.
	state map[string]json.RawMessage
	files []*os.File
	// settings name the model that the weights are for, where the files say so.
	settings map[string]string
}

// An optimizerState is the part of the optimizer's metadata that belongs to the weights.
type optimizerState struct {
	State map[string]json.RawMessage `json:"state"`
}

// Open reads a safetensors file, an index of shards, or the model in a folder.
func Open(path string) (*Weights, error) {
	model, err := find(path)
	if err != nil {
		return nil, err
	}
	w := &Weights{state: map[string]json.RawMessage{}, places: map[string]int{}, settings: map[string]string{}}
	if err := w.addAll(model); err != nil {
		w.Close()
		return nil, err
	}
	if len(w.tensors) == 0 {
		w.Close()
		return nil, fmt.Errorf("%s has no tensors: give a safetensors file, or a folder of them", path)
	}
	return w, nil
}

func (w *Weights) addAll(model model) error {
	for _, path := range model.files {
		if err := w.add(path); err != nil {
			return fmt.Errorf("cannot take first weights from %s: %w", path, err)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(model.shardOf)) {
		if !w.has(name) {
			return fmt.Errorf("%s lacks the tensor %q, which its index names: download the model again", model.shardOf[name], name)
		}
	}
	return nil
}

func (w *Weights) add(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	w.files = append(w.files, file)
	sizeBytes, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	contents, err := safetensors.Read(file, sizeBytes)
	if err != nil {
		return fmt.Errorf("it is no safetensors file, as %w. %s", err, remedy(file))
	}
	for _, tensor := range contents.Tensors {
		if w.has(tensor.Name) {
			return fmt.Errorf("another file has a tensor %q too: give a folder with one model in it", tensor.Name)
		}
		if !settingsTensor.MatchString(tensor.Name) {
			w.places[tensor.Name], w.tensors = len(w.tensors), append(w.tensors, tensor)
		}
	}
	for key, text := range contents.Metadata {
		if strings.HasPrefix(key, "fixed.") {
			w.settings[key] = text
		}
		var optimizer optimizerState
		if strings.HasSuffix(key, optimizerKey) && json.Unmarshal([]byte(text), &optimizer) == nil {
			maps.Copy(w.state, optimizer.State)
		}
	}
	return nil
}

func (w *Weights) has(name string) bool {
	_, found := w.places[name]
	return found
}

// Close ends the use of the weights, and of any that were cut from them.
func (w *Weights) Close() {
	for _, file := range w.files {
		file.Close()
	}
}

// Encode returns the weights as one safetensors file.
func (w *Weights) Encode() io.Reader {
	state, _ := json.Marshal(optimizerState{w.state}) // it was read as JSON
	return safetensors.File{Tensors: w.tensors, Metadata: map[string]string{optimizerKey: string(state)}}.Encode()
}

// Describe is what the ledger keeps of the weights. It reads them all, and shows them to progress.
func (w *Weights) Describe(progress io.Writer) (*pb.WeightsFile, error) {
	hash := sha256.New()
	if _, err := io.Copy(io.MultiWriter(hash, progress), w.Encode()); err != nil {
		return nil, fmt.Errorf("cannot read the first weights: %w", err)
	}
	described := &pb.WeightsFile{Sha256: hash.Sum(nil)}
	for _, t := range w.tensors {
		if weightOf(t.Name) == t.Name {
			described.Tensors = append(described.Tensors, &pb.Tensor{Name: t.Name, Shape: t.Shape})
		}
	}
	return described, nil
}

// Save copies the weights into a coordinator's folder.
func (w *Weights) Save(dir string) error {
	return atomicfile.Write(filepath.Join(dir, FileName), w.Encode())
}

// Load opens the weights in a coordinator's folder, once it has checked that they are the ledger's.
func Load(dir string, wanted *pb.WeightsFile, progress io.Writer) (*Weights, error) {
	w, err := Open(filepath.Join(dir, FileName))
	if err != nil {
		return nil, err
	}
	found, err := w.Describe(progress)
	if err == nil && !bytes.Equal(found.Sha256, wanted.GetSha256()) {
		err = errors.New(FileName + " is damaged, or is another run's")
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Cut returns one stage's tensors, with the optimizer's state of those that the stage trains.
// A tensor that the file has only under its name in a base model, or under that of a weight it is tied to, is renamed.
func (w *Weights) Cut(stage *pb.Recipe_Stage) *Weights {
	takers := takersOf(stage, w.has)
	cut := &Weights{state: takers.stateOf(w.state)}
	for _, t := range w.tensors {
		for _, weight := range takers[weightOf(t.Name)] {
			if !weight.Frozen || weightOf(t.Name) == t.Name {
				renamed := t
				renamed.Name = rename(t.Name, weight)
				cut.tensors = append(cut.tensors, renamed)
			}
		}
	}
	return cut
}

// takers are a stage's tensors, by the name under which the file has each.
type takers map[string][]*pb.Tensor

func takersOf(stage *pb.Recipe_Stage, isInFile func(name string) bool) takers {
	found := takers{}
	for _, tensor := range stage.GetTensors() {
		names := namesOf(tensor)
		name := names[max(0, slices.IndexFunc(names, isInFile))]
		found[name] = append(found[name], tensor)
	}
	return found
}

// stateOf gives the trained ones their part of what the file's optimizer keeps besides tensors.
func (t takers) stateOf(inFile map[string]json.RawMessage) map[string]json.RawMessage {
	state := map[string]json.RawMessage{}
	for name, values := range inFile {
		for _, weight := range t[name] {
			if !weight.Frozen {
				state[weight.Name] = values
			}
		}
	}
	return state
}

// rename gives a weight of the file, or a tensor of its optimizer's state, the name that it has in a stage.
func rename(name string, taker *pb.Tensor) string {
	if weightOf(name) == name {
		return taker.Name
	}
	return optimizerKey + "/" + taker.Name + strings.TrimPrefix(name, optimizerKey+"/"+weightOf(name))
}

// namesOf are those under which the file may have a tensor, the best first.
func namesOf(tensor *pb.Tensor) []string {
	return append([]string{tensor.Name, tensor.BaseName}, tensor.TiedNames...)
}

// weightOf names the weight that a tensor is, or is the optimizer's state of.
func weightOf(name string) string {
	if rest, ok := strings.CutPrefix(name, optimizerKey+"/"); ok {
		return rest[:max(0, strings.LastIndex(rest, "/"))]
	}
	return name
}
