package control

import (
	"slices"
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

func TestAnOvertakenOrderIsNotObeyed(t *testing.T) {
	var obeyed []uint64
	l := &Lines{obey: func(order *pb.Order) { obeyed = append(obeyed, 10*order.Epoch+order.Number) }}
	direct, relayed := &line{}, &line{}
	l.take(direct, nil, &pb.Order{Epoch: 1, Number: 5})
	l.take(relayed, nil, &pb.Order{Epoch: 1, Number: 4, Relayed: true})
	if l.current != direct || l.relayed {
		t.Error("an overtaken order has changed the way to the conductor")
	}
	l.take(relayed, nil, &pb.Order{Epoch: 2, Number: 1})
	l.take(direct, nil, &pb.Order{Epoch: 1, Number: 6})
	l.take(direct, nil, &pb.Order{Epoch: 2})
	if want := []uint64{15, 21}; !slices.Equal(obeyed, want) {
		t.Errorf("obeyed %v, want %v", obeyed, want)
	}
}
