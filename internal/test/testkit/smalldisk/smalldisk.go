// Package smalldisk gives a test a real file system that it can fill.
package smalldisk

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// New returns the folder of an empty disk, or skips the test where there can be none. The disk is a tmpfs in a
// child's private mount namespace, so it is gone when the test is, however that ends.
func New(t *testing.T, sizeBytes int) string {
	t.Helper()
	holder := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c",
		fmt.Sprintf("mount -t tmpfs -o size=%d tmpfs /tmp && echo && read -r _", sizeBytes))
	hold, holdErr := holder.StdinPipe()
	mounted, mountedErr := holder.StdoutPipe()
	if err := errors.Join(holdErr, mountedErr, holder.Start()); err != nil {
		t.Skip("a small disk needs Linux and unshare: ", err)
	}
	t.Cleanup(func() {
		hold.Close()
		_ = holder.Wait() // its read fails, as it should
	})
	dir := fmt.Sprintf("/proc/%d/root/tmp", holder.Process.Pid)
	_, err := bufio.NewReader(mounted).ReadByte()
	if err == nil {
		_, err = os.Stat(dir)
	}
	if err != nil {
		t.Skip("a small disk needs root or user namespaces: ", err)
	}
	return dir
}

// Fill takes all the room that is left on a disk from New, until free is called.
func Fill(t *testing.T, dir string) (free func()) {
	t.Helper()
	ballast, err := os.Create(filepath.Join(dir, "ballast"))
	if err != nil {
		t.Fatal(err)
	}
	defer ballast.Close()
	for block := make([]byte, 64<<10); err == nil; {
		_, err = ballast.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	return func() { os.Remove(ballast.Name()) }
}
