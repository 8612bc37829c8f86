package dialback

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func trial(from, ownHost string, offered ...string) Trial {
	return testkit.Must(NewTrial(&pb.DialBackRequest{Port: 7400, Offered: offered}, netip.MustParseAddr(from), ownHost))
}

func TestWhatACoordinatorWouldDial(t *testing.T) {
	unfit := []string{"127.0.0.1:22", "[::ffff:127.0.0.1]:22", "169.254.1.1:80", "[fe80::1%eth]:1", "0.0.0.0:1", "224.0.0.1:1", "a.example:1", "203.0.113.9:0"}
	for name, c := range map[string]struct {
		trial Trial
		want  string
	}{
		"both families":      {trial("203.0.113.7", "run.example", "203.0.113.7:7400", "[2001:db8::7]:7400"), "203.0.113.7:7400 [2001:db8::7]:7400"},
		"a provider's port":  {trial("203.0.113.7", "run.example", "203.0.113.8:22777"), "203.0.113.7:7400 203.0.113.8:22777"},
		"not inside for all": {trial("203.0.113.7", "run.example", "10.0.0.5:7400", "100.64.0.1:7400"), "203.0.113.7:7400"},
		"its own machine":    {trial("127.0.0.1", "run.example", unfit...), "run.example:7400"},
		"through a forwarder": {
			trial("172.17.0.1", "run.example", "203.0.113.7:7400"), "172.17.0.1:7400 run.example:7400 203.0.113.7:7400",
		},
		"a run on loopback": {trial("127.0.0.2", "localhost", "203.0.113.7:7400"), "127.0.0.2:7400"},
	} {
		if got := strings.Join(c.trial.Ways, " "); got != c.want {
			t.Errorf("%s: it would dial %s, want %s", name, got, c.want)
		}
	}
}

func TestOneRequestHasFewAddressesTried(t *testing.T) {
	var many []string
	for i := range 200 {
		many = append(many, fmt.Sprintf("198.51.100.%d:80", i))
	}
	if got := trial("203.0.113.7", "run.example", many...); got.Chosen != MostOffered || len(got.Ways) != MostOffered+1 {
		t.Errorf("it would dial %v, and count %d", got.Ways, got.Chosen)
	}
}

func TestAnAddressKeepsAWayOfEachFamily(t *testing.T) {
	tried := trial("203.0.113.7", "run.example", "203.0.113.8:1", "203.0.113.8:2", "203.0.113.8:3", "192.168.1.5:7400", "[2001:db8::7]:7400")
	answeredAt := make([]netip.Addr, len(tried.Ways))
	if got := tried.Address(answeredAt); got != "" {
		t.Errorf("with no answer, the address is %q", got)
	}
	for i, way := range tried.Ways[1:] {
		answeredAt[i+1] = netip.MustParseAddrPort(way).Addr()
	}
	if got, want := tried.Address(answeredAt), "203.0.113.8:1 [2001:db8::7]:7400 203.0.113.8:2 192.168.1.5:7400@203.0.113.7"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestWhatMayBeAnnounced(t *testing.T) {
	for address, good := range map[string]bool{"a.example:1": true, "[2001:db8::7]:22777": true, "22777": false, ":1": false, "a:0": false, "a:70000": false, "2001:db8::7:1": false} {
		if err := CheckAnnounced([]string{address}); (err == nil) != good {
			t.Errorf("%s: %v", address, err)
		}
	}
}
