package agreement

import (
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func rawFile(header, data string) *io.SectionReader {
	return section(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header+data...))
}

// Such a file in a checkpoint would keep every joiner out.
func TestAFileThatATrainerCouldNotLoadAgreesWithNoSoundOne(t *testing.T) {
	const header = `{"__metadata__":{"optimizer":"{\"0.1.w\": 0.9}"},"a":{"dtype":"U8","shape":[],"data_offsets":[0,1]},"b":{"dtype":"U8","shape":[1],"data_offsets":[1,2]}} `
	testkit.Check(t, Compare(rawFile(header, "xx"), rawFile(header+" ", "xx")))
	for _, c := range [][3]string{
		{"", "", "xxx"},
		{"[1,2]", "[2,3]", "xxx"},
		{"[1,2]", "[0,1]", "xx"},
		{"}} ", "}}x", "xx"},
		{"[]", "null", "xx"},
		{"[0,1]", "[-0,1]", "xx"},
		{"[0,1]", "[null,1]", "xx"},
		{"[0,1]", "[0,1,2]", "xx"},
		{`"shape":[1]`, `"shape":[1],"shape":[1]`, "xx"},
		{`"a":`, `"a":7,"a":`, "xx"},
		{"0.9", "00.9", "xx"},
		{"0.1.w", "0.10.w", "xx"},
		{`"optimizer"`, `"` + NotesKey + `":7,"optimizer"`, "xx"},
		{`"optimizer"`, `"` + NotesKey + `":null,"optimizer"`, "xx"},
		{`"optimizer"`, `"` + NotesKey + "\":\"\xff\",\"optimizer\"", "xx"},
		{`"optimizer"`, `"` + NotesKey + `":"\ud800","optimizer"`, "xx"},
	} {
		if err := Compare(rawFile(header, "xx"), rawFile(strings.Replace(header, c[0], c[1], 1), c[2])); !errors.Is(err, ErrUnlike) {
			t.Errorf("%q gives %v", c, err)
		}
	}
}

// A key may give any bytes as a state.
func TestAHugeHeaderTakesLittleMemory(t *testing.T) {
	own, theirs := sound(4).file(), rawFile(`{"w":{"dtype":"F32","data_offsets":[0,0],"shape":[`+strings.Repeat("0,", 5e6)+`0]}}`, "")
	for name, read := range map[string]func() error{
		"comparing it": func() error { return Compare(own, theirs) },
		"checking it":  func() error { return firstweights.Verify(theirs, theirs.Size(), []*pb.Tensor{{Name: "w"}}) },
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := read()
		if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > uint64(theirs.Size()) {
			t.Errorf("%s takes %d MB, and gives %v", name, (after.TotalAlloc-before.TotalAlloc)/1e6, err)
		}
	}
}
