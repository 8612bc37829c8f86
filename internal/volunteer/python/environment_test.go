package python_test

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/volunteer/python"
)

func TestCodeCannotNameAFolderOrAProgramAsItsPython(t *testing.T) {
	for _, name := range []string{"cache", "home", "123456789012", "sh", "../bin/python"} {
		_, err := python.Installer{Progress: io.Discard}.SetUp(t.Context(), filepath.Join(t.TempDir(), "env"), t.TempDir(), bundle.Manifest{Python: name})
		if err == nil || !strings.Contains(err.Error(), "is no version") {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
