package conductor

import (
	"math/rand/v2"
	"testing"
	"time"
)

// frailties has one of 60 peers die every 10 s for an hour, and returns how frail a newcomer and the oldest peer then seem.
func frailties(mortal int) (newcomer, oldest float64) {
	random, now, s := rand.New(rand.NewPCG(1, 0)), time.Unix(1e9, 0), &stage{}
	c := &Conductor{stages: []*stage{s}}
	for range 60 {
		s.seats = append(s.seats, &seat{volunteer: &volunteer{presentAt: now}})
	}
	for range 360 {
		now = now.Add(10 * time.Second)
		victim := s.seats[random.IntN(mortal)].volunteer
		s.churn.mortality.note(now, victim, s.seats)
		victim.presentAt = now
	}
	c.poolMortality()
	return c.frailty(now, &volunteer{presentAt: now.Add(-30 * time.Second)}), c.frailty(now, s.seats[59].volunteer)
}

func TestTheRunShowsWhatTenureSaysOfAPeersRisk(t *testing.T) {
	if newcomer, oldest := frailties(15); newcomer < 10*oldest {
		t.Errorf("where a few come and go, a newcomer has a frailty of %.2f, and one that stays %.2f", newcomer, oldest)
	}
	if newcomer, oldest := frailties(60); max(newcomer/oldest, oldest/newcomer) > 1.5 {
		t.Errorf("where deaths strike at random, a newcomer has a frailty of %.2f, and another %.2f", newcomer, oldest)
	}
}
