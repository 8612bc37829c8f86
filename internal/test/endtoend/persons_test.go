package endtoend_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

func TestOnePersonsMachinesAreOutvotedByTwoOthers(t *testing.T) {
	s := newSwarm(t, oneGroup)
	eves := s.add(2, func(c *peer.Config) {
		c.Invite.Person, c.Invite.Ticket = "Eve", s.token.Authority.SignTicketFor("Eve", time.Time{}, 0)
	})
	eves = append(eves, s.add(2, func(c *peer.Config) { // as an older release enrolled them
		c.Invite.Person, c.Invite.Ticket = "Eve", s.token.Authority.SignTicketWithID(identity.PersonID("Eve"), time.Time{}, 0)
		testkit.Check(t, os.MkdirAll(c.Dir, 0o700))
		key := testkit.Must(peer.Enrol(s.ctx, *c))
		older := testkit.Must(s.token.Authority.SignPeer(key.PublicKey, key.Name, key.Ticket, key.Serial, 0))
		testkit.Check(t, testkit.Must(key.Enrolled(older)).Save(c.Dir))
	})...)
	others := s.add(2)
	s.settle()
	var handIns []*handIn
	for _, v := range slices.Concat(eves, others) {
		v.State, v.Sketch = &trainer.State{}, []trainer.SketchPart{{Name: "weights", Values: []float32{1}}}
		if v.config.Invite.Person != "" {
			v.Sketch[0].Values[0] = 2
		}
		handIns = append(handIns, s.handIn(v, 1, gradient(), 1))
	}
	s.wantCommit(handIns[len(eves):])

	nameless := eves[0].config
	nameless.Dir, nameless.Invite.Person = t.TempDir(), ""
	if _, err := peer.Enrol(s.ctx, nameless); !strings.Contains(fmt.Sprint(err), "not made out to that person") {
		t.Errorf("an invite with its name cut out gives %v", err)
	}
}
