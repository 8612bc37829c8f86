package observe_test

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/staged"
)

func step(r *staged.Run, seconds int) {
	r.Work(seconds)
	r.Decide("")
}

func TestWhatSetsThePace(t *testing.T) {
	seat := func(r *staged.Run, i int) *pb.Glance_Seat { return r.Glance.Stages[0].Seats[i] }
	for _, c := range []struct {
		what, kind, name, words string
		play                    func(*staged.Run)
	}{
		{"a slow uplink", "uplink", "peer-0-0", "Without it, the floor would be 7.1 s", func(r *staged.Run) { r.Work(44) }},
		{"a newcomer's guess", "uplink", "peer-0-0", "10 Mbit/s", func(r *staged.Run) {
			seat(r, 3).Measured, seat(r, 3).Up.Rate = false, 12*staged.Mbit
			r.Work(44)
		}},
		{"an equal slice on a slow downlink", "downlink", "peer-0-2", "too large a slice", func(r *staged.Run) {
			seat(r, 2).Down.Rate = 10 * staged.Mbit
			r.Work(85)
		}},
		{"a household", "uplink", "peer-0-0", "peer-0-0, which shares its uplink with other traffic", func(r *staged.Run) {
			seat(r, 0).Up.Cause = "shares its uplink with other traffic"
			r.Work(44)
		}},
		{"a thin path", "path", "peer-0-4", "which has a thin path to peer-0-1", func(r *staged.Run) {
			seat(r, 4).Path = &pb.Glance_Link{Rate: 5 * staged.Mbit, Bytes: staged.VectorBytes, Cause: "has a thin path to peer-0-1"}
			r.Work(85)
		}},
		{"a full port", "port", "peer-0-4", "all that crosses it", func(r *staged.Run) {
			r.Glance.Stages[0].Ports = []*pb.Glance_Port{{Up: &pb.Glance_Link{Rate: 5 * staged.Mbit, Bytes: staged.VectorBytes}}}
			seat(r, 4).Port = 1
			r.Work(85)
		}},
		{"a late trainer", "trainer", "peer-0-5", "handed in 60 s after", func(r *staged.Run) {
			r.Work(60)
			seat(r, 5).HandedInMs = new(uint32(60_000))
			r.Work(6)
		}},
		{"a trainer that ends the round between two glances", "trainer", "peer-0-9", "handed in 60 s after", func(r *staged.Run) {
			for i := range 9 {
				seat(r, i).HandedInMs = new(uint32(i + 1)) // a later report was slower than the first
			}
			r.Work(60)
		}},
		{"a repair", "repair", "peer-0-6", "38 s into the round", func(r *staged.Run) {
			r.Work(38)
			r.Drop(0, 6, "it died")
			r.Work(20)
		}},
		{"a takeover, in which a peer restarts", "takeover", "", "take over", func(r *staged.Run) {
			seat(r, 5).HandedInMs = new(uint32(0))
			r.Work(30)
			r.Glance.Epoch, seat(r, 5).HandedInMs = 2, new(uint32(55_000))
			r.Work(30)
		}},
		{"nothing that can be seen", "unknown", "", "needed only 40 s", func(r *staged.Run) { r.Work(90) }},
		{"microbatches", "microbatches", "", "3.0 a second", func(r *staged.Run) {
			r.Glance.Stages[0].PipingMs, seat(r, 1).MicrobatchesPerS = new(uint32(300_000)), 3
			r.Show()
			r.Glance.Stages[0].PipingMs = nil
			r.Work(44)
		}},
	} {
		r := staged.New(1, 10)
		c.play(r)
		r.Decide("")
		if pace := r.Overview().Pacing.Pace; pace.Kind != c.kind || pace.Name != c.name || !strings.Contains(pace.Text+pace.Advice, c.words) {
			t.Errorf("%s: got %+v", c.what, pace)
		}
	}
}

func finish(r *staged.Run) {
	r.Glance.Finished, r.Glance.Stages[0].Seats, r.Glance.Stages[1].Seats = true, nil, nil
	r.Show()
}

