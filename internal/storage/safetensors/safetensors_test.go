package safetensors_test

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/storage/safetensors"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

const sound = "\x90\x00\x00\x00\x00\x00\x00\x00" + `{"__metadata__":{"format":"pt"},"a":{"dtype":"U8","shape":[3],"data_offsets":[4,7]},` +
	`"b":{"dtype":"F32","shape":[],"data_offsets":[0,4]}}        ` + "bbbbaaa"

func TestAFileReadsAndWritesBack(t *testing.T) {
	file := testkit.Must(safetensors.Read(strings.NewReader(sound), int64(len(sound))))
	if a := file.Tensors[0]; a.Name != "a" || string(testkit.Must(io.ReadAll(a.Data))) != "aaa" {
		t.Errorf("the first tensor is %+v", a)
	}
	want := "\x88" + strings.Replace(sound[1:], "        ", "", 1)
	if written := string(testkit.Must(io.ReadAll(file.Encode()))); written != want {
		t.Errorf("wrote %q, want %q", written, want)
	}
}

// A state comes from a volunteer, so no file may crash its reader, or name bytes that it has not.
func FuzzRead(f *testing.F) {
	f.Add([]byte(sound))
	f.Add([]byte(sound[:len(sound)-1]))
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, _ := safetensors.Read(bytes.NewReader(data), int64(len(data)))
		written := testkit.Must(io.ReadAll(file.Encode()))
		if again, err := safetensors.Read(bytes.NewReader(written), int64(len(written))); err != nil || len(again.Tensors) != len(file.Tensors) {
			t.Errorf("what was written does not read back: %v", err)
		}
	})
}
