package control

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/door"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// handBack takes a sealed schedule to a peer, and returns what its hello brings through a coordinator's door.
func handBack(t *testing.T, sealed []byte) []byte {
	order := &pb.Order{ShortSchedule: newDraft(sealed, nil).short}
	testkit.Check(t, new(reader).spellOut(order))
	only := &line{reports: NewMailbox(MergeReports)}
	(&Lines{all: map[string]*line{"": only}}).Send(&pb.Report{Hello: &pb.Hello{Schedule: order.Schedule}})
	var heard pb.Report
	testkit.Check(t, door.Shared()(testkit.Must(proto.Marshal(only.reports.waiting)), &heard))
	return heard.Hello.GetSchedule().GetSealed()
}

func TestASealHoldsForAScheduleOfANewerSchema(t *testing.T) {
	authority := identity.NewAuthority()
	field := protowire.AppendVarint(protowire.AppendTag(nil, 11, protowire.VarintType), 7)
	before, after := testkit.Must(proto.Marshal(&pb.Schedule{Serial: 1})), testkit.Must(proto.Marshal(&pb.Schedule{Guarded: true}))
	newer := slices.Concat(before, field, after)
	opened := testkit.Must(OpenSchedule(authority, handBack(t, sealSchedule(authority, newer))))
	if opened.Serial != 1 || !opened.Guarded {
		t.Errorf("it opens as %v", opened)
	}
	if bytes.Equal(testkit.Must(proto.Marshal(opened)), newer) {
		t.Error("this schema encodes it alike, so the test shows nothing")
	}
}

func TestANewConductorBelievesOnlyAWholeSealedSchedule(t *testing.T) {
	authority := identity.NewAuthority()
	encode := func(s *pb.Schedule) []byte { return testkit.Must(proto.Marshal(s)) }
	schedule := &pb.Schedule{Serial: 1, Seats: []*pb.Seat{{Id: 1, Weight: 1}, {Id: 2}}}
	sealed := sealSchedule(authority, encode(schedule))
	if !proto.Equal(testkit.Must(OpenSchedule(authority, handBack(t, sealed))), schedule) {
		t.Error("the schedule has changed")
	}
	forgeries := map[string][]byte{
		"nothing":       nil,
		"without a MAC": encode(schedule),
		"another run's": sealSchedule(identity.NewAuthority(), encode(schedule)),
		"an excerpt":    sealSchedule(authority, encode(&pb.Schedule{Excerpt: &pb.Schedule_Excerpt{}})),
		"another MAC":   append(encode(schedule), authority.Seal(encode(schedule))...),
		"one more seat": append(encode(&pb.Schedule{Seats: []*pb.Seat{{Id: 3}}}), sealed...),
	}
	for name, forged := range forgeries {
		if _, err := OpenSchedule(authority, forged); err == nil {
			t.Errorf("%s is believed", name)
		}
	}
	for i := range sealed {
		changed := slices.Clone(sealed)
		changed[i] ^= 1
		if _, err := OpenSchedule(authority, changed); err == nil {
			t.Errorf("it is believed with byte %d changed", i)
		}
	}
}
