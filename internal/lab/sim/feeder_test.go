package sim

import (
	"testing"
	"time"
)

// oneFeeder leaves nearly all of the first stage to one fast worker, as the real job does.
func oneFeeder(s troupe) {
	for _, m := range s[0][1:] {
		slower(m, 100)
	}
	s[0][0].computeTakes, s[0][0].up.rate = 40*time.Millisecond, 100e3
}

func TestABadVolunteerBehindALoneFeederCostsNoStep(t *testing.T) {
	t.Parallel()
	calm := playTroupe(t, true, oneFeeder)
	for name, script := range map[string]func(troupe){
		"a trainer 100 times slower": func(s troupe) { slower(s[1][1], 100) },
		"an uplink 10 times slower":  func(s troupe) { s[1][1].up.rate /= 10 },
		"a hang with an open sum":    func(s troupe) { s[1][1].w.after(33*time.Second, func() { s[1][1].habits.hungUntil = never }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if times := float64(playTroupe(t, true, oneFeeder, script)) / float64(calm); times > 3 {
				t.Errorf("steps take %.2f times the calm ones", times)
			}
		})
	}
}
