package movable

import (
	"io"
	"os"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAnOpenFileCanBeRenamedAndRemoved(t *testing.T) {
	writer := testkit.Must(CreateTemp(t.TempDir(), "result-"))
	defer writer.Close()
	reader := testkit.Must(Open(writer.Name()))
	defer reader.Close()
	testkit.Check(t, os.Rename(writer.Name(), writer.Name()+".moved"))
	testkit.Must(writer.WriteString("average"))
	testkit.Check(t, os.Remove(writer.Name()+".moved"))
	if got := testkit.Must(io.ReadAll(reader)); string(got) != "average" {
		t.Errorf("the reader gets %q", got)
	}
}
