package pacing_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
)

// A line is a queue in front of a wire, as a fluid. Its figures are in seconds at its usual rate.
type line struct {
	speed  func(at float64) float64
	delay  func(at float64, random *rand.Rand) float64 // that is no queue
	others func(at float64) float64                    // the window of somebody else's flow
	jitter float64                                     // a delay in proportion to the rate, as when packets wait for each other
}

// drive returns the parts of the line that the sender and the others got in its last minute, and its own mean queue.
func (l line) drive(u *pacing.Uplink) (got, left, queued float64) {
	const usual, tick, sampleTicks, feedbackTicks, roundTrip, warmUp, end = 1e6, 0.01, 25, 15, 0.02, 40, 100
	random, start := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	var ours, theirs, room float64
	var sample pacing.Sample
	var underWay []pacing.Sample
	u.Raise(usual / 4)
	for i := range int(end / tick) {
		at, speed, offered := float64(i)*tick, 1.0, u.Budget()/usual*tick
		if l.speed != nil {
			speed = l.speed(at)
		}
		if l.others != nil {
			theirs += l.others(at) / (roundTrip + ours + theirs) * tick
		}
		ours += offered
		sent := min(1, speed*tick/(ours+theirs))
		now := pacing.Sample{Offered: offered, Delivered: ours * sent}
		if at > warmUp {
			got, left, room, queued = got+ours*sent, left+theirs*sent, room+speed*tick, queued+ours*tick/(end-warmUp)
		}
		ours, theirs = ours*(1-sent), theirs*(1-sent)
		now.Queue = (ours+theirs)/speed + l.jitter*offered/tick
		if underWay = append(underWay, now); len(underWay) > feedbackTicks {
			seen := underWay[len(underWay)-1-feedbackTicks]
			sample.Offered, sample.Delivered, sample.Queue = sample.Offered+seen.Offered*usual*4, sample.Delivered+seen.Delivered*usual*4, seen.Queue
		}
		if i%sampleTicks == sampleTicks-1 {
			if sample.Interval, sample.Spent, u.Confirmed = 250*time.Millisecond, 1, at > 10; l.delay != nil {
				sample.Queue += l.delay(at, random)
			}
			u.Observe(start.Add(time.Duration(at*float64(time.Second))), sample)
			sample = pacing.Sample{}
		}
	}
	return got / room, left / room, queued
}

// A frame takes it as long as at 1 Mbit/s.
var dripping = pacing.Uplink{CanDrip: true, FrameBytes: 128 << 10}

func from(began, value float64) func(float64) float64 {
	return func(at float64) float64 { return map[bool]float64{true: value}[at > began] }
}

func TestASenderFillsItsOwnLineAndKeepsItsQueueShort(t *testing.T) {
	for name, c := range map[string]struct {
		line
		least, mostQueued float64
	}{
		"steady":    {line{}, 0.99, 0.03},
		"rerouted":  {line{delay: func(at float64, _ *rand.Rand) float64 { return from(41, 0.04)(at) }}, 0.97, 0.03},
		"jittery":   {line{delay: func(_ float64, r *rand.Rand) float64 { return 0.03 + 0.03*r.Float64() }}, 0.95, 0.08},
		"in order":  {line{jitter: 0.02}, 0.85, 0.03},
		"wandering": {line{speed: func(at float64) float64 { return []float64{1, 0.6, 0.8, 0.45}[int(at/8)%4] }}, 0.9, 0.08},
		"fallen":    {line{speed: func(at float64) float64 { return 1 - from(20, 0.95)(at) }}, 0.95, 0.02},
	} {
		for _, u := range []pacing.Uplink{{}, dripping} {
			if got, _, queued := c.drive(&u); got < c.least || queued > c.mostQueued {
				t.Errorf("%s, dripping %v: it got %.3f of the line, and kept %.3f s in its queue", name, u.CanDrip, got, queued)
			}
		}
	}
}

