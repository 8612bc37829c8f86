package forecast

import (
	"math"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

const chunks = 100

// roundOf has a member for each rate, which is in vectors a second, both ways.
func roundOf(rates ...float64) Round {
	r := Round{Chunks: chunks, ChunkBytes: 1.0 / chunks, Notice: 3}
	for _, rate := range rates {
		r.Peers, r.Rates = append(r.Peers, Peer{Sends: true, Receives: true}), append(r.Rates, rate, rate)
	}
	return r
}

func piece(owner, mirror, from, to int) allreduce.Piece {
	return allreduce.Piece{Slice: allreduce.Slice{Owner: owner, From: from, To: to}, Mirror: mirror}
}

// progressed has the peers follow a layout, with some share of every flow left.
func progressed(r Round, layout Layout, left float64) Round {
	r.Layout, r.Flows = layout, r.Route(layout)
	for i := range r.Flows {
		r.Flows[i].Parts.Left *= left
		r.Flows[i].Replies.Left *= left
	}
	return r
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(math.Abs(got-want) < 1e-9) {
		t.Errorf("%s is %v, not %v", what, got, want)
	}
}

func TestAnOwnerMovesItsVectorAndItsSliceForEverybodyElse(t *testing.T) {
	f := roundOf(1, 1, 1, 1).Forecast(Layout{piece(0, Nobody, 0, 75), piece(1, Nobody, 75, chunks)})
	near(t, "the end", f.End, 1+(4-2)*0.75)
	near(t, "a second download", f.Again, 3*0.75)
	near(t, "a plain member's own upload", f.Members[2].Sent, 1)
	near(t, "its arrival, behind the larger owner's downlink", f.Members[2].Arrives, 3*0.75)
}

func TestResultsWaitForTheLastHandIn(t *testing.T) {
	r := roundOf(100, 10, 0.5)
	r.Peers[1].ReadyIn = 5
	near(t, "the end", r.Forecast(Layout{piece(0, Nobody, 0, chunks)}).End, 5+2)
}

func TestRolesAreSeparate(t *testing.T) {
	r := roundOf(2, 1, 1, 0.1)
	r.Peers[0] = Peer{} // it only owns
	r.Rates[Downlink(3)], r.Peers[3].Sends = 1, false
	f := r.Forecast(Layout{piece(0, Nobody, 0, chunks)})
	near(t, "the owner's downlink", f.Loads[Downlink(0)], 2.0/2)
	near(t, "the end", f.End, 3.0/2)
}

func TestALaggingDownloadSetsNoEnd(t *testing.T) {
	r := roundOf(100, 1, 1)
	r.Rates[Downlink(2)], r.Peers[2].Lagging = 0.01, true
	f := r.Forecast(Layout{piece(0, Nobody, 0, chunks)})
	near(t, "the end", f.End, 1)
	near(t, "its own result", f.Members[2].Whole, 100)
}

func TestCoarserPartsTakeFewerBytes(t *testing.T) {
	r := roundOf(100, 1)
	r.Peers[1].PartBytes = r.ChunkBytes * (0.5 + 0.5/4)
	near(t, "the upload", r.Forecast(Layout{piece(0, Nobody, 0, chunks)}).Uploaded, 0.5+0.5/4)
}

func TestOneOwnerForTwoGroupsNeedsNoHop(t *testing.T) {
	r := roundOf(100, 100, 1, 1)
	r.Peers[1].Group, r.Peers[3].Group, r.RoundTrip = 1, 1, 1
	other := piece(1, Nobody, 0, chunks)
	other.Group = 1
	linked := r.Forecast(Layout{piece(0, Nobody, 0, chunks), other})
	other.Owner = 0
	near(t, "the hop", linked.End-r.Forecast(Layout{piece(0, Nobody, 0, chunks), other}).End, hopTrips)
}

func TestOnlyTrafficThatLeavesASiteCrossesItsSharedLink(t *testing.T) {
	r := roundOf(100, 100, 100, 100)
	r.Shared, r.Rates = []int{8, 8, 0, 0}, append(r.Rates, 1, 1)
	near(t, "the end", r.Forecast(Layout{piece(0, Nobody, 0, chunks)}).End, 2)
}

func TestAMirrorSparesThoseWhosePartsItHas(t *testing.T) {
	r := roundOf(100, 100, 1, 1)
	r.Peers[2].Copied = true
	r = progressed(r, Layout{piece(0, 1, 0, chunks)}, 0.25)
	r.Retrying = true
	f := r.Forecast(Layout{piece(1, Nobody, 0, chunks)})
	near(t, "the upload of the one that was copied", f.Members[2].Sent, 0.25)
	near(t, "that of the other", f.Members[3].Sent, 1)
}

func TestTheDeadAreLostOnlyIfTheirPartsAreNeededAgain(t *testing.T) {
	layout := Layout{piece(0, Nobody, 0, chunks)}
	r := progressed(roundOf(100, 100, 1, 1), layout, 0)
	r.Peers[3].Gone, r.Retrying = true, true
	if lost := r.Forecast(layout).Lost; lost != nil {
		t.Errorf("under the same layout, %v are lost", lost)
	}
	if lost := r.Forecast(Layout{piece(1, Nobody, 0, chunks)}).Lost; !slices.Equal(lost, []int{3}) {
		t.Errorf("under another, %v are lost", lost)
	}
}

func TestTheRiskOfOnePeerIsItsChanceOfDyingTimesTheRepair(t *testing.T) {
	r := roundOf(1000, 0.025)
	r.Rates[Downlink(1)], r.Peers[1].Hazard = 1.0/7, 1e-4
	f := r.Forecast(Layout{piece(0, Nobody, 0, chunks)})
	// Only a death in the last 10 s of 40 delays the round, and by 5 s on average.
	if risk, want := f.Risk(make([]bool, 2)), 1e-4*10*5; math.Abs(risk/want-1) > 0.02 {
		t.Errorf("the risk is %v, not %v", risk, want)
	}
}

func TestResultsWaitWhileADeathIsLikelyAndThereIsTime(t *testing.T) {
	for _, c := range []struct {
		hazard, left float64
		wait         bool
	}{{0.02, 1, true}, {0.001, 1, false}, {0.2, 0.2, false}} {
		r, layout := roundOf(100, 0.25), Layout{piece(0, Nobody, 0, chunks)}
		r.Rates[Uplink(1)], r.Peers[1].Hazard = 0.025, c.hazard
		if f := progressed(r, layout, c.left).Forecast(layout); f.ResultsCanWait() != c.wait {
			t.Errorf("%+v: the uploads take %.1f s, and a result %.1f", c, f.Uploaded, f.Again)
		}
	}
}
