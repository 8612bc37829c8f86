package door_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/door"
)

// BenchmarkWorkersReport has two open steps, in each of which 40 scattered cells are counted.
func BenchmarkWorkersReport(b *testing.B) {
	account := &pb.SeatAccount{Key: &pb.StepKey{Step: 9, Plan: 3, Base: 7, Entry: 40}, Seat: 300, Counted: slices.Repeat([]uint32{2, 1}, 40)}
	sent, err := proto.Marshal(&pb.Report{Work: &pb.WorkReport{Steps: []*pb.SeatAccount{account, account}}})
	testkit.Check(b, err)
	b.ReportAllocs()
	for b.Loop() {
		report := &pb.Report{}
		rebuilt, err := door.Rebuild(report, sent)
		testkit.Check(b, err)
		testkit.Check(b, rebuilt.Decode(report))
	}
}
