package observe

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A Pace is who or what a round waits for.
type Pace struct {
	// Kind is "uplink", "downlink", "path", "port", "trainer", "repair", "takeover", "microbatches" or "unknown".
	Kind string `json:"kind"`
	Who
	Mbit  float32 `json:"mbit,omitempty"`
	NeedS float64 `json:"need_s,omitempty"`
	// Cause is why a link carries no more, unless that is just its speed.
	Cause string `json:"cause,omitempty"`
	// Text names it, and Advice says what would help.
	Text   string `json:"text"`
	Advice string `json:"advice,omitempty"`
}

// Links within this of the slowest are as slow, for all that the estimates can tell.
const alike = 0.8

// A hand-in within this of the round's start is not late.
const noticedS = 0.5

// slowest returns the link that needs longest for its part in the attempt, or nil.
func (l links) slowest() (pace *Pace) {
	consider := func(kind string, seat *pb.Glance_Seat, link *pb.Glance_Link) {
		if need := needS(link); need > 0 && (pace == nil || need > pace.NeedS) {
			pace = &Pace{Kind: kind, Who: whoIs(seat.Id, seat.Name), Mbit: inMbit(link), NeedS: need, Cause: link.Cause}
		}
	}
	anyMeasured := slices.ContainsFunc(l.seats, (*pb.Glance_Seat).GetMeasured)
	for _, seat := range l.seats {
		if anyMeasured && !seat.Measured {
			continue // a newcomer's link is only a guess, and a cautious one
		}
		consider("uplink", seat, seat.Up)
		consider("downlink", seat, seat.Down)
		consider("path", seat, seat.Path)
		if seat.Port > 0 && int(seat.Port) <= len(l.ports) {
			consider("port", seat, l.ports[seat.Port-1].Up)
			consider("port", seat, l.ports[seat.Port-1].Down)
		}
	}
	if pace != nil {
		pace.NeedS, pace.Text = rounded(pace.NeedS), fmt.Sprintf("the %s Mbit/s %s of %s", Figure(pace.Mbit), pace.Kind, pace.Name)
		if pace.Cause != "" {
			pace.Text += ", which " + pace.Cause
		}
		if pace.Kind == "port" {
			pace.Text = fmt.Sprintf("the %s Mbit/s port that %s shares with its neighbours", Figure(pace.Mbit), pace.Name)
		}
	}
	return pace
}

// explain says what a committed round waited for.
func (l links) explain(round *Round, t *Timeline) *Pace {
	// Round trips, headers and headroom come on top of any link's time.
	const usual, most, latencyS = 1.25, 1.4, 1
	pace := l.slowest()
	if pace == nil {
		return nil
	}
	if late := l.latest(t.Lanes); late != nil && late.NeedS > usual*pace.NeedS {
		pace = late
	}
	switch {
	case round.WaitS < usual*pace.NeedS+latencyS:
	case t.hasTakeover():
		return &Pace{Kind: "takeover", Text: "a coordinator to take over as conductor", Advice: "The last one's log says why it stopped."}
	case round.Attempts > 1:
		return repairAfter(t.Events)
	case round.WaitS > most*pace.NeedS+latencyS:
		return &Pace{Kind: "unknown", Text: "something other than the peers' links", Advice: fmt.Sprintf(
			"The slowest link needed only %s. Look in the timeline for a peer that stalled: its path, processor or disk may be slow.", Duration(pace.NeedS))}
	}
	if pace.Advice == "" {
		pace.Advice = l.advise(pace, round.FloorS)
	}
	return pace
}

// latest returns the trainer whose hand-in could be uploaded last, if it came late.
func (l links) latest(lanes []*Lane) (pace *Pace) {
	handedInS := map[uint64]float64{} // the first time: a peer that restarts hands in again
	for _, lane := range lanes {
		if lane.HandedInS != nil {
			handedInS[lane.id] = *lane.HandedInS
		}
	}
	for _, seat := range l.seats {
		lateS := handedInS[seat.Id]
		if need := rounded(lateS + l.ownS(seat)); lateS > noticedS && (pace == nil || need > pace.NeedS) {
			pace = &Pace{Kind: "trainer", Who: whoIs(seat.Id, seat.Name), NeedS: need}
			pace.Text = fmt.Sprintf("the trainer of %s, which handed in %s after the first", pace.Name, Duration(lateS))
			pace.Advice = "Give it a smaller batch, or the run a global batch or a shorter deadline."
		}
	}
	return pace
}

func repairAfter(events []Event) *Pace {
	pace := &Pace{Kind: "repair", Text: "a repair", Advice: "Everybody had to download the result again."}
	for _, event := range events {
		if event.Kind == "drop" {
			pace.Who, pace.Text = event.Who, fmt.Sprintf("a repair after %s was dropped, %s into the round", event.Name, Duration(event.AtS))
		}
	}
	return pace
}

func (l links) advise(pace *Pace, floorS float64) string {
	need := "It needs " + Duration(pace.NeedS)
	if floorS > 0 && floorS < alike*pace.NeedS {
		return fmt.Sprintf("%s for too large a slice. With slices that suit the links, the round could take %s.", need, Duration(floorS))
	}
	slow := func(seat *pb.Glance_Seat) bool { return l.ownS(seat) > alike*pace.NeedS }
	count, named := 0, false
	for _, seat := range l.seats {
		if slow(seat) {
			count, named = count+1, named || identity.FormatID(seat.Id) == pace.ID
		}
	}
	switch withoutS := l.floorS(slow); {
	case pace.Kind == "port":
		return need + " for all that crosses it."
	case pace.Kind == "path":
		return need + ". Both ends could carry more, so the limit is somewhere between them."
	case !named || pace.Kind != "uplink":
		return need + ", and the slices are balanced: only faster links, more peers that can be dialled or fewer bytes would help."
	case withoutS == 0:
		return need + " for its own vector."
	case count == 1:
		return fmt.Sprintf("%s for its own vector. Without it, the floor would be %s.", need, Duration(withoutS))
	default:
		return fmt.Sprintf("%s for its own vector. Without the stage's %d uplinks that are as slow, the floor would be %s.", need, count, Duration(withoutS))
	}
}

// pacing returns the slowest round of the last step, up to a given one, that the record saw.
func (r *Record) pacing(step uint64) (slowest *Round) {
	for _, round := range r.rounds {
		if round.Step > step || round.Pace == nil {
			continue
		}
		if slowest == nil || cmp.Or(cmp.Compare(round.Step, slowest.Step), cmp.Compare(round.WaitS, slowest.WaitS)) > 0 {
			slowest = round
		}
	}
	if slowest == nil || slowest.PipingS <= slowest.WaitS {
		return slowest
	}
	return r.narrowest(*slowest)
}

// narrowest blames a step that was mostly microbatches on the stage that could carry the fewest.
func (r *Record) narrowest(averaging Round) *Round {
	narrowest := new(averaging)
	for _, round := range r.rounds {
		if round.Step == averaging.Step && round.MicrobatchesPerS > 0 && (narrowest.MicrobatchesPerS == 0 || round.MicrobatchesPerS < narrowest.MicrobatchesPerS) {
			narrowest = new(*round)
		}
	}
	narrowest.Pace = &Pace{
		Kind: "microbatches", Text: fmt.Sprintf("the microbatches, of which the stage can carry only %s a second", Figure(narrowest.MicrobatchesPerS)),
		Advice: fmt.Sprintf("They took %s, so more or faster peers there would help. Averaging then took %s, and waited for %s.",
			Duration(averaging.PipingS), Duration(averaging.WaitS), averaging.Pace.Text),
	}
	return narrowest
}
