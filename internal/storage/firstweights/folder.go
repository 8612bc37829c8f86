package firstweights

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The names that Hugging Face's libraries give their files.
const (
	extension   = ".safetensors"
	indexSuffix = extension + ".index.json"
	modelFile   = "model" + extension
	modelIndex  = "model" + indexSuffix
	adapterFile = "adapter_model" + extension
)

var (
	shardName = regexp.MustCompile(`^(.*-)(\d+)(-of-(\d{1,6})\.safetensors)$`)
	// A model's folder often has the same weights once more: under a vendor's own names, in another type, or from an earlier save.
	copyName    = regexp.MustCompile(`^consolidated|^model\..+\.safetensors$|^model-\d+-of-`)
	foreignName = regexp.MustCompile(`\.(bin|pt|pth|ckpt|gguf|h5|keras|msgpack|onnx|npz|distcp)$`)
)

const convertModel = `Convert it. A Hugging Face model: AutoModelForCausalLM.from_pretrained(FOLDER).save_pretrained("converted"), ` +
	`with gguf_file=NAME for GGUF. Any other: load it into your model, and call safetensors.torch.save_model(model, "model.safetensors")`

// A model is the files that make one.
type model struct {
	files []string
	// shardOf is what its index says, if it has one: a file's name for each tensor.
	shardOf map[string]string
}

// find tells which files a path means. It refuses a model of which a part is missing, and a choice that is not clear.
func find(path string) (model, error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return model{}, fmt.Errorf("%w. If that is a model's name on a hub, fetch it with `hf download NAME --local-dir FOLDER`", err)
	case err != nil:
		return model{}, err
	case info.IsDir():
		return inFolder(path)
	case strings.HasSuffix(path, ".json"):
		return ofIndex(path)
	}
	if err := checkShards([]string{filepath.Base(path)}); err != nil {
		return model{}, fmt.Errorf("%s is one shard of several: give its folder", path)
	}
	return model{files: []string{path}}, nil
}

// inFolder returns a folder's model, with what lies beside it, such as adapters, a new head or an optimizer's state.
func inFolder(dir string) (model, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return model{}, err
	}
	var names []string
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") { // such as what macOS adds to a copy
			names = append(names, entry.Name())
		}
	}
	m, err := namedModel(dir, names)
	if err != nil {
		return model{}, err
	}
	others := ending(names, extension)
	if len(m.files) > 0 {
		others = slices.DeleteFunc(others, func(name string) bool {
			return copyName.MatchString(name) || slices.Contains(m.files, filepath.Join(dir, name))
		})
	}
	if err := errors.Join(checkShards(others), checkForms(names, len(m.files) > 0)); err != nil {
		return model{}, fmt.Errorf("%s %w", dir, err)
	}
	for _, name := range others {
		m.files = append(m.files, filepath.Join(dir, name))
	}
	slices.Sort(m.files)
	return m, nil
}

// namedModel returns the model that a folder has under the usual name or under an index, if any.
func namedModel(dir string, names []string) (m model, err error) {
	indexes, whole := ending(names, indexSuffix), filepath.Join(dir, modelFile)
	hasWhole := slices.Contains(names, modelFile)
	switch {
	case slices.Contains(indexes, modelIndex):
		m, err = ofIndex(filepath.Join(dir, modelIndex))
		if hasWhole && !slices.Contains(m.files, whole) {
			return m, fmt.Errorf("%s has two models: give its %s or its %s, or move the other away", dir, modelFile, modelIndex)
		}
		return m, err
	case hasWhole:
		return model{files: []string{whole}}, nil
	case len(indexes) > 1:
		return m, fmt.Errorf("%s has several models: give one of %s", dir, strings.Join(indexes, ", "))
	case len(indexes) == 1:
		return ofIndex(filepath.Join(dir, indexes[0]))
	}
	shards := slices.DeleteFunc(ending(names, extension), func(name string) bool { return !strings.HasPrefix(name, "model-") || !shardName.MatchString(name) })
	if err := checkShards(shards); err != nil {
		return m, fmt.Errorf("%s %w", dir, err)
	}
	for _, name := range shards {
		m.files = append(m.files, filepath.Join(dir, name))
	}
	return m, nil
}

func ofIndex(path string) (model, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return model{}, err
	}
	var index struct {
		ShardOf map[string]string `json:"weight_map"`
	}
	if err := json.Unmarshal(text, &index); err != nil {
		return model{}, fmt.Errorf("%s is no index of shards (%w): download the model again", path, err)
	}
	if len(index.ShardOf) == 0 {
		return model{}, fmt.Errorf("%s is no index of shards, as it has no weight_map: give the model's folder", path)
	}
	m := model{shardOf: index.ShardOf}
	for _, name := range slices.Compact(slices.Sorted(maps.Values(index.ShardOf))) {
		shard := filepath.Join(filepath.Dir(path), name)
		if !filepath.IsLocal(name) {
			return model{}, fmt.Errorf("%s names %q, which is outside its folder: download the model again", path, name)
		}
		if _, err := os.Stat(shard); err != nil {
			return model{}, fmt.Errorf("%s names a shard that is missing (%w): finish the download", path, err)
		}
		m.files = append(m.files, shard)
	}
	return m, nil
}

// checkShards goes by the names alone, which say how many there are.
func checkShards(names []string) error {
	for _, name := range names {
		parts := shardName.FindStringSubmatch(name)
		if parts == nil {
			continue
		}
		count, _ := strconv.Atoi(parts[4]) // it is a few digits
		shard := func(number int) string { return fmt.Sprintf("%s%0*d%s", parts[1], len(parts[2]), number, parts[3]) }
		first := 1
		if slices.Contains(names, shard(0)) && !slices.Contains(names, shard(count)) {
			first = 0
		}
		for number := first; number < first+count; number++ {
			if !slices.Contains(names, shard(number)) {
				return fmt.Errorf("lacks the shard %s: finish the download", shard(number))
			}
		}
	}
	return nil
}

// checkForms refuses a folder whose model or adapters would be passed over for their format.
func checkForms(names []string, hasModel bool) error {
	hasModel = hasModel || slices.ContainsFunc(ending(names, extension), func(name string) bool { return name != adapterFile })
	foreign := slices.IndexFunc(names, foreignName.MatchString)
	switch {
	case hasModel && slices.Contains(names, "adapter_model.bin") && !slices.Contains(names, adapterFile):
		return errors.New("has its adapters in adapter_model.bin: load them with PEFT, and write them with save_pretrained")
	case hasModel:
		return nil
	case slices.Contains(names, "snapshots"):
		return errors.New("is a hub's cache: give the model's folder in its snapshots")
	case slices.Contains(names, adapterFile):
		return fmt.Errorf("has only adapters: put %s into the folder of the base model's safetensors files, and give that", adapterFile)
	case foreign >= 0:
		return fmt.Errorf("has %s, but no safetensors file. %s", names[foreign], convertModel)
	}
	return nil
}

func ending(names []string, suffix string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

// remedy says what to do about a file that could not be read as safetensors.
func remedy(file *os.File) string {
	head, _ := io.ReadAll(io.NewSectionReader(file, 0, 64)) // one that cannot be read gets the last advice
	switch {
	case bytes.HasPrefix(head, []byte("version https://git-lfs")):
		return "It is a pointer of Git LFS: run `git lfs pull`"
	case filepath.Ext(file.Name()) != extension:
		return convertModel
	}
	return "If its download was cut short, fetch it again. If it has another format: " + convertModel
}
