package relay

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/lab/wan/frame"
)

const (
	deviceName = "wan0"
	// The device's own queue is no part of the model, so it is long enough never to fill while the relay keeps up.
	deviceQueuePackets = 8192
)

// device is a host's side of the network: a namespace whose only way out is a TUN. The namespace has no name, so it
// lasts only as long as a process uses it.
type device struct {
	namespace netns.NsHandle
	tun       int
	counters  *os.File
}

func newDevice(addr netip.Addr, mtu int) (*device, error) {
	d := &device{namespace: netns.None(), tun: -1}
	err := onSpareThread(func() error {
		if err := d.open(); err != nil {
			return err
		}
		return configure(addr, mtu)
	})
	if err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

// onSpareThread runs f on a thread that ends with it, so that f may move to another namespace.
func onSpareThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	return <-done
}

func (d *device) open() (err error) {
	if d.namespace, err = netns.New(); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	if d.tun, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(d.tun, unix.TUNSETIFF, request); err != nil {
		return fmt.Errorf("create a TUN device: %w", err)
	}
	if err := unix.IoctlSetInt(d.tun, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4); err != nil {
		return fmt.Errorf("turn on the TUN device's offloads: %w", err)
	}
	d.counters, err = os.Open("/proc/thread-self/net/dev")
	return err
}

func configure(addr netip.Addr, mtu int) error {
	loopback, loopbackErr := netlink.LinkByName("lo")
	tun, tunErr := netlink.LinkByName(deviceName)
	if err := errors.Join(loopbackErr, tunErr); err != nil {
		return err
	}
	// The machine's default queueing discipline would add work, and perhaps pacing or drops of its own.
	noQueue := &netlink.GenericQdisc{
		QdiscType:  "noqueue",
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: tun.Attrs().Index, Parent: netlink.HANDLE_ROOT},
	}
	mask := net.CIDRMask(frame.PrefixBits, addr.BitLen())
	address := &netlink.Addr{IPNet: &net.IPNet{IP: addr.AsSlice(), Mask: mask}}
	if addr == frame.Home { // which is not on the network that it sends to
		address.Peer = &net.IPNet{IP: net.IP(frame.Addr(0).AsSlice()).Mask(mask), Mask: mask}
	}
	return errors.Join(
		netlink.LinkSetUp(loopback),
		netlink.LinkSetMTU(tun, mtu),
		netlink.LinkSetTxQLen(tun, deviceQueuePackets),
		netlink.QdiscReplace(noQueue),
		netlink.AddrAdd(tun, address),
		netlink.LinkSetUp(tun),
	)
}

// overflowed counts the packets that the kernel dropped because the relay did not read them in time.
func (d *device) overflowed() uint64 {
	const transmitDropsColumn = 11
	var table [4096]byte
	size, _ := d.counters.ReadAt(table[:], 0) // ends in io.EOF
	_, row, _ := strings.Cut(string(table[:size]), deviceName+":")
	columns := strings.Fields(row)
	if len(columns) <= transmitDropsColumn {
		return 0
	}
	drops, _ := strconv.ParseUint(columns[transmitDropsColumn], 10, 64)
	return drops
}

func (d *device) close() {
	// The sockets of dead processes would retry into the void for minutes. Their buffers count against a limit of
	// the whole machine, past which every connection on it crawls. This setting is the namespace's own.
	_ = onSpareThread(func() error {
		if err := netns.Set(d.namespace); err != nil {
			return err
		}
		return os.WriteFile("/proc/sys/net/ipv4/tcp_orphan_retries", []byte("1"), 0)
	})
	_ = d.counters.Close()
	_ = unix.Close(d.tun)
	_ = d.namespace.Close()
}
