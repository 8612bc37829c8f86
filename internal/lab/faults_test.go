package lab

import (
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// newBareDirector has no rigs, and is in round 2. All its peers run.
func newBareDirector(t *testing.T, peers int, faults ...scenario.Fault) *director {
	s := &scenario.Scenario{
		Entries: []scenario.Entry{scenario.NewEntry("home", peers, "here", 1, 1)}, Work: scenario.NewWork(1, 2, 30),
		Faults: faults, Churn: scenario.Churn{PercentPerMinute: 100, PolitePercent: 25},
	}
	record := testkit.Must(history.Create(filepath.Join(t.TempDir(), history.FileName)))
	t.Cleanup(func() { testkit.Check(t, record.Close()) })
	d := newDirector(t.Context(), Run{Scenario: s, Progress: io.Discard}, cast.New(s, 1), record)
	d.round = newRound(2, 1)
	for _, peer := range s.Peers() {
		d.observe(history.Event{Kind: history.Started, Name: peer.Name})
	}
	return d
}

func TestAFaultAtAnUploadWaitsForItsOwnVictimAndChoosesAnewIfThatDies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newBareDirector(t, 3, scenario.Fault{Round: 2, At: scenario.AtUpload, AfterS: 3, Do: scenario.Kill, Who: "busiest"})
		for i, name := range []string{"home-0", "home-1", "home-2"} {
			d.observe(history.Event{Kind: history.Worked, Name: name, Step: 1, Passes: &history.Passes{Backward: make([]uint64, 3-i)}})
		}
		for atS, e := range map[float64]history.Event{
			1: {Kind: history.HandIn, Name: "home-2", Step: 2, Weight: 1},
			5: {Kind: history.HandIn, Name: "home-0", Step: 2, Weight: 1},
			6: {Kind: history.HandIn, Name: "home-1", Step: 2, Weight: 1},
		} {
			time.AfterFunc(scenario.Seconds(atS), func() { d.observe(e) })
		}
		time.AfterFunc(7*time.Second, func() { d.strike(cast.Strike{Fault: scenario.Fault{Do: scenario.Kill}, Hit: []int{0}}) })

		began := time.Now()
		if hit := d.cast.Names(d.fireAtUpload(0, d.round).Hit); !slices.Equal(hit, []string{"home-1"}) || time.Since(began).Round(time.Second) != 9*time.Second {
			t.Errorf("it hit %v after %v", hit, time.Since(began))
		}
	})
}

func TestAShareOfTheChurnIsPolite(t *testing.T) {
	d := newBareDirector(t, 400)
	spares := map[place][]int{placeOf(d.cast[0]): d.cast.With(cast.Spare)}
	for seed := range uint64(400) {
		d.replaceOne(spares, rand.New(rand.NewPCG(seed, 0)))
	}
	done := map[scenario.Action]int{}
	for _, strike := range d.strikes {
		done[strike.Fault.Do] += len(strike.Hit)
	}
	if polite := done[scenario.Leave]; polite < 75 || polite > 125 || polite+done[scenario.Kill] != 400 {
		t.Errorf("got %v", done)
	}
}
