package pacing

import (
	"math"
	"testing"
	"time"
)

// settle has senders use what they are granted, up to what they want, and returns what each then sends. Rates are parts of the downlink.
func settle(others float64, steps []uint64, wants ...float64) (sent []float64, all float64) {
	const rate, tick = 1e6, 100 * time.Millisecond
	var d Downlink
	claims := make([]*Claim, len(wants))
	for i := range claims {
		claims[i] = &Claim{}
	}
	for range 50 {
		d.Take(int(others * rate * tick.Seconds()))
		sent, all = nil, 0
		for i, c := range claims {
			sends := min(c.Grant, wants[i]*rate)
			c.Use(steps[i], int(sends*tick.Seconds()))
			sent, all = append(sent, sends/rate), all+sends/rate
		}
		d.Divide(tick, rate, claims)
	}
	return sent, all
}

func TestGrantsFillADownlinkAndNoMore(t *testing.T) {
	for _, wants := range [][]float64{{9}, {9, 9, 9, 9}, {9, 0.1, 0.05}, {9, 9, 0}} {
		for _, others := range []float64{0, 0.4} {
			sent, all := settle(others, make([]uint64, len(wants)), wants...)
			if all+others < 0.85 || all+others > 1.1 {
				t.Errorf("beside %v, those that want %v send %.2f", others, wants, sent)
			}
			for i, want := range wants {
				if want < 1 && math.Abs(sent[i]-want) > 0.01 {
					t.Errorf("beside %v, those that want %v send %.2f", others, wants, sent)
				}
			}
		}
	}
}

func TestAnOlderStepsParcelsHaveMostOfAFullDownlink(t *testing.T) {
	if sent, _ := settle(0, []uint64{7, 8}, 9, 9); sent[0] < 2*sent[1] {
		t.Errorf("they send %.2f", sent)
	}
}

func TestARoundDoesNotStopParcels(t *testing.T) {
	if _, all := settle(1, []uint64{7, 7}, 9, 9); all < 0.4 {
		t.Errorf("they have %.2f of the downlink", all)
	}
}