func TestASenderSharesItsLineWithAHouseholdOrGivesWay(t *testing.T) {
	household := line{others: from(20, 0.4)}
	for _, u := range []pacing.Uplink{{}, dripping} {
		if got, left, _ := household.drive(&u); got < 0.45 || left < 0.35 {
			t.Errorf("dripping %v: it got %.2f of the line, and left %.2f", u.CanDrip, got, left)
		}
	}
	if _, left, _ := household.drive(&pacing.Uplink{Yields: true}); left < 0.75 {
		t.Errorf("it was to give way, and left %.2f", left)
	}
}

func TestALineThatIsBackCarriesWhatTheDeadlineNeedsWithinTwoSeconds(t *testing.T) {
	const needed, back = 0.2e6, 95
	u, soon := &pacing.Uplink{Least: needed}, 0.0
	line{speed: func(at float64) float64 {
		if at < back+2 {
			soon = u.Budget()
		}
		return 1 - from(70, 0.98)(at) + from(back, 0.98)(at)
	}}.drive(u)
	if soon < needed {
		t.Errorf("its budget is %.0f", soon)
	}
}

func TestADeepFallThatWasOnlyAStallIsUndoneDespiteJitter(t *testing.T) {
	const back = 91
	u, soon := &pacing.Uplink{}, 0.0
	line{
		delay: func(at float64, r *rand.Rand) float64 { return from(back, 0.09)(at) * r.Float64() },
		speed: func(at float64) float64 {
			if at < back+3 {
				soon = u.Budget()
			}
			return 1 - from(back-1, 0.99)(at) + from(back, 0.99)(at)
		},
	}.drive(u)
	if soon < 0.2e6 {
		t.Errorf("three seconds later its budget is %.0f", soon)
	}
}

func TestASlowLineIsNotOverrunInSearchOfItsLimit(t *testing.T) {
	u, most := dripping, 0.0
	line{
		delay: func(_ float64, r *rand.Rand) float64 { return 0.012 * r.Float64() }, // a packet's time
		speed: func(at float64) float64 {
			most = max(most, from(40, u.Budget())(at))
			return 1
		},
	}.drive(&u)
	if most > 1.05e6 || !u.IsCruising() {
		t.Errorf("its budget rose to %.0f, and it cruises: %v", most, u.IsCruising())
	}
}

func TestABudgetDoesNotFallToATrickleThatTheDeadlineCannotAfford(t *testing.T) {
	u := pacing.Uplink{CanDrip: true, FrameBytes: 16 << 10, Least: 100e3}
	u.Raise(1e6)
	for i := range 8 {
		u.Observe(time.Unix(int64(i), 0), pacing.Sample{Interval: time.Second, Offered: u.Budget(), Delivered: u.Budget() / 3, Queue: 0.5, Waited: 0.7 * float64(i+1), Spent: 1})
	}
	if got := u.Budget(); got != u.Least {
		t.Errorf("its budget is %.0f", got)
	}
}

// The samples are of a line of 50 Mbit/s, whose household had begun an upload. It had 10 s for 2 MB.
func TestLateAcknowledgementsBehindAHouseholdsQueueAreNoFall(t *testing.T) {
	const mbit, needed = 1e6 / 8, 0.2e6
	for name, samples := range map[string][]struct{ delivered, offered, waited, queue float64 }{
		"a spurt begins": {{0.017, 7.44, 0.088, 0}, {1.56, 16.9, 0.265, 0.47}, {11.5, 15.1, 0.303, 0.404}},
		"two samples pass before any acknowledgement": {{0.0383, 1.39, 0.193, 0}, {0.026, 1.82, 0.421, 0}, {1.13, 1.89, 0.477, 0.437}},
		"a lull": {{6.12, 11.4, 0.372, 0.448}, {6.87, 5.58, 0.377, 0.532}, {1.13, 3.4, 0.459, 0.576}, {2.1, 2.7, 0.403, 0.557}},
	} {
		var u pacing.Uplink
		u.Raise(25 * mbit)
		for i, s := range samples {
			u.Observe(time.UnixMilli(int64(250*i)), pacing.Sample{
				Interval: time.Second / 4, Offered: s.offered * mbit, Delivered: s.delivered * mbit, Queue: s.queue, Waited: s.waited, Spent: 1,
			})
			if u.Budget() < needed {
				t.Errorf("%s: after sample %d, its budget is %.2f Mbit/s", name, i, u.Budget()/mbit)
			}
		}
	}
}
