package computer_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAContainerWithABootIDOfItsOwnIsOfTheSameComputer(t *testing.T) {
	own := computer.This("run")
	if os.Getenv("CONTAINED") != "" {
		fmt.Println(own.Kernel, own.Unmasked)
		return
	}
	if own.Unmasked == 0 || exec.Command("unshare", "--map-root-user", "--mount", "true").Run() != nil {
		t.Skip("it needs Linux 5.13, with user namespaces")
	}
	id := filepath.Join(t.TempDir(), "id")
	testkit.Check(t, os.WriteFile(id, []byte("another"), 0o600))
	const enter = `mount --bind "$0" /proc/sys/kernel/random/boot_id && CONTAINED=1 exec "$@"`
	said := testkit.Must(exec.Command("unshare", "--map-root-user", "--mount", "--ipc", "sh", "-c", enter, id, os.Args[0], "-test.run", t.Name()).Output())
	if marks := strings.Fields(string(said)); marks[0] == fmt.Sprint(own.Kernel) || marks[1] != fmt.Sprint(own.Unmasked) {
		t.Errorf("it says %s, and its host %v", said, own)
	}
}
