package coordinator

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestOnlyAnAddressThatWasProvedForItsKeyIsPassedOn(t *testing.T) {
	c := &Coordinator{authority: identity.NewAuthority()}
	const proved, other = "203.0.113.7:7400", "203.0.113.8:80"
	seal := c.authority.SealAddress(1, proved)
	for _, test := range []struct {
		id            uint64
		address, want string
		seal          []byte
	}{{1, proved, proved, seal}, {1, proved, "", nil}, {2, proved, "", seal}, {1, other, "", seal}, {1, proved + " " + other, "", seal}} {
		report := &pb.Report{Address: test.address, AddressSeal: test.seal}
		if c.sanitize(&session{id: test.id}, report); report.Address != test.want {
			t.Errorf("%+v: %q is passed on", test, report.Address)
		}
	}
}
