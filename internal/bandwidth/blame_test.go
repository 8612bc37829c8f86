package bandwidth_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// butterfly returns a flow from each peer to each other. Link 2i is peer i's uplink, and 2i+1 its downlink.
func butterfly(t *rapid.T) (suspicion []float64, delays []bandwidth.Delay) {
	peers := rapid.IntRange(3, 12).Draw(t, "peers")
	for from := range peers {
		for to := range peers {
			if from != to {
				delays = append(delays, bandwidth.Delay{Links: []int{2 * from, 2*to + 1}})
			}
		}
	}
	return rapid.SliceOfN(rapid.Float64Range(1, 2), 2*peers, 2*peers).Draw(t, "suspicion"), delays
}

func suspects(witnesses int, suspicion ...float64) (links []bandwidth.Suspect) {
	for _, s := range suspicion {
		links = append(links, bandwidth.Suspect{Suspicion: s, Witnesses: witnesses})
	}
	return links
}

func drawLag(t *rapid.T) time.Duration {
	return bandwidth.CrowdedLag + time.Duration(rapid.IntRange(1, 2000).Draw(t, "lag"))*time.Millisecond
}

func TestBlameFindsTheOneFullLink(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		suspicion, delays := butterfly(t)
		full, want := rapid.IntRange(0, len(suspicion)-1).Draw(t, "full"), make([]time.Duration, len(suspicion))
		want[full] = drawLag(t)
		for i := range delays {
			if slices.Contains(delays[i].Links, full) {
				delays[i].Lag = want[full]
			}
		}
		if queues := bandwidth.Blame(suspects(2, suspicion...), delays); !slices.Equal(queues, want) {
			t.Fatalf("queues %v, want %v", queues, want)
		}
		if slices.ContainsFunc(delays, func(d bandwidth.Delay) bool { return d.Lag != 0 }) {
			t.Fatalf("unexplained: %v", delays)
		}
	})
}

func TestBlameLeavesOneSlowPathToItself(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		suspicion, delays := butterfly(t)
		slow, lag := &delays[rapid.IntRange(0, len(delays)-1).Draw(t, "slow")], drawLag(t)
		slow.Lag = lag
		if queues := bandwidth.Blame(suspects(2, suspicion...), delays); slices.Max(queues) > 0 || slow.Lag != lag {
			t.Fatalf("queues %v leave the path %v of %v", queues, slow.Lag, lag)
		}
	})
}

func TestBlameForALoneFlowGoesToTheMoreSuspectEnd(t *testing.T) {
	queues := bandwidth.Blame(suspects(1, 1, 2, 9), []bandwidth.Delay{{Links: []int{0, 1}, Lag: time.Second}})
	if want := []time.Duration{0, time.Second, 0}; !slices.Equal(queues, want) {
		t.Errorf("queues %v, want %v", queues, want)
	}
}

// The last flow to a slow peer once had its healthy sender dropped.
func TestBlameSparesTheSendersOfASwampedReceiver(t *testing.T) {
	const receiver = 4
	var delays []bandwidth.Delay
	for sender := range receiver {
		delays = append(delays, bandwidth.Delay{Links: []int{sender, receiver}, Lag: time.Duration(1+sender) * time.Second})
	}
	queues := bandwidth.Blame(suspects(1, 1, 1, 1, 1, 1), delays)
	if queues[receiver] == 0 || slices.Max(queues[:receiver]) > 0 {
		t.Errorf("queues %v", queues)
	}
}
