package watch

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/slicing"
)

// A Pace is who or what a round waits for.
type Pace struct {
	// Kind is "uplink", "downlink", "port", "trainer", "repair", "takeover", "microbatches" or "unknown".
	Kind string `json:"kind"`
	Who
	Mbit  float32 `json:"mbit,omitempty"`
	NeedS float64 `json:"need_s,omitempty"`
	// Text names it, and Advice says what would help.
	Text   string `json:"text"`
	Advice string `json:"advice,omitempty"`
}

// Links within this of the slowest are as slow, for all that the estimates can tell.
const alike = 0.8

// links are those of the members that work in a stage's open attempt.
type links struct {
	seats       []*pb.Glance_Seat
	ports       []*pb.Glance_Port
	vectorBytes float64
}

func newLinks(stage *pb.Glance_Stage, vectorBytes uint64) links {
	idle := func(seat *pb.Glance_Seat) bool { return seat.Drop != nil || seat.Silent }
	return links{slices.DeleteFunc(slices.Clone(stage.Seats), idle), stage.Ports, float64(vectorBytes)}
}

func needS(link *pb.Glance_Link) float64 {
	if link.GetRate() == 0 {
		return 0
	}
	return float64(link.Bytes) / float64(link.Rate)
}

// ownS is the time that a peer needs to upload its own vector, which no slicing can shorten.
func (l links) ownS(seat *pb.Glance_Seat) float64 {
	if !seat.Contributes {
		return 0
	}
	return l.vectorBytes / max(1, float64(seat.Up.GetRate()))
}

// floorS is the least time in which the estimated links could move the bytes, with the best slices and no round
// trips. It is 0 if they could not. The peers for which without is true are left out.
func (l links) floorS(without func(*pb.Glance_Seat) bool) float64 {
	rate := func(link *pb.Glance_Link) float64 { return cmp.Or(float64(link.GetRate()), math.Inf(1)) }
	problem := slicing.Problem{Bytes: l.vectorBytes}
	for _, port := range l.ports {
		problem.Ports = append(problem.Ports, slicing.Port{Up: rate(port.Up), Down: rate(port.Down)})
	}
	for _, seat := range l.seats {
		if without == nil || !without(seat) {
			problem.Peers = append(problem.Peers, slicing.Peer{
				Up: float64(seat.Up.GetRate()), Down: float64(seat.Down.GetRate()), Group: int(seat.Group),
				Contributes: seat.Contributes, Aggregates: seat.Aggregates, Port: int(seat.Port),
			})
		}
	}
	solution, err := slicing.Minimax(problem)
	if err != nil || len(problem.Peers) < 2 {
		return 0
	}
	return rounded(solution.Seconds)
}

// slowest returns the link that needs longest for its part in the attempt, or nil.
func (l links) slowest() (pace *Pace) {
	consider := func(kind string, seat *pb.Glance_Seat, link *pb.Glance_Link) {
		if need := needS(link); need > 0 && (pace == nil || need > pace.NeedS) {
			pace = &Pace{Kind: kind, Who: whoIs(seat.Id, seat.Name), Mbit: inMbit(link), NeedS: need}
		}
	}
	anyMeasured := slices.ContainsFunc(l.seats, (*pb.Glance_Seat).GetMeasured)
	for _, seat := range l.seats {
		if anyMeasured && !seat.Measured {
			continue // a newcomer's link is only a guess, and a cautious one
		}
		consider("uplink", seat, seat.Up)
		consider("downlink", seat, seat.Down)
		if seat.Port > 0 && int(seat.Port) <= len(l.ports) {
			consider("port", seat, l.ports[seat.Port-1].Up)
			consider("port", seat, l.ports[seat.Port-1].Down)
		}
	}
	if pace != nil {
		pace.NeedS, pace.Text = rounded(pace.NeedS), fmt.Sprintf("the %s Mbit/s %s of %s", Figure(pace.Mbit), pace.Kind, pace.Name)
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
	case slices.ContainsFunc(t.Events, func(event Event) bool { return event.Kind == "takeover" }):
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
	const noticedS = 0.5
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
			pace.Advice = "Give it a smaller batch, or the run a shorter deadline."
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
