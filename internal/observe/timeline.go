package observe

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Timeline is a round in detail. Its times count from the first hand-in.
type Timeline struct {
	Round
	Open bool `json:"open"`
	// BinS is the time that each of a lane's figures covers. It doubles as the round goes on.
	BinS        float64 `json:"bin_s"`
	Lanes       []*Lane `json:"lanes"`
	FirstSlices []Slice `json:"first_slices"`
	Slices      []Slice `json:"slices"`
	Events      []Event `json:"events"`

	// While it is open: the latest glance at it.
	epoch, vectorBytes uint64
	stage              *pb.Glance_Stage
}

// A Lane is one seat's part in a round.
type Lane struct {
	Who
	UpMbit    float32  `json:"up_mbit"`
	DownMbit  float32  `json:"down_mbit"`
	HandedInS *float64 `json:"handed_in_s,omitempty"`
	DroppedS  float64  `json:"dropped_s,omitempty"`
	Drop      string   `json:"drop,omitempty"`
	// Up and Down say how full each link was in each bin, in percent.
	Up   []byte `json:"up"`
	Down []byte `json:"down"`

	id uint64
}

// A Slice is what the peer in a lane owned, as parts of the vector.
type Slice struct {
	Group int     `json:"group"`
	Lane  int     `json:"lane"`
	From  float32 `json:"from"`
	To    float32 `json:"to"`
}

// An Event is a "drop", a "return", a "repair", a "move" of slices or a "takeover".
type Event struct {
	AtS  float64 `json:"at_s"`
	Kind string  `json:"kind"`
	Who
	Text string `json:"text"`
}

const (
	firstBinS  = 0.25
	mostBins   = 64
	mostEvents = 100
)

func (t *Timeline) see(glance *pb.Glance, stage *pb.Glance_Stage) {
	before := t.stage
	sameSeat := func(lane *Lane, seat *pb.Glance_Seat) bool { return lane.id == seat.Id }
	if !slices.EqualFunc(t.Lanes, stage.Seats, sameSeat) { // a new plan, before the round began
		*t, before = Timeline{Round: t.Round, Open: true, BinS: firstBinS}, nil
		for _, seat := range stage.Seats {
			t.Lanes = append(t.Lanes, &Lane{id: seat.Id})
		}
	} else if t.WaitS > 0 && stage.ElapsedMs == nil {
		return // a new conductor does not know yet that the round has begun
	}
	t.Plan, t.Attempts, t.PipingS = stage.Plan, int(stage.Attempt), max(t.PipingS, inSeconds(stage.GetPipingMs()))
	seenS := t.WaitS
	t.WaitS = max(t.WaitS, inSeconds(stage.GetElapsedMs()))
	for t.WaitS > t.BinS*mostBins {
		t.widenBins()
	}
	if len(stage.Slices) > 0 {
		t.Slices = t.slicesOf(stage.Slices)
	}
	if t.FirstSlices == nil || t.WaitS == 0 {
		t.FirstSlices = t.Slices
	}
	carried := 0.0
	for i, seat := range stage.Seats {
		t.seeSeat(t.Lanes[i], seat, glance.Epoch != t.epoch)
		carried += float64(seat.MicrobatchesPerS)
	}
	t.MicrobatchesPerS = max(t.MicrobatchesPerS, rounded(carried))
	if t.WaitS > 0 && before != nil {
		t.noteChanges(glance.Epoch, t.WaitS-seenS, before, stage)
	}
	t.epoch, t.vectorBytes, t.stage = glance.Epoch, glance.VectorBytes, stage
}

func (t *Timeline) seeSeat(lane *Lane, seat *pb.Glance_Seat, afterGap bool) {
	if lane.Name == "" {
		lane.Who = whoIs(seat.Id, seat.Name)
	}
	if seat.Drop == nil || t.WaitS == 0 {
		lane.UpMbit, lane.DownMbit = inMbit(seat.Up), inMbit(seat.Down)
	}
	if seat.HandedInMs != nil && lane.HandedInS == nil {
		lane.HandedInS = new(inSeconds(*seat.HandedInMs))
	}
	t.noteDrop(lane, seat.Drop, inSeconds(seat.DroppedMs))
	if t.WaitS > 0 {
		bins := min(mostBins, 1+int(t.WaitS/t.BinS))
		for afterGap && len(lane.Up) < bins-1 {
			lane.Up, lane.Down = append(lane.Up, 0), append(lane.Down, 0)
		}
		lane.Up, lane.Down = filled(lane.Up, bins, seat.Up), filled(lane.Down, bins, seat.Down)
	}
}

// filled brings a lane's figures up to the present.
func filled(figures []byte, bins int, link *pb.Glance_Link) []byte {
	percent := byte(min(100, 100*float64(link.GetUsedRate())/max(1, float64(link.GetRate()))))
	if len(figures) == bins {
		figures[bins-1] = (figures[bins-1] + percent) / 2
	}
	for len(figures) < bins {
		figures = append(figures, percent)
	}
	return figures
}

func (t *Timeline) widenBins() {
	halved := func(figures []byte) []byte {
		for i := 0; i < len(figures); i += 2 {
			figures[i/2] = (figures[i] + figures[min(i+1, len(figures)-1)]) / 2
		}
		return figures[:(len(figures)+1)/2]
	}
	t.BinS *= 2
	for _, lane := range t.Lanes {
		lane.Up, lane.Down = halved(lane.Up), halved(lane.Down)
	}
}

