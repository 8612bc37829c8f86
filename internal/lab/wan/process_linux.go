package wan

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/lab/wan/relay"
)

const (
	thisProgram = "/proc/self/exe"
	relayName   = "swarmweave-wan-relay"
)

// Any program that imports this package, a test included, becomes the relay when it is run under that name.
func init() {
	if len(os.Args) == 0 || os.Args[0] != relayName {
		return
	}
	if err := relay.Serve(pipes{os.Stdin, os.Stdout}); err != nil {
		fmt.Fprintln(os.Stderr, relayName+":", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func relayCommand() (*exec.Cmd, error) {
	return &exec.Cmd{
		Path: thisProgram, Args: []string{relayName}, Stderr: os.Stderr,
		// Out of reach of Ctrl-C, so that peers can still say goodbye over it.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}, nil
}

func enterNamespace(path string) error {
	namespace, err := netns.GetFromPath(path)
	if err != nil {
		return fmt.Errorf("open the host's namespace (was it just powered off?): %w", err)
	}
	defer func() { _ = namespace.Close() }()
	return netns.Set(namespace)
}

func setCongestion(socket uintptr, name string) error {
	return unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

// Enter makes sure that this process may create namespaces. Call it first: if the process is not root, Enter runs
// the same command line again inside a user namespace, and exits with its status instead of returning.
func Enter() error {
	tun, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	_ = tun.Close()
	if os.Geteuid() == 0 {
		return nil
	}
	// Some systems grant a user namespace but nothing inside it. The copy then finds that out from Start.
	again := &exec.Cmd{
		Path: thisProgram, Args: os.Args, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
			Pdeathsig:   syscall.SIGKILL,
		},
	}
	if err := again.Start(); err != nil {
		return fmt.Errorf("%w: run as root, or allow user namespaces: %w", ErrUnavailable, err)
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		for s := range signals {
			_ = again.Process.Signal(s)
		}
	}()
	_ = again.Wait() // its status is passed on
	os.Exit(again.ProcessState.ExitCode())
	return nil
}
