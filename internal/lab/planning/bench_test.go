package planning

import (
	"flag"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/placement"
)

var scenarios = flag.String("scenarios", "", "the folder that holds cities-640.yaml")

// cities returns cities-640, grown or shrunk to the given size by going round its entries.
func cities(b *testing.B, peers int) *Problem {
	if *scenarios == "" {
		b.Skip("give -scenarios FOLDER")
	}
	s := must(scenario.Load(filepath.Join(*scenarios, "cities-640.yaml")))
	had, counted, given := len(s.Peers()), 0, 0
	for i := range s.Entries {
		counted += s.Entries[i].Count
		s.Entries[i].Count = counted*peers/had - given
		given += s.Entries[i].Count
	}
	s.Work.Microbatches = s.Work.Microbatches * peers / had
	return must(NewProblem(s, nil))
}

// realJob returns real-job-160 with four times its peers and microbatches.
func realJob() *Problem {
	s := must(scenario.Load("../../../scenarios/real-job-160.yaml"))
	for i := range s.Entries {
		s.Entries[i].Count *= 4
	}
	s.Work.Microbatches *= 4
	return must(NewProblem(s, nil))
}

func BenchmarkPlace640(b *testing.B)     { benchmarkPlace(b, cities(b, 640)) }
func BenchmarkPlace10000(b *testing.B)   { benchmarkPlace(b, cities(b, 10_000)) }
func BenchmarkPlaceRealJob(b *testing.B) { benchmarkPlace(b, realJob()) }

func BenchmarkReplan640(b *testing.B)     { benchmarkReplan(b, cities(b, 640)) }
func BenchmarkReplanRealJob(b *testing.B) { benchmarkReplan(b, realJob()) }

// benchmarkPlace times a plan with its prediction, each from another seed.
func benchmarkPlace(b *testing.B, p *Problem) {
	var seed uint64
	var slowestS, stepS float64
	for b.Loop() {
		began := time.Now()
		plan := must(placement.Place(p.Swarm, p.Work, seed))
		stepS = max(stepS, must(placement.Predict(plan, p.Swarm, p.Work)).StepS)
		slowestS = max(slowestS, time.Since(began).Seconds())
		seed++
	}
	b.ReportMetric(slowestS, "worst-plan-s")
	b.ReportMetric(stepS, "worst-step-s")
}

// benchmarkReplan lets another 5% leave each time, and reports the worst of each figure.
func benchmarkReplan(b *testing.B, p *Problem) {
	first := must(placement.Place(p.Swarm, p.Work, 0))
	var seed uint64
	var slowestS, moved, costAbove, stepAbove float64
	for b.Loop() {
		b.StopTimer()
		seed++
		order := rand.New(rand.NewPCG(seed, 0)).Perm(640)
		survivors := p.Swarm.Filter(func(peer placement.Peer) bool { return order[peer.ID] >= 32 })
		fresh := must(placement.Predict(must(placement.Place(survivors, p.Work, seed)), survivors, p.Work))
		b.StartTimer()

		began := time.Now()
		plan := must(placement.Replan(first, survivors, p.Work, seed))
		got := must(placement.Predict(plan, survivors, p.Work))
		slowestS = max(slowestS, time.Since(began).Seconds())
		moved = max(moved, float64(len(plan.Moved(first)))/float64(len(survivors.Peers)))
		costAbove, stepAbove = max(costAbove, got.CostS/fresh.CostS-1), max(stepAbove, got.StepS/fresh.StepS-1)
	}
	b.ReportMetric(slowestS, "worst-replan-s")
	b.ReportMetric(100*moved, "worst-%-moved")
	b.ReportMetric(100*costAbove, "worst-%-cost-above-fresh")
	b.ReportMetric(100*stepAbove, "worst-%-step-above-fresh")
}
