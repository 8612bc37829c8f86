package crowd

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/vector"
)

// BenchmarkConductor times a conductor alone, on one core and a made-up clock. A tick is all that it does in 50 ms.
func BenchmarkConductor(b *testing.B) {
	scripts := map[string]Script{
		"main job": {Volunteers: 640, Rounds: 3, Every: 60 * time.Second, Transfer: 40 * time.Second, Churn: 3},
		"crowd":    {Volunteers: 10_000, Rounds: 1, Every: 10 * time.Second, Transfer: 4 * time.Second, Churn: 1},
	}
	for name, script := range scripts {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				newBench(b, script, 8).run()
			}
		})
	}
}

// A bench joins volunteers to a conductor, with no network and no ledger.
type bench struct {
	*testing.B
	*crowd
	conductor  *conductor.Conductor
	now        time.Time
	volunteers map[uint64]*volunteer
	slots      []*volunteer
	reportAt   []time.Time // by slot
	spent      time.Duration
	commits    int
}

func newBench(b *testing.B, script Script, stages uint32) *bench {
	now := time.Unix(1e9, 0)
	script.Start = now.Add(time.Second)
	settings := &pb.Settings{Values: 12_500_000, Stages: stages, GroupMin: 16, GroupMax: 64, DeadlineMs: 120_000}
	return &bench{
		B: b, crowd: newCrowd(script, identity.Invite{Coordinators: []string{"a", "b", "c"}}), now: now,
		conductor:  conductor.New(now, conductor.Config{Settings: settings, ChunkValues: vector.ChunkValues, Epoch: 1, Log: slog.New(slog.DiscardHandler)}),
		volunteers: map[uint64]*volunteer{}, slots: make([]*volunteer, script.Volunteers), reportAt: make([]time.Time, script.Volunteers),
	}
}

func (b *bench) run() {
	var ticks []time.Duration
	var total time.Duration
	for ; b.now.Before(b.end()); b.now = b.now.Add(conductor.TickEvery) {
		b.spent = 0
		arrivals := b.reports()
		b.drive(func() { b.conductor.Hear(b.now, arrivals...) })
		b.drive(func() { b.conductor.Tick(b.now) })
		b.plan()
		if b.now.After(b.Start) {
			ticks, total = append(ticks, b.spent), total+b.spent
		}
	}
	slices.Sort(ticks)
	b.ReportMetric(total.Seconds()/b.end().Sub(b.Start).Seconds(), "cores")
	b.ReportMetric(1000*ticks[len(ticks)*99/100].Seconds(), "ms/p99-tick")
	b.ReportMetric(1000*ticks[len(ticks)-1].Seconds(), "ms/longest-tick")
	b.ReportMetric(float64(b.commits), "commits")
}

// reports replaces the dead, and returns the reports that are due.
func (b *bench) reports() (arrivals []conductor.Arrival) {
	for slot, v := range b.slots {
		if v == nil || b.now.After(b.death(v.life)) {
			l := life{slot: slot}
			if v != nil {
				l.generation = v.generation + 1
				delete(b.volunteers, v.id)
			}
			v = newVolunteer(b.crowd, l, contribution(uint64(slot), uint64(l.generation)).HandIn)
			if v.access().reachable {
				v.proved = &pb.DialBackReply{Address: "somewhere"}
			}
			b.slots[slot], b.volunteers[v.id] = v, v
		}
		select {
		case <-v.bell:
		default:
			if b.now.Before(b.reportAt[slot]) {
				continue
			}
		}
		arrival := conductor.Arrival{ID: v.id, Name: v.name()}
		arrival.Report, b.reportAt[slot] = v.report(b.now)
		arrivals = append(arrivals, arrival)
	}
	return arrivals
}

// drive times an event, and does what the conductor then wants done.
func (b *bench) drive(event func()) {
	began := time.Now()
	event()
	b.spent += time.Since(began)
	out := b.conductor.Drain()
	for _, dispatch := range out.Orders {
		if v := b.volunteers[dispatch.To]; v != nil {
			v.obey(b.Context(), b.now, dispatch.Order)
		}
	}
	if out.Record != nil {
		b.conductor.Recorded(b.now, out.Record)
	}
	if len(out.Receipts) > 0 {
		b.commits += len(out.Receipts)
		b.drive(func() { b.conductor.Stored(b.now, out.Receipts...) })
		b.drive(func() { b.conductor.Resume(b.now) })
	}
}

// plan does not time the search, which runs beside the conductor.
func (b *bench) plan() {
	var survey *survey.Survey
	if b.drive(func() { survey = b.conductor.Survey(b.now) }); survey == nil {
		return
	}
	if err := survey.Place(); err != nil {
		b.Fatal(err)
	}
	b.drive(func() {
		if b.conductor.Propose(survey) != nil {
			b.conductor.PlanStored(b.now)
		}
	})
}
