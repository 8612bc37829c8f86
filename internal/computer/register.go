package computer

import (
	"cmp"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A peer can make up any number of marks.
const mostMarks = 1 << 17

// A Register gives one name to all peers that share either mark of a kernel. A container can mask the one, and an older
// release or a filter on system calls leaves the other out. The zero value is ready.
type Register struct{ names map[uint64]uint64 }

// Name returns the marks, which may be nil, with that name as the kernel's.
func (r *Register) Name(host *pb.Host) *pb.Host {
	if host.GetKernel() == 0 {
		return host
	}
	if r.names == nil || len(r.names) > mostMarks {
		r.names = map[uint64]uint64{}
	}
	name := cmp.Or(r.names[host.Unmasked], r.names[host.Kernel], host.Kernel)
	if r.names[host.Kernel] = name; host.Unmasked != 0 {
		r.names[host.Unmasked] = name
	}
	if name != host.Kernel {
		host = pb.ShallowCopy(host)
		host.Kernel = name
	}
	return host
}
