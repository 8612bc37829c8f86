package doctor

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/volunteer/gpus"
)

// No GPU is at hand. The models, sizes, versions and complaints are as real machines have printed them in public reports.
// The rows are put together from those, and the free memory is made up.
func TestWhatDriversSay(t *testing.T) {
	const old = `Field "compute_cap" is not a valid field to query.`
	answers := func(model, driver, capability string, mib, freeMiB int) string {
		return fmt.Sprintf(`case "$1" in *index*) echo "0, GPU-a, %d";; *driver*) echo "GPU-a, %s, %d, %s";; *) echo 'GPU-a, %s'; [ '%[5]s' != '%s' ];; esac`,
			mib, driver, freeMiB, model, capability, old)
	}
	t.Setenv("CUDA_VISIBLE_DEVICES", "0")
	for _, c := range [][2]string{
		{answers("NVIDIA GeForce RTX 5070 Ti", "580.95.05", "12.0", 16303, 15000), "ok NVIDIA GeForce RTX 5070 Ti has 17.1 GB|ok NVIDIA's 580.95.05"},
		{answers("NVIDIA GeForce RTX 3080", "610.88", "8.6", 10240, 3000), "warning NVIDIA GeForce RTX 3080|3.1 GB is free|Close the programs"},
		{answers("NVIDIA GeForce RTX 4060 Laptop GPU", "595.84", "8.9", 8188, 8000), "warning|a stage takes 9.0 GB|too little"},
		{answers("NVIDIA TITAN V", "570.86.15", "7.0", 12288, 12000), "capability is 7.0|warning NVIDIA's 570.86.15 is older than 580"},
		{answers("Tesla T4", "470.82.01", old, 15109, 15109), "ok Tesla T4|older than 580"},
		{"echo 'Failed to initialize NVML: Driver/library version mismatch\nNVML library version: 550.54'; exit 18", "warning|mismatch|It has been updated"},
		{"echo 'Failed to initialize NVML: GPU access blocked by the operating system' >&2; exit 255", "warning|access blocked|Under WSL"},
		{"", "warning there is no NVIDIA driver"},
	} {
		dir := t.TempDir()
		if t.Setenv("PATH", dir); c[0] != "" {
			testkit.Check(t, os.WriteFile(filepath.Join(dir, "nvidia-smi"), []byte("#!/bin/sh\n"+c[0]), 0o700))
		}
		cards, err := gpus.Cards(t.Context(), gpus.Find(t.Context()))
		said := fmt.Sprint(judgeGPUs(cards, err, 9e9))
		for words := range strings.SplitSeq(c[1], "|") {
			if !strings.Contains(said, words) {
				t.Errorf("want %q in %s", words, said)
			}
		}
	}
}

// The listener stands for a path that is narrower than it seems: it hangs up on a caller whose segments are too large.
func TestAPathThatDropsLargePacketsIsMeasured(t *testing.T) {
	authority := identity.NewAuthority()
	config := testkit.Must(authority.NewCoordinator()).AcceptAnyone()
	for mtu, want := range map[int]int{1440: 1420, 65_536: 0, 100: 0} {
		t.Run(fmt.Sprint(mtu), func(t *testing.T) {
			t.Parallel()
			listener := testkit.Must(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			defer listener.Close()
			go func() {
				for conn, err := listener.AcceptTCP(); err == nil; conn, err = listener.AcceptTCP() {
					go answerIfSmall(conn, mtu, config)
				}
			}()
			if got := largestPacket(t.Context(), nil, listener.Addr().String(), authority.Pin()); got != want {
				t.Errorf("it finds an MTU of %d, want %d", got, want)
			}
		})
	}
}

func answerIfSmall(conn *net.TCPConn, mtu int, config *tls.Config) {
	defer conn.Close()
	const headerBytes = 52 // with timestamps
	segment := 0
	_ = testkit.Must(conn.SyscallConn()).Control(func(fd uintptr) { segment, _ = syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG) })
	if segment+headerBytes <= mtu {
		_, _ = io.Copy(io.Discard, tls.Server(conn, config))
	}
}
