package sandbox

import (
	"os"
	"runtime"

	"github.com/landlock-lsm/go-landlock/landlock"
	landlocksys "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"
)

// Landlock can close sockets from the ninth version of its interface on. Through those, a program can have others started.
const wholeVersion = 9

// Gap says what this system's sandbox cannot stop. It is empty if there is no such thing.
func Gap() string {
	switch version, _ := landlocksys.LandlockGetABIVersion(); { // without any, that is 0
	case version >= wholeVersion:
		return ""
	case version >= 2:
		return "this Linux can keep the code from your files, but is too old to keep it from the sockets of your other programs, through which it could get out"
	}
	return "this Linux has no Landlock to confine the code with, so it can do all that you can"
}

// become returns only if it fails.
func become(policy Policy, command []string) error {
	runtime.LockOSThread() // capabilities are a thread's
	var rules []landlock.Rule
	grant := func(paths []string, folders, files func(...string) landlock.FSRule) {
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && info.IsDir() {
				rules = append(rules, folders(path))
			} else if err == nil {
				rules = append(rules, files(path))
			}
		}
	}
	owned := func(paths ...string) landlock.FSRule {
		if paths[0] == SharedMemory { // where others have sockets too
			return landlock.RWDirs(paths...)
		}
		return landlock.RWDirs(paths...).WithRefer().WithResolveUnix()
	}
	device := func(paths ...string) landlock.FSRule { return landlock.RWFiles(paths...).WithIoctlDev() }
	socket := func(paths ...string) landlock.FSRule { return landlock.ROFiles(paths...).WithResolveUnix() }
	grant(append(matching(systemPatterns), systemFolders...), landlock.RODirs, landlock.ROFiles)
	grant(policy.Read, landlock.RODirs, landlock.ROFiles)
	grant(policy.Write, owned, landlock.RWFiles)
	grant(matching(devicePatterns), device, device)
	grant(append(policy.Sockets, "/run/nvidia-persistenced/socket"), socket, socket)
	// CUDA names its threads there. Root could write the kernel's settings too.
	if os.Geteuid() == 0 {
		rules = append(rules, landlock.RWFiles("/proc/self"))
	} else {
		rules = append(rules, landlock.RWFiles("/proc"))
	}
	// In one layer, as a second would forbid all renaming between folders. The network stays open.
	const allFiles, allScopes = landlocksys.AccessFSResolveUnix<<1 - 1, landlocksys.ScopeAbstractUnixSocket | landlocksys.ScopeSignal
	if err := (landlock.Config{HandledAccessFS: allFiles, Scoped: allScopes}).BestEffort().Restrict(rules...); err != nil {
		return err
	}
	// Root keeps no capability, and no program that it starts gets one back.
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]); err != nil {
		return err
	}
	return unix.Exec(command[0], command, os.Environ())
}
