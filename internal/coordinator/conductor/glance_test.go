package conductor_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// watch demands that no report, however garbled, breaks the page.
func (s *puppetShow) watch() {
	if receipt := s.config.LastReceipts[0]; receipt != nil {
		s.record.Decided(s.now, receipt)
	}
	s.record.See(s.now, s.conductor.Glance(s.now))
	_, err := json.Marshal([]any{s.record.Overview(s.now, nil), s.record.Peers(), slices.Collect(s.record.Timelines())})
	testkit.Check(s, err)
}

// BenchmarkGlance times the conductor's lock, in a round in which every peer owns a slice.
func BenchmarkGlance(b *testing.B) {
	const stages, groupSize = 8, 40
	for _, peers := range []int{640, 10_240} {
		b.Run(fmt.Sprint(peers), func(b *testing.B) {
			plan := &pb.Plan{Version: 1, FirstStep: 1}
			for range stages {
				plan.Stages = append(plan.Stages, &pb.Plan_Stage{})
			}
			for first := 0; first < peers; first += groupSize {
				group, stage := &pb.Plan_Group{}, plan.Stages[first/groupSize%stages]
				for id := range groupSize {
					group.Peers = append(group.Peers, uint64(1+first+id))
				}
				stage.Groups = append(stage.Groups, group)
			}
			now := time.Unix(1e9, 0)
			c := conductor.New(now, conductor.Config{
				Settings:    &pb.Settings{Values: 12_500_000, Stages: stages, DeadlineMs: 120_000, EqualSlices: true},
				ChunkValues: vector.ChunkValues, Epoch: 1, Plans: []*pb.Plan{plan}, Log: slog.New(slog.DiscardHandler),
			})
			for id := range uint64(peers) {
				c.Hear(now, conductor.Arrival{ID: 1 + id, Name: fmt.Sprint("volunteer-", id), Report: &pb.Report{
					Life: 1, Number: 1, Hello: &pb.Hello{}, Address: "open", Step: 1, HandIn: &pb.HandIn{Id: 1 + id, Weight: 1},
				}})
			}
			c.Tick(now)
			if seat := c.Glance(now).Stages[0].Seats[0]; seat.Up.Bytes == 0 {
				b.Fatal("there are no flows", seat)
			}
			for b.Loop() {
				c.Glance(now)
			}
			b.ReportMetric(float64(proto.Size(c.Glance(now))), "wire-bytes")
		})
	}
}