func TestAPeerWithTooLittleMemoryIsNotAtWork(t *testing.T) {
	r := staged.New(2, 20)
	r.Glance.Stages[0].Seats[0].NeededMemoryBytes = 650e6
	step(r, 44)
	r.WithRecord(func(record *observe.Record) {
		if p := record.Standings()[0]; p.State != observe.Resting || !strings.Contains(p.Remark, "lacks the 650 MB") {
			t.Errorf("it is shown as %+v", p)
		}
	})
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		verdict, words string
		play           func(*staged.Run)
	}{
		{observe.Healthy, "", func(*staged.Run) {}},
		{observe.Healthy, "", func(r *staged.Run) { r.Drop(0, 1, "one of forty"); step(r, 44) }},
		{observe.Strained, "without 3 of 40 peers", func(r *staged.Run) {
			for seat := range 3 {
				r.Drop(1, seat, "it died")
			}
			r.Show()
		}},
		{observe.Strained, "1 coordinator of 3 missing (c:7300)", func(r *staged.Run) { r.Glance.Coordinators = r.Coordinators[:2]; r.Show() }},
		{observe.Strained, "2.0 times what the links allow", func(r *staged.Run) { step(r, 80); step(r, 80) }},
		{observe.Strained, "need 3.3 min, so at least 5 of its 20 peers cannot meet the deadline of 120 s. In a new run, --deadline 4m10s would do, and so would a --target", func(r *staged.Run) {
			for _, seat := range r.Glance.Stages[1].Seats[:5] {
				seat.Up.Rate = 2 * staged.Mbit
			}
			r.Show()
		}},
		{observe.Strained, "2 rounds aborted", func(r *staged.Run) { r.Decide("no disks"); step(r, 44) }},
		{observe.Stalled, "aborted step 2: no disks", func(r *staged.Run) { r.Decide("no disks") }},
		{observe.Stalled, "over twice its deadline", func(r *staged.Run) { r.Work(241) }},
		{observe.Stalled, "Stage 1 has no peer", func(r *staged.Run) { r.Glance.Stages[1].Seats = nil; r.Show() }},
		{observe.Healthy, "", func(r *staged.Run) { r.Glance.Finished = true; r.Show() }}, // others may go on
		{observe.Finished, "", func(r *staged.Run) { // one stage's peers run on
			r.Glance.Finished, r.Glance.AllFinished, r.Glance.Stages[1].Seats = true, true, nil
			r.Show()
		}},
		{observe.Finished, "ended their scripts after step 1", func(r *staged.Run) { finish(r) }},
		{observe.Finished, "ended their scripts after step 1", func(r *staged.Run) { r.Decide("a latecomer has come"); finish(r) }},
		{observe.Finished, "", func(r *staged.Run) { finish(r); r.Glance.Finished = false; r.Show() }}, // a new leader
		{observe.Stalled, "has no peer", func(r *staged.Run) { finish(r); r.Glance.Finished = false; r.Glance.Stages[0].Step++; r.Show() }},
		{observe.Stalled, "No conductor", func(r *staged.Run) { r.Now = r.Now.Add(10 * time.Second) }},
		{observe.Idle, "for 60 min", func(r *staged.Run) { r.Now = r.Now.Add(time.Hour); r.Show() }},
		{observe.Idle, "Stage 0 waits for 20 peers, such as", func(r *staged.Run) { r.Now = r.Now.Add(time.Hour); r.Show() }},
		{observe.Healthy, "", func(r *staged.Run) { // trainers that always compute for an hour
			r.Now = r.Now.Add(time.Hour)
			step(r, 44)
			r.Now = r.Now.Add(time.Hour)
			r.Show()
		}},
	} {
		r := staged.New(2, 20)
		step(r, 44)
		c.play(r)
		if health := r.Overview().Health; health.Verdict != c.verdict || !strings.Contains(strings.Join(health.Concerns, " "), c.words) {
			t.Errorf("want %s with %q, got %v", c.verdict, c.words, health)
		}
	}
}

func TestATimelineAndAPeerTellOfADrop(t *testing.T) {
	r := staged.New(1, 4)
	r.Show()
	r.Work(100)
	r.Drop(0, 2, "too slow\x1b[2J\u202e")
	step(r, 20)
	step(r, 44)
	r.WithRecord(func(record *observe.Record) {
		timeline := record.Timeline(0, 1)
		want := []observe.Event{
			{AtS: 100, Kind: "drop", Who: timeline.Lanes[2].Who, Text: "was dropped: too slow\ufffd[2J\ufffd"},
			{AtS: 101, Kind: "repair", Text: "Attempt 2 reduces the kept parts again"},
		}
		if !slices.Equal(timeline.Events, want) || timeline.FloorS != 40 || len(record.Timeline(0, 2).Events) > 0 {
			t.Errorf("got %+v", timeline)
		}
		if up := timeline.Lanes[0].Up; timeline.BinS != 2 || len(up) != 61 || slices.Min(up) != 100 || slices.Max(timeline.Lanes[1].Up) != 10 {
			t.Errorf("a full uplink is %v in bins of %v s", up, timeline.BinS)
		}
		if p := record.Peer(3); p.State != observe.Out || p.Missed != 2 || len(p.Absences) != 1 || p.Absences[0].ToStep != 2 || record.Peer(1).Weight != 4 {
			t.Errorf("got %+v", p)
		}
	})
	if o := r.Overview(); len(o.Notes) != 1 || o.Totals.Drops["too_slow"] != 1 || o.Totals.Repaired != 1 {
		t.Errorf("a peer that stays out should count once: %+v, %+v", o.Notes, o.Totals)
	}
}

