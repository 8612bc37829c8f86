package local

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestASocketIsFoundWhateverItsFolderCanHold(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("deep/", 40))
	testkit.Check(t, os.MkdirAll(dir, 0o700))
	path := filepath.Join(dir, "a.sock")
	refused := func(string) (net.Listener, error) { return nil, syscall.EOPNOTSUPP }
	for name, inFolder := range map[string]func(string) (net.Listener, error){"deep": bind, "without sockets": refused} {
		testkit.Check(t, os.WriteFile(path, []byte("/left/by/a/dead/process"), 0o600))
		listener := testkit.Must(listen(path, inFolder))
		socket := follow(path)
		conn, err := Dial(t.Context(), path)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		testkit.Check(t, errors.Join(conn.Close(), testkit.Must(listener.Accept()).Close(), listener.Close()))
		for _, file := range []string{path, socket} {
			if _, err := os.Lstat(file); err == nil {
				t.Errorf("%s: %s is left", name, file)
			}
		}
	}
}
