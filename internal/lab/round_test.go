package lab

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/trainer"
)

func TestARoundWaitsOnlyForMembersThatCanAnswer(t *testing.T) {
	r := newRound(2, 1)
	for i, name := range []string{"quick", "slow", "paused", "restarted", "dropped"} {
		moment := r.observe(history.Event{Kind: history.HandIn, Step: 2, Name: name})
		if (moment == scenario.AtHandIn) != (i == 0) {
			t.Errorf("hand-in %d reached the moment %q", i, moment)
		}
	}
	r.struck["restarted"] = true
	away := map[string]bool{"paused": true}
	receipt := &trainer.Receipt{Members: []trainer.Member{
		{Name: "quick"}, {Name: "slow", Unconfirmed: true}, {Name: "paused"}, {Name: "restarted", Unconfirmed: true},
	}}
	reply := func(step uint64, name string) scenario.Moment {
		return r.observe(history.Event{Kind: history.Reply, Op: trainer.OpAverage, Step: step, Name: name, Receipt: receipt})
	}

	if reply(1, "slow"); r.decided() {
		t.Error("an earlier step's answer decided the round")
	}
	if moment := reply(2, "quick"); moment != scenario.AtCommit || !r.decided() || r.answered(away) {
		t.Error("the first answer must decide the round, but not end it")
	}
	if reply(2, "slow"); !r.answered(away) {
		t.Error("the round waits for a peer that is paused, behind or no member")
	}
}

func TestAnUploadIsOfAChosenPeersGradientOrElseTheRoundsEnd(t *testing.T) {
	r := newRound(2, 1)
	r.observe(history.Event{Kind: history.HandIn, Step: 2, Name: "other", Weight: 1})
	r.observe(history.Event{Kind: history.HandIn, Step: 2, Name: "idle"})
	r.observe(history.Event{Kind: history.HandIn, Step: 1, Name: "chosen", Weight: 1})
	if !r.uploadBy([]string{"idle", "chosen"}).IsZero() {
		t.Error("neither has uploaded a gradient of the step")
	}
	r.observe(history.Event{Kind: history.HandIn, Step: 2, Name: "chosen", Weight: 1})
	r.ended = time.Now().Add(time.Hour)
	if at := r.uploadBy([]string{"idle", "chosen"}); at.IsZero() || !at.Before(r.ended) || !r.uploadBy([]string{"idle"}).Equal(r.ended) {
		t.Errorf("the upload is at %v, and the end at %v", at, r.ended)
	}
}

func TestTheLastStepIsTheNewestDecidedOneWithAWorker(t *testing.T) {
	f := finished{}
	f.add(2, 7, 3)
	f.add(2, 7, 1) // a second request
	f.add(3, 7, 0)
	f.add(4, 8, 5) // ahead
	if got := f.last(newRound(4, 1).lastDecided()); len(got) != 1 || got[7] != 4 {
		t.Errorf("got %v", got)
	}
}
