package coordinator

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAMemoThatCannotBeWrittenIsWarnedOfOnce(t *testing.T) {
	var logged strings.Builder
	dir := filepath.Join(t.TempDir(), "missing")
	m := memo{path: filepath.Join(dir, "memo"), log: slog.New(slog.NewTextHandler(&logged, nil))}
	m.note(&pb.Testimony{Plan: 1})
	m.note(&pb.Testimony{Plan: 2})
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	m.note(&pb.Testimony{Plan: 3})
	if strings.Count(logged.String(), "level=WARN") != 1 {
		t.Errorf("it has logged %q", logged.String())
	}
	if plan := readMemo(m.path).GetPlan().GetPlan(); plan != 3 {
		t.Errorf("once it can be written, it names plan %d", plan)
	}
}
