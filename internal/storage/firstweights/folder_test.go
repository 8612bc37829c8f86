package firstweights_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAFolderGivesItsWholeModelOnceOrSaysWhatToDo(t *testing.T) {
	const (
		first, second = "model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"
		indexName     = "model.safetensors.index.json"
		index         = `={"weight_map": {"a": "` + first + `", "b": "` + second + `"}}`
	)
	// A file has the tensors that are listed, or the text after "=".
	type files map[string]string
	for name, c := range map[string]struct {
		files             files
		give, tensors, or string
	}{
		"shards":                          {files: files{indexName: index, first: "a", second: "b"}, tensors: "a b"},
		"their index":                     {files: files{indexName: index, first: "a", second: "b", "head.safetensors": "c"}, give: indexName, tensors: "a b"},
		"a vendor's copy beside shards":   {files: files{indexName: index, first: "a", second: "b", "consolidated.safetensors": "c"}, tensors: "a b"},
		"and with no index":               {files: files{first: "a", second: "b", "consolidated.safetensors": "c"}, tensors: "a b"},
		"and beside one file":             {files: files{"model.safetensors": "a", "consolidated.safetensors": "c", "model.fp16.safetensors": "a"}, tensors: "a"},
		"a vendor's copy alone":           {files: files{"consolidated.safetensors": "c", "original.pth": "=PK"}, tensors: "c"},
		"an earlier save's shard":         {files: files{indexName: index, first: "a", second: "b", "model-00003-of-00003.safetensors": "b"}, tensors: "a b"},
		"adapters and a head":             {files: files{indexName: index, first: "a", second: "b", "adapter_model.safetensors": "c", "head.safetensors": "d"}, tensors: "a b c d"},
		"a copy from macOS":               {files: files{"model.safetensors": "a", "._model.safetensors": "=\x00\x05"}, tensors: "a"},
		"shards that count from 0":        {files: files{"w-0-of-2.safetensors": "a", "w-1-of-2.safetensors": "b"}, tensors: "a b"},
		"a missing shard":                 {files: files{indexName: index, first: "a"}, or: second},
		"a missing shard and no index":    {files: files{second: "b"}, or: "lacks the shard " + first},
		"one shard":                       {files: files{first: "a", second: "b"}, give: first, or: "give its folder"},
		"a shard of another model":        {files: files{indexName: index, first: "a", second: "c"}, or: `lacks the tensor "b"`},
		"shards and a whole file":         {files: files{indexName: index, first: "a", second: "b", "model.safetensors": "c"}, or: "two models"},
		"an index that is cut short":      {files: files{indexName: index[:20], first: "a", second: "b"}, or: "no index of shards"},
		"an index that leaves its folder": {files: files{indexName: `={"weight_map": {"a": "../a"}}`}, or: "outside its folder"},
		"a pickle":                        {files: files{"pytorch_model.bin": "=PK"}, or: "save_pretrained"},
		"a pickle by its name":            {files: files{"last.ckpt": "=PK"}, give: "last.ckpt", or: "save_model"},
		"pickled adapters":                {files: files{"model.safetensors": "a", "adapter_model.bin": "=PK"}, or: "PEFT"},
		"adapters alone":                  {files: files{"adapter_model.safetensors": "a"}, or: "base model"},
		"a clone without its large files": {files: files{"model.safetensors": "=version https://git-lfs.github.com/spec/v1"}, or: "git lfs pull"},
		"a hub's cache":                   {files: files{"snapshots": "="}, or: "snapshots"},
		"a hub's name":                    {give: "org/model", or: "hf download"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			for file, content := range c.files {
				if text, isText := strings.CutPrefix(content, "="); isText {
					testkit.Check(t, os.WriteFile(filepath.Join(dir, file), []byte(text), 0o600))
				} else {
					write(t, filepath.Join(dir, file), nil, content)
				}
			}
			weights, err := firstweights.Open(filepath.Join(dir, c.give))
			if c.or != "" {
				if !strings.Contains(fmt.Sprint(err), c.or) {
					t.Fatalf("got %v, want %s", err, c.or)
				}
				return
			}
			testkit.Check(t, err)
			defer weights.Close()
			var names []string
			for _, tensor := range testkit.Must(weights.Describe(io.Discard)).Tensors {
				names = append(names, tensor.Name)
			}
			if slices.Sort(names); strings.Join(names, " ") != c.tensors {
				t.Errorf("got %v, want %s", names, c.tensors)
			}
		})
	}
}
