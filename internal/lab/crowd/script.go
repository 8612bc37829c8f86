package crowd

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

// A Script is what all processes of one crowd must agree on.
type Script struct {
	Start      time.Time     `required:"" help:"When round 1 opens, as in 2006-01-02T15:04:05Z. Volunteers join before it."`
	Volunteers int           `default:"10000" help:"In all processes together."`
	Rounds     uint64        `default:"30" help:"How many rounds to run."`
	Every      time.Duration `default:"12s" help:"From one round's opening to the next."`
	Transfer   time.Duration `default:"4s" help:"How long a round's bytes take to move. A repair takes a quarter of it."`
	Churn      float64       `default:"1" help:"The percentage of volunteers that die, and are replaced, each minute."`
	Seed       uint64        `help:"Chooses who dies when."`
}

func (s Script) opening(step uint64) time.Time { return s.Start.Add(time.Duration(step-1) * s.Every) }

func (s Script) end() time.Time { return s.opening(s.Rounds + 1) }

// overtime is how much longer the volunteers stay, and go on dying. A chain of deaths can draw any step out beyond the
// next one's opening, and so the last beyond the end.
const overtime = 30 * time.Second

func (s Script) departure() time.Time { return s.end().Add(overtime) }

// A life is one volunteer. When it dies, the next generation takes its slot.
type life struct{ slot, generation int }

const nameFormat = "volunteer-%d.%d"

func (l life) name() string { return fmt.Sprintf(nameFormat, l.slot, l.generation) }

func lifeNamed(name string) (l life, ok bool) {
	_, err := fmt.Sscanf(name, nameFormat, &l.slot, &l.generation)
	return l, err == nil
}

// death is the departure for a volunteer that outlives the run.
func (s Script) death(l life) time.Time {
	random, minutes := rand.New(rand.NewPCG(uint64(l.slot), s.Seed)), 0.0
	for range l.generation + 1 {
		minutes += random.ExpFloat64() * 100 / s.Churn
	}
	if minutes > s.departure().Sub(s.Start).Minutes() {
		return s.departure()
	}
	return s.Start.Add(time.Duration(minutes * float64(time.Minute)))
}

// An access is a volunteer's link, in Mbit/s.
type access struct {
	up, down  float32
	reachable bool
}

// The slowest link of the mix moves 50 MB in this time. Volunteers claim links that take their script's.
const mixTakes = 4 * time.Second

// access draws on the main job's mix of links, each ten times as fast.
func (l life) access() access {
	switch percent := l.slot * 37 % 100; {
	case percent < 15:
		return access{100, 1000, false}
	case percent < 45:
		return access{200, 2000, false}
	case percent < 65:
		return access{500, 5000, true}
	case percent < 80:
		return access{1000, 1000, true}
	case percent < 92:
		return access{4000, 4000, true}
	}
	return access{10000, 10000, true}
}

// roundTripUs is to a place on a line, along which the volunteers are spread over nine sites.
func (l life) roundTripUs(place int) uint32 {
	distance := l.slot%9 - place%9
	return uint32(5_000 + 30_000*max(distance, -distance))
}

// contribution stands in for the hash of a gradient.
func contribution(id, step uint64) allreduce.Contribution {
	return allreduce.Contribution{HandIn: rand.NewPCG(id, step).Uint64() | 2, Weight: 1}
}
