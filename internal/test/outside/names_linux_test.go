package outside_test

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// The organiser revokes by the name that it sees. That must not put somebody else out.
func TestAKeyHasOneNameThatMeansNobodyElse(t *testing.T) {
	s := newQuietSiege(t)
	ada, ticket := s.enrol("ada"), testkit.Must(identity.ParseInvite(s.invite)).Ticket
	stranger := testkit.Must(identity.NewStranger(s.pin))
	client := s.call(stranger.DialCoordinator())
	for _, name := range []string{"quiet", "ada"} {
		reply := testkit.Must(client.Enrol(s.ctx, &pb.EnrolRequest{Ticket: ticket, Name: name}))
		if got := testkit.Must(stranger.Enrolled(reply.Certificate)).Name; got != "quiet" {
			t.Errorf("asking for %q, it got a certificate for %q", name, got)
		}
	}
	_, err := client.Enrol(s.ctx, &pb.EnrolRequest{Ticket: ticket, Name: identity.FormatID(ada.ID)})
	s.wantCode(err, codes.InvalidArgument)

	// The roster has forgotten this one, whose certificate lasts.
	run := testkit.Must(identity.ParseToken(s.say("invite", "--dir=run", "--coordinator"))).Authority
	stream := testkit.Must(s.call(testkit.Must(run.NewPeer("ada")).DialCoordinator()).Attend(s.ctx))
	testkit.Must(stream.Recv())
	s.wantRefusal("give an ID", "revoke", "--dir=run", "ada")
}
