package churn

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// frailties has one of 60 peers die every 10 s for an hour, and returns how frail a newcomer and the oldest peer then seem.
func frailties(mortal int) (newcomer, oldest float64) {
	random, now := rand.New(rand.NewPCG(1, 0)), time.Unix(1e9, 0)
	var tally Tally
	var lives []*Life
	for range 60 {
		lives = append(lives, new(Begin(now)))
	}
	for range 360 {
		now = now.Add(10 * time.Second)
		victim := lives[random.IntN(mortal)]
		tally.Watch(now, victim, Dead, slices.Values(lives))
		tally.Watch(now, victim, Alive, slices.Values(lives))
	}
	return tally.Frailty(now, new(Begin(now.Add(-30*time.Second)))), tally.Frailty(now, lives[59])
}

func TestTheRunShowsWhatTenureSaysOfAPeersRisk(t *testing.T) {
	if newcomer, oldest := frailties(15); newcomer < 10*oldest {
		t.Errorf("where a few come and go, a newcomer has a frailty of %.2f, and one that stays %.2f", newcomer, oldest)
	}
	if newcomer, oldest := frailties(60); max(newcomer/oldest, oldest/newcomer) > 1.5 {
		t.Errorf("where deaths strike at random, a newcomer has a frailty of %.2f, and another %.2f", newcomer, oldest)
	}
}

func TestASilenceCountsOnceAndByHowItEnds(t *testing.T) {
	for _, c := range []struct {
		signs           []Sign
		deaths, hiccups float64
	}{
		{[]Sign{Doubtful, Doubtful, Alive, Alive}, 0, 1},
		{[]Sign{Doubtful, Dead, Dead, Doubtful, Dead, Alive}, 1, 0},
		{[]Sign{Unmet, Dead, Alive}, 0, 0},
	} {
		var tally Tally
		life := &Life{}
		for _, sign := range c.signs {
			tally.Watch(time.Time{}, life, sign, slices.Values([]*Life{life}))
		}
		if tally.deaths != c.deaths || tally.hiccups != c.hiccups {
			t.Errorf("%v counts as %v deaths and %v hiccups", c.signs, tally.deaths, tally.hiccups)
		}
	}
}
