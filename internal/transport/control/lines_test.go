package control

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestALargeHelloGoesOnceToEachConductor(t *testing.T) {
	l := &Lines{all: map[string]*line{}}
	for _, address := range []string{"a", "b"} {
		l.all[address] = &line{reports: NewMailbox(MergeReports), client: pb.NewCoordinatorClient(nil)}
	}
	hello := &pb.Hello{Schedule: &pb.Schedule{Serial: 1}}
	greets := func(from string, epoch uint64, wantA, wantB bool) {
		t.Helper()
		l.accept(l.all[from], pb.NewCoordinatorClient(nil), &pb.Order{Epoch: epoch, Introduce: true, Relayed: true})
		l.Send(&pb.Report{Hello: hello})
		l.Send(&pb.Report{Hello: hello}) // It overtakes the first.
		for address, want := range map[string]bool{"a": wantA, "b": wantB} {
			mailbox := l.all[address].reports
			if mailbox.waiting == nil || (mailbox.waiting.Hello != nil) != want {
				t.Errorf("%s is sent %v", address, mailbox.waiting)
			}
			mailbox.waiting = nil
		}
	}
	greets("a", 1, true, false)
	greets("b", 1, false, true) // The question came another way, so the answer may have been lost.
	greets("b", 2, false, true)
}
