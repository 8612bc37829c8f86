package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A detectorSim runs detectors on a made-up clock. Coordinator 0 leads, and all was well until troubleAt.
type detectorSim struct {
	count int
	// delay is one way, for a heartbeat sent at a time since the trouble began. If it is negative, the heartbeat is lost.
	delay func(from, to int, at time.Duration) time.Duration
	// paused coordinators neither send, hear nor tick.
	paused func(who int, at time.Duration) bool
	// logs are the indexes at which logs end.
	logs      map[int]uint64
	troubleAt time.Duration
}

const (
	farAway = 115 * time.Millisecond
	lost    = -1
)

// run returns who stood, and when the first did.
func (s detectorSim) run() (stood []int, after time.Duration) {
	type flight struct {
		from int
		due  time.Duration
		heartbeat
	}
	believed := raftView{electionTerm: 7, leader: "0"}
	var detectors []*detector
	for i := range s.count {
		believed.voters = append(believed.voters, fmt.Sprint(i))
		detectors = append(detectors, newDetector(fmt.Sprint(i)))
	}
	inFlight := make([][]flight, s.count)
	for now := time.Duration(0); now < s.troubleAt+5*time.Second; now += 5 * time.Millisecond {
		for i, v := range detectors {
			if s.paused != nil && s.paused(i, now-s.troubleAt) {
				continue
			}
			if now%(tick/2) == 0 { // Before it hears, which is the worse order after a pause.
				if v.tick(now, believed) {
					v.suspect(position{Index: s.logs[i]})
				}
				if v.succeeds() && !slices.Contains(stood, i) {
					if stood = append(stood, i); len(stood) == 1 {
						after = now - s.troubleAt
					}
				}
			}
			inFlight[i] = slices.DeleteFunc(inFlight[i], func(f flight) bool {
				if from := fmt.Sprint(f.from); f.due <= now {
					v.hear(now, from, f.heartbeat, v.neighbours[from] == nil)
				}
				return f.due <= now
			})
			for to := range s.count {
				if delay := s.delay(i, to, now-s.troubleAt); to != i && now%tick == 0 && delay >= 0 {
					inFlight[to] = append(inFlight[to], flight{i, now + delay, v.heartbeatFor(now, fmt.Sprint(to))})
				}
			}
		}
	}
	return stood, after
}

// cut loses what goes one way between pairs of coordinators, once the trouble has begun.
func cut(pairs ...[2]int) func(int, int, time.Duration) time.Duration {
	return func(from, to int, at time.Duration) time.Duration {
		if at >= 0 && slices.Contains(pairs, [2]int{from, to}) {
			return lost
		}
		return farAway
	}
}

func stop(length time.Duration, who ...int) func(int, time.Duration) bool {
	return func(i int, at time.Duration) bool { return slices.Contains(who, i) && at >= 0 && at < length }
}

func TestWhoStands(t *testing.T) {
	t.Parallel()
	const forGood = time.Hour
	// 3 lies between 2 and 4, and 1 is far from all.
	onALine := func(from, to int, _ time.Duration) time.Duration {
		place := []time.Duration{115, 0, 75, 90, 110}
		return (place[from] - place[to]).Abs() * time.Millisecond
	}
	// Heartbeats from the leader come in bunches, which are ever further apart, up to a second.
	crowded := func(from, _ int, at time.Duration) time.Duration {
		if period := min(max(at, 0)/time.Second+2, 5) * 200 * time.Millisecond; from == 0 && at > 0 {
			return farAway + period - at%period
		}
		return farAway
	}
	for name, test := range map[string]struct {
		detectorSim
		want []int
	}{
		"the leader of three dies":         {detectorSim{count: 3, delay: cut(), paused: stop(forGood, 0)}, []int{1}},
		"the nearest to a majority":        {detectorSim{count: 5, delay: onALine, paused: stop(forGood, 0)}, []int{3}},
		"the longest log, however far":     {detectorSim{count: 5, delay: onALine, paused: stop(forGood, 0), logs: map[int]uint64{1: 9}}, []int{1}},
		"the fittest dies with the leader": {detectorSim{count: 5, delay: cut(), paused: stop(forGood, 0, 1)}, []int{2}},
		"the leader hears but is mute":     {detectorSim{count: 3, delay: cut([2]int{0, 1}, [2]int{0, 2})}, []int{1}},

		"a short pause":              {detectorSim{count: 3, delay: cut(), paused: stop(500*time.Millisecond, 0)}, nil},
		"both followers pause":       {detectorSim{count: 3, delay: cut(), paused: stop(2*time.Second, 1, 2)}, nil},
		"the whole machine stalls":   {detectorSim{count: 5, delay: cut(), paused: stop(2*time.Second, 0, 1, 2, 3, 4)}, nil},
		"the leader's link fills up": {detectorSim{count: 3, delay: crowded}, nil},
		"one is cut from the leader": {detectorSim{count: 3, delay: cut([2]int{0, 1}, [2]int{1, 0})}, nil},
		"one hears nobody":           {detectorSim{count: 3, delay: cut([2]int{0, 1}, [2]int{2, 1})}, nil},
		"one of five still hears it": {detectorSim{count: 5, delay: cut([2]int{0, 1}, [2]int{0, 2}, [2]int{0, 3})}, nil},
		"no majority is left":        {detectorSim{count: 5, delay: cut(), paused: stop(forGood, 0, 1, 2)}, nil},
		"one of two is left":         {detectorSim{count: 2, delay: cut(), paused: stop(forGood, 0)}, nil},
	} {
		test.troubleAt = 2 * grace
		stood, after := test.run()
		if !slices.Equal(stood, test.want) || after > farAway+deadAfter+tick {
			t.Errorf("%s: %v stood after %v, want %v", name, stood, after, test.want)
		}
	}
}

func TestANewLeaderIsLeftToRaft(t *testing.T) {
	t.Parallel()
	if stood, _ := (detectorSim{count: 3, delay: cut(), paused: stop(time.Hour, 0), troubleAt: grace / 2}).run(); stood != nil {
		t.Errorf("%v stood", stood)
	}
}

func TestALeaderThatWasSlowGetsMorePatienceForAWhile(t *testing.T) {
	t.Parallel()
	for ago, wantQuick := range map[time.Duration]bool{2 * time.Second: false, 10 * time.Second: true} {
		paused := func(who int, at time.Duration) bool {
			return stop(time.Hour, 0)(who, at) || stop(500*time.Millisecond, 0)(who, at+ago)
		}
		stood, after := detectorSim{count: 3, delay: cut(), paused: paused, troubleAt: 4 * grace}.run()
		if quick := after <= farAway+deadAfter+tick; len(stood) != 1 || quick != wantQuick {
			t.Errorf("%v after a pause, %v stood after %v", ago, stood, after)
		}
	}
}
