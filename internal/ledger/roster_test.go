package ledger

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func newVolunteer() *pb.Volunteer {
	stranger := testkit.Must(identity.NewStranger(identity.Pin{}))
	return &pb.Volunteer{Id: stranger.ID, Name: "volunteer", PublicKey: stranger.PublicKey}
}

func TestACrowdEnrolsUpToTheLimit(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	ticket, ctx := nodes[0].Authority().SignTicket(time.Time{}, 600), within(t, longWait)
	var enrolled atomic.Int32
	var all sync.WaitGroup
	for i := range 640 {
		all.Go(func() {
			volunteer := newVolunteer()
			first, again := nodes[i%3].Enrol(ctx, ticket, volunteer), nodes[(i+1)%3].Enrol(ctx, ticket, volunteer)
			if first == nil && again == nil {
				enrolled.Add(1)
			} else if !errors.Is(first, records.ErrRefused) || !errors.Is(again, records.ErrRefused) {
				t.Errorf("first %v, then %v", first, again)
			}
		})
	}
	all.Wait()
	if enrolled.Load() != 600 {
		t.Errorf("%d enrolled", enrolled.Load())
	}
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	l, ctx := newRun(t, 1)[0], within(t, longWait)
	valid, expired := l.Authority().SignTicket(time.Now().Add(time.Hour), 0), l.Authority().SignTicket(time.Unix(1, 0), 0)
	refused := func(ticket []byte, volunteer *pb.Volunteer, why string) {
		t.Helper()
		if err := l.Enrol(ctx, ticket, volunteer); !errors.Is(err, records.ErrRefused) || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
	}
	ada, bob := newVolunteer(), newVolunteer()
	refused(expired, ada, "expired")
	refused(identity.NewAuthority().SignTicket(time.Time{}, 0), ada, "not made by this run")
	refused(valid, &pb.Volunteer{Id: ada.Id, Name: "thief", PublicKey: bob.PublicKey}, "does not follow")
	testkit.Check(t, l.Enrol(ctx, valid, ada))
	testkit.Check(t, l.Enrol(ctx, expired, ada))
	impostor := string(testkit.Must(proto.Marshal(&pb.Volunteer{Id: bob.Id, PublicKey: ada.PublicKey})))
	testkit.Must(store{l.Ledger}.Try(ctx, nil, []clientv3.Op{clientv3.OpPut("volunteer/"+identity.FormatID(bob.Id), impostor)}, nil))
	refused(valid, bob, "another peer has this ID")

	testkit.Check(t, l.Revoke(ctx, ada.Id))
	refused(valid, ada, "revoked")
	seen := make(chan identity.ID, 8)
	watching, stop := context.WithCancel(ctx)
	var watch sync.WaitGroup
	watch.Go(func() { _ = l.WatchRevoked(watching, func(id identity.ID) { seen <- id }) })
	first := <-seen
	testkit.Check(t, l.Revoke(ctx, bob.Id))
	if second := <-seen; first != ada.Id || second != bob.Id {
		t.Errorf("saw %x and %x", first, second)
	}
	stop()
	watch.Wait()
	if revoked := testkit.Must(l.Revoked(ctx)); len(revoked) != 2 || !slices.Contains(revoked, bob.Id) {
		t.Errorf("revoked: %x", revoked)
	}
}

func TestTheRosterForgetsThoseLongGone(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	ticket, ctx := l.Authority().SignTicket(time.Time{}, 0), within(t, longWait)
	var ids []uint64
	for range 12 {
		volunteer := newVolunteer()
		testkit.Check(t, l.Enrol(ctx, ticket, volunteer))
		ids = append(ids, volunteer.Id)
	}
	for version, placed := range [][]uint64{ids[:4], ids[1:2]} {
		stage := &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: placed}}}
		testkit.Check(t, term.StorePlan(ctx, &pb.Plan{Version: uint64(version + 1), FirstStep: uint64(5*version + 5), Stages: []*pb.Plan_Stage{stage}}))
	}
	for step, version := range map[uint64]uint64{4: 0, 5: 1, 9: 1, 10: 2} {
		if got := testkit.Must(l.PlanFor(ctx, step)).Version; got != version {
			t.Errorf("step %d is under plan %d, not %d", step, got, version)
		}
	}
	keep := defaultRetention
	keep.Volunteers = 3
	testkit.Check(t, l.maintain(ctx, keep))
	for i, id := range ids {
		found := testkit.Must(l.Volunteer(ctx, identity.FormatID(id))) // All can still be revoked.
		if kept := found.Name != ""; found.Id != id || kept != (i == 1 || i >= 9) {
			t.Errorf("volunteer %d is now %v", i, found)
		}
	}
}
