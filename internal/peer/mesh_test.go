package peer

import (
	"net"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/link"
)

func TestAPeerWithoutASeatDialsWhomItsOrdersName(t *testing.T) {
	p, seeker := isolatedPeer(t), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer seeker.Close()
	p.mesh = link.New(t.Context(), p.credentials, p)
	dialled := make(chan struct{})
	go func() {
		if conn, err := seeker.Accept(); err == nil {
			conn.Close()
			close(dialled)
		}
	}()
	testkit.Eventually(t, "a call", func() bool {
		p.obey(&pb.Order{Epoch: 1, Calls: []*pb.Source_Holder{{Id: 9, Address: seeker.Addr().String()}}})
		p.mu.Lock()
		defer p.mu.Unlock()
		p.tend(time.Now())
		select {
		case <-dialled:
			return true
		default:
			return false
		}
	})
}
