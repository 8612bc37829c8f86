// Package computer tells whether two peers share a computer, whose disk and processor a production run counts once.
package computer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
)

// MostParts bounds the marks of a computer's hardware.
const MostParts = 4

// This returns the marks of the computer that the process runs on. They are hashed with the run's name, so they say nothing
// outside it. Only Linux has the files and the links. Elsewhere the host's name is all that tells.
func This(run string) *pb.Host {
	name, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	installation, _ := os.ReadFile("/etc/machine-id")
	network, _ := os.Readlink("/proc/self/ns/net")
	processes, _ := os.Readlink("/proc/self/ns/pid")
	host := &pb.Host{
		Kernel: mark(run, cmp.Or(string(boot), name)), System: mark(run, name, string(installation), network), Container: mark(run, name, processes),
	}
	if id := kernelsOwnID(); id != "" {
		host.Unmasked = mark(run, id)
	}
	for _, part := range hardware(os.DirFS("/")) {
		host.Hardware = append(host.Hardware, mark(run, part))
	}
	return host
}

func mark(parts ...string) uint64 {
	sum := sha256.Sum256([]byte(strings.Join(parts, "\x00")))
	return binary.LittleEndian.Uint64(sum[:])
}

// SeenFrom returns a peer's marks as a leading coordinator counts them. A run is rehearsed on the leader's own computer: each
// other network namespace there stands for a computer, and so does each peer if the leader is nil, as that of a loopback address is.
// A container does not, as real runs are made of those.
func SeenFrom(leader, peer *pb.Host) *pb.Host {
	switch {
	case leader == nil || peer == nil:
		return nil
	case peer.Kernel == leader.Kernel && peer.Container == leader.Container && peer.System != leader.System:
		return &pb.Host{Kernel: peer.System, System: peer.System}
	}
	return peer
}

// Of names a peer's computer, once a Register has had its marks. One without marks has its own.
func Of(id uint64, host *pb.Host) uint64 { return cmp.Or(host.GetKernel(), id) }

// MayBeOne compares marks that may be of different boots.
func MayBeOne(a, b *pb.Host) bool {
	if a == nil || b == nil {
		return false
	}
	isShared := func(part uint64) bool { return slices.Contains(b.Hardware, part) }
	return a.Kernel == b.Kernel || (a.Unmasked != 0 && a.Unmasked == b.Unmasked) || a.System == b.System || slices.ContainsFunc(a.Hardware, isShared)
}