func TestATimelineLeavesATakeoverBlank(t *testing.T) {
	r := staged.New(1, 2)
	r.Show()
	r.Work(2)
	r.Glance.Epoch, r.Glance.Stages[0].ElapsedMs = 2, nil
	r.Show()
	r.Glance.Stages[0].ElapsedMs = new(uint32(4000))
	r.Work(1)
	r.WithRecord(func(record *observe.Record) {
		timeline := record.Timeline(0, 1)
		if up := timeline.Lanes[0].Up; !strings.Contains(timeline.Events[0].Text, "the 3.0 s before") || up[8] != 100 || slices.Max(up[9:20]) != 0 {
			t.Errorf("got %v and %v", timeline.Events, up)
		}
	})
}

func TestPlansSayWhatChanged(t *testing.T) {
	r := staged.New(2, 3)
	r.Plan()
	first, second := r.Glance.Stages[0], r.Glance.Stages[1]
	first.Seats, second.Seats = append(first.Seats[1:], second.Seats[0]), append(second.Seats[1:], &pb.Glance_Seat{Id: 99, Name: "new"})
	r.Plan()
	r.WithRecord(func(record *observe.Record) {
		p := record.Plans()[1]
		if got := fmt.Sprint(p.Joined.Some[0].Name, " ", p.Left.Some[0].Name, " ", p.Moved.Some[0].Name, p.Stages); got != "new peer-0-0 peer-1-0[[3] [3]]" {
			t.Error(got)
		}
	})
}

func TestALateRecordReadsOnlyRecentStepsAndIgnoresOldGlances(t *testing.T) {
	r := staged.New(1, 2)
	r.Glance.Stages[0].Step, r.Glance.Epoch, r.Glance.NewestPlan = 1000, 2, 1000
	r.Show()
	r.Glance.Stages[0].Step, r.Glance.Epoch = 5, 1
	r.Show()
	r.WithRecord(func(record *observe.Record) {
		step, _ := record.LacksReceipts(0)
		if plan, _ := record.LacksPlans(); step != 976 || plan != 936 {
			t.Errorf("it reads from step %d and plan %d", step, plan)
		}
	})
}

// Every peer is replaced in every step, which is the worst for all that is kept by peer.
func TestARecordStopsGrowing(t *testing.T) {
	r, next := staged.New(4, 5), uint64(1e6)
	bytesAfter := func(steps int) (bytes int) {
		for range steps {
			for _, stage := range r.Glance.Stages {
				for _, seat := range stage.Seats {
					seat.Id, seat.Drop, next = next, nil, next+1
				}
			}
			r.Plan()
			r.Work(1)
			r.Drop(0, 1, "it died")
			step(r, 1)
		}
		overview := r.Overview()
		r.WithRecord(func(record *observe.Record) {
			bytes = len(testkit.Must(json.Marshal([]any{overview, record.Peers(), record.Plans(), slices.Collect(record.Timelines())})))
		})
		return bytes
	}
	if full, later := bytesAfter(200), bytesAfter(200); later > full+full/100 {
		t.Errorf("it grew from %d to %d bytes", full, later)
	}
}

// BenchmarkRecord reports what a glance costs a full record, and the memory of that.
func BenchmarkRecord(b *testing.B) {
	for _, peers := range []int{640, 10_000} {
		b.Run(fmt.Sprint(peers), func(b *testing.B) {
			r := staged.New(8, peers/8)
			for range 64 {
				for _, stage := range r.Glance.Stages {
					stage.ElapsedMs = new(uint32(60_000))
					for _, seat := range stage.Seats {
						seat.Down.Rate ^= 1 << 23 // so that there is a new reading
					}
				}
				step(r, 1)
			}
			for b.Loop() {
				r.Work(1)
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB")
			runtime.KeepAlive(r)
		})
	}
}

func TestAStalledPipelineNamesTheStageAtFault(t *testing.T) {
	for what, play := range map[string]func(*staged.Run){
		"its trainers hang": func(r *staged.Run) {
			for _, stage := range r.Glance.Stages {
				stage.PipingMs = new(uint32(200_000))
			}
			r.Glance.Stages[1].HoldsUp = true
			r.Show()
		},
		"the others wait for its round": func(r *staged.Run) {
			r.Glance.Stages[0].Decided = true
			r.Work(300)
		},
	} {
		r := staged.New(2, 3)
		play(r)
		if health := r.Overview().Health; health.Verdict != observe.Stalled || !strings.HasPrefix(health.Concerns[0], "Stage 1 ") {
			t.Errorf("%s: %+v", what, health)
		}
	}
}