func (t *Timeline) noteDrop(lane *Lane, drop *pb.Drop, atS float64) {
	switch {
	case drop == nil && lane.Drop != "":
		lane.Drop, lane.DroppedS = "", 0
		t.add(Event{t.WaitS, "return", lane.Who, "was let in"})
	case drop != nil && lane.Drop == "":
		lane.Drop, lane.DroppedS = Printable(drop.Detail), atS
		if drop.Reason != pb.Drop_REASON_RESTING {
			t.add(Event{atS, "drop", lane.Who, "was dropped: " + lane.Drop})
		}
	}
}

func (t *Timeline) noteChanges(epoch uint64, gapS float64, before, now *pb.Glance_Stage) {
	same := func(a, b *pb.Slice) bool { return a.Owner == b.Owner && a.To == b.To }
	switch {
	case epoch != t.epoch:
		t.add(Event{AtS: t.WaitS, Kind: "takeover", Text: "A coordinator took over as conductor. Nothing is known of the " + Duration(gapS) + " before"})
	case now.Attempt > before.Attempt:
		t.noteRepair(int(now.Attempt))
	case before.ElapsedMs != nil && len(before.Slices) > 0 && !slices.EqualFunc(before.Slices, now.Slices, same):
		t.add(Event{AtS: t.WaitS, Kind: "move", Text: "Slices moved to other owners"})
	}
}

func (t *Timeline) noteRepair(attempt int) {
	t.add(Event{AtS: t.WaitS, Kind: "repair", Text: fmt.Sprintf("Attempt %d reduces the kept parts again", attempt)})
}

// add leaves out what happened before the round.
func (t *Timeline) add(event Event) {
	if event.AtS > 0 && len(t.Events) < mostEvents {
		t.Events = append(t.Events, event)
	}
}

func (t *Timeline) slicesOf(cut []*pb.Slice) (shown []Slice) {
	laneOf, chunks := make(map[uint64]int, len(t.Lanes)), chunksIn(cut)
	for i, lane := range t.Lanes {
		laneOf[lane.id] = i
	}
	for _, slice := range cut {
		if lane, seated := laneOf[slice.Owner]; seated {
			shown = append(shown, Slice{int(slice.Group), lane, float32(slice.From) / chunks, float32(slice.To) / chunks})
		}
	}
	return shown
}

func chunksIn(cut []*pb.Slice) float32 {
	chunks := uint32(1)
	for _, slice := range cut {
		chunks = max(chunks, slice.To)
	}
	return float32(chunks)
}

// close completes the timeline from the receipt, and the round from the timeline.
func (t *Timeline) close(round *Round, receipt *pb.Receipt) {
	t.noteLastHandIns(receipt)
	t.WaitS = round.WaitS
	for _, drop := range receipt.Dropped {
		if i := slices.IndexFunc(t.Lanes, func(lane *Lane) bool { return lane.id == drop.Id }); i >= 0 {
			t.noteDrop(t.Lanes[i], drop, t.WaitS)
		}
	}
	if round.Attempts > t.Attempts {
		t.noteRepair(round.Attempts)
	}
	slices.SortStableFunc(t.Events, func(a, b Event) int { return cmp.Compare(a.AtS, b.AtS) })
	t.FirstSlices, t.Slices = t.slicesOf(receipt.FirstSlices), t.slicesOf(receipt.Slices)
	round.PipingS, round.MicrobatchesPerS = t.PipingS, t.MicrobatchesPerS
	if round.Aborted == "" && receipt.Plan == t.Plan {
		links := newLinks(t.stage, t.vectorBytes)
		round.FloorS = links.floorS(nil)
		round.Pace = links.explain(round, t)
	}
	t.Round, t.Open, t.stage = *round, false, nil
}

// noteLastHandIns dates those that came after the last glance. On fast links, the round ends as soon as they have come.
func (t *Timeline) noteLastHandIns(receipt *pb.Receipt) {
	// Each report dates a hand-in anew, so even the first need not be at exactly 0.
	sawFirst := slices.ContainsFunc(t.Lanes, func(lane *Lane) bool { return lane.HandedInS != nil && *lane.HandedInS <= noticedS })
	if !sawFirst || t.hasTakeover() {
		return
	}
	for _, lane := range t.Lanes {
		counted := func(member *pb.Receipt_Member) bool { return member.Id == lane.id }
		if lane.HandedInS == nil && slices.ContainsFunc(receipt.Members, counted) {
			lane.HandedInS = new(t.WaitS)
		}
	}
}

func (t *Timeline) hasTakeover() bool {
	return slices.ContainsFunc(t.Events, func(event Event) bool { return event.Kind == "takeover" })
}

// Timeline returns a round in detail, or nil if it is not kept.
func (r *Record) Timeline(stage int, step uint64) *Timeline { return r.timelines[turn{stage, step}] }

// Timelines returns all that are kept, in no order.
func (r *Record) Timelines() iter.Seq[*Timeline] { return maps.Values(r.timelines) }

// forgetTimelines drops the oldest step's, until the rest fit.
func (r *Record) forgetTimelines() {
	for {
		lanes, oldest := 0, (*Timeline)(nil)
		for at, timeline := range r.timelines {
			lanes += len(timeline.Lanes)
			if at.step < r.glance.Stages[at.stage].Step && (oldest == nil || at.step < oldest.Step) {
				oldest = timeline
			}
		}
		if oldest == nil || (lanes <= mostLanes && len(r.timelines) <= mostRounds+len(r.latest)) {
			return
		}
		delete(r.timelines, turn{oldest.Stage, oldest.Step})
	}
}
