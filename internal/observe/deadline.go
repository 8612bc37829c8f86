package observe

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const (
	mbit = 1e6 / 8 // in bytes a second
	// homeUplink stands in for links that nobody has measured yet.
	homeUplink = 10 * mbit
	// slack is for headers, round trips and trainers that hand in a little late.
	slack = 1.25
)

// Requirement tells an organiser, before any volunteer has joined, which links a run's deadline asks for.
func Requirement(settings *pb.Settings) string {
	bytes, deadlineS := float64(settings.Values)*vector.ValueBytes, inSeconds(settings.DeadlineMs)
	if settings.TargetMs > 0 {
		return targetRequirement(float64(settings.Values), inSeconds(settings.TargetMs))
	}
	if settings.Noise > 0 {
		return noiseRequirement(settings.Noise)
	}
	if bytes == 0 {
		return fmt.Sprintf("Within the deadline of %s, a home uplink of %s Mbit/s can send a stage of %s million parameters. "+
			"A larger one needs faster links, a longer --deadline, or fewer bits: see --noise.",
			Duration(deadlineS), Figure(homeUplink/mbit), Figure(homeUplink*deadlineS/slack/vector.ValueBytes/1e6))
	}
	needed := slack * bytes / deadlineS
	text := fmt.Sprintf("To move %s MB within the deadline of %s, each volunteer needs %s Mbit/s each way.", Figure(bytes/1e6), Duration(deadlineS), Figure(needed/mbit))
	if needed > homeUplink {
		text += fmt.Sprintf(" A home uplink of %s Mbit/s cannot meet it; %s.", Figure(homeUplink/mbit), remedy(settings, deadlineS, bytes/homeUplink))
	}
	return text
}

func targetRequirement(values, targetS float64) string {
	upBytes, downBytes := allreduce.LeastPartBits.PerValue()/8, allreduce.LeastResultBits.PerValue()/8
	if values == 0 {
		return fmt.Sprintf("Within the target of %s, a home uplink of %s Mbit/s can send a stage of %s million parameters, at 1 bit a value. "+
			"`swarmweave plan --target` says what other links would do.", Duration(targetS), Figure(homeUplink/mbit), Figure(homeUplink*targetS/slack/upBytes/1e6))
	}
	return fmt.Sprintf("To meet the target of %s at 1 bit a value, each volunteer needs %s Mbit/s up and %s down. `swarmweave plan --target` says what more would buy.",
		Duration(targetS), Figure(slack*values*upBytes/targetS/mbit), Figure(slack*values*downBytes/targetS/mbit))
}

// remedy names the settings with which transfers that take needS would be in time.
func remedy(settings *pb.Settings, deadlineS, needS float64) string {
	text := fmt.Sprintf("--deadline %v would do", time.Duration(math.Ceil(slack*needS))*time.Second)
	coarsestS := needS * allreduce.LeastPartBits.PerValue() / quantize.Lossless
	if !allreduce.IsLossy(settings) && slack*coarsestS <= deadlineS {
		text += ", and so would a --target, with some loss"
	}
	return text
}

// missedDeadlines says so if the measured links of many of a stage's peers cannot meet the deadline.
// It speaks only of the stage that needs longest, since one remedy must do for all.
func (r *Record) missedDeadlines() (concerns []string) {
	deadlineS, longestS := r.deadlineS(), 0.0
	for index, stage := range r.glance.GetStages() {
		unknown := func(seat *pb.Glance_Seat) bool { return seat.Silent || (!seat.Measured && !isTooSlow(seat)) }
		l := links{slices.DeleteFunc(slices.Clone(stage.Seats), unknown), stage.Ports, float64(r.glance.VectorBytes)}
		late, needS := 0, 0.0
		for _, seat := range l.seats {
			ownS := max(l.ownS(seat), l.vectorBytes/max(1, float64(seat.Down.GetRate())))
			if needS = max(needS, ownS); isTooSlow(seat) || ownS > deadlineS {
				late++
			}
		}
		if len(stage.Seats) < 2 || float64(late) <= manyOut*float64(len(stage.Seats)) {
			continue
		}
		// Owners carry more than their own vector. And if the links would do, something else was slow.
		if needS = max(needS, l.floorS(nil)); slack*needS > deadlineS && needS > longestS {
			longestS, concerns = needS, []string{fmt.Sprintf(
				"The links of stage %d need %s, so at least %d of its %d peers cannot meet the deadline of %s. In a new run, %s. "+
					"`swarmweave set` changes the deadline of this one.",
				index, Duration(needS), late, len(stage.Seats), Duration(deadlineS), remedy(r.settings, deadlineS, needS))}
		}
	}
	return concerns
}

// shutOut names the peers that cannot catch up within the deadline, and a deadline that would do for all of them.
func (r *Record) shutOut() []string {
	var names []string
	var neededMs uint32
	for _, stage := range r.glance.GetStages() {
		for _, seat := range stage.Seats {
			if ms := seat.Drop.GetDeadlineNeededMs(); ms > 0 {
				names, neededMs = append(names, Printable(seat.Name)), max(neededMs, ms)
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s, such as %s, cannot fetch a result and hand in within the deadline of %s, and so cannot get in. `swarmweave set --deadline %v` would do.",
		counted(len(names), "peer"), names[0], Duration(inSeconds(r.settings.DeadlineMs)), time.Duration(neededMs)*time.Millisecond)}
}

func isTooSlow(seat *pb.Glance_Seat) bool { return seat.Drop.GetReason() == pb.Drop_REASON_TOO_SLOW }
