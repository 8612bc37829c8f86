package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
)

// probedStage has long uploads left, and has never filled the downlinks of its last five peers.
func probedStage(t *testing.T) *script {
	s := newScript(t, fastLink, fastLink, fastLink, slowLink, slowLink, slowLink, slowLink, slowLink)
	s.play(time.Second, waiting)
	for i, seat := range s.seats[3:] {
		seat.down = bandwidth.Recall(slowLink, slowLink/float64(2+i), 0, false)
	}
	s.links()
	s.uploadsTake = time.Minute
	return s
}

func TestTheSlowestUnfilledLinksAreProbedAFewAtATime(t *testing.T) {
	s := probedStage(t)
	for turn, want := range [][]int{{downlink(7), downlink(6), downlink(5)}, {downlink(4), downlink(3)}, nil} {
		if probed := s.probedLinks(s.now.Add(time.Duration(turn) * probeFor)); !slices.Equal(probed, want) {
			t.Errorf("turn %d probes the links %v, want %v", turn, probed, want)
		}
	}
}

func TestAProbeThatTheUploadsCutShortGivesUpItsUntestedLeap(t *testing.T) {
	s := probedStage(t)
	gauge := s.numbered.gauges[s.probedLinks(s.now)[0]]
	gauge.Try(s.now, fastLink)
	s.uploadsTake = probeFor
	if probed := s.probedLinks(s.now.Add(time.Second)); len(probed) > 0 || gauge.Rate() > slowLink {
		t.Errorf("the links %v are probed, and one is believed to carry %v Mbit/s", probed, gauge.LogValue())
	}
}
