package station_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	lineMicrobatches    = 8
	lineActivationBytes = 20_000
)

// A garbledLine is three stages of one station each. Station i has the ID and the life i+1.
type garbledLine struct {
	dice     *garble.Dice
	now      time.Time
	step     uint64
	stations []*station.Station
	shifts   [3]*station.Shift // at which their trainers sit
}

func newGarbledLine(dice *garble.Dice) *garbledLine {
	l := &garbledLine{dice: dice, now: time.Unix(1e9, 0)}
	for id := range uint64(3) {
		l.stations = append(l.stations, station.New(id+1, id+1))
	}
	l.nextStep()
	return l
}

func (l *garbledLine) nextStep() {
	l.step++
	for stage, s := range l.stations {
		id := uint64(stage + 1)
		course := &pb.Course{Plan: 1, Step: l.step, Stage: uint32(stage), Stages: 3, Life: id, Rate: 10}
		if stage == 0 {
			course.Deals = []*pb.Course_Deal{{To: lineMicrobatches}}
		} else {
			course.Before = []*pb.Course_Neighbour{{Id: id - 1, Hop: id - 1}}
		}
		if stage < 2 {
			course.After = []*pb.Course_Neighbour{{Id: id + 1, Hop: id + 1}}
		}
		if l.dice.Rarely(8) {
			l.dice.Message(course)
		}
		course.Pipeline = &pb.Pipeline{Microbatches: lineMicrobatches, ActivationBytes: lineActivationBytes} // they size buffers
		if l.shifts[stage] != nil {
			l.shifts[stage].Rise()
		}
		if s.Follow(l.now, course); s.At(course.Step) != nil {
			l.shifts[stage] = s.At(course.Step)
			l.shifts[stage].Sit(l.now, station.Sitter{HasState: true})
		}
	}
}

// tick lets each station do a task and send a little.
func (l *garbledLine) tick() {
	l.now = l.now.Add(station.TickEvery)
	for i, s := range l.stations {
		s.Tick(l.now)
		if shift := l.shifts[i]; shift != nil && shift.Task(l.now) != nil {
			shift.Done(l.now.Add(time.Millisecond), make([]byte, lineActivationBytes))
		}
		write, _ := s.Next(l.now, func(uint64) bool { return true })
		for _, f := range write.Frames {
			l.carry(uint64(i+1), write.Hop, f)
		}
		for _, letter := range s.Letters() {
			l.carry(uint64(i+1), letter.Hop, letter.Frame)
		}
		s.Report(l.now)
	}
}

func (l *garbledLine) carry(from, hop uint64, f wire.Frame) {
	if note := (&pb.Note{}); f.Kind == wire.Note && l.dice.Rarely(4) && proto.Unmarshal(f.Payload, note) == nil {
		l.dice.Message(note)
		f.Payload = testkit.Must(proto.Marshal(note))
	} else if l.dice.Rarely(8) {
		f = l.dice.Frame(f)
	}
	if hop-1 < uint64(len(l.stations)) {
		l.stations[hop-1].Receive(l.now, from, f)
	}
}

// FuzzStation garbles courses, notes and parcels. That may cost microbatches, but none of the next step's.
func FuzzStation(f *testing.F) {
	garble.Fuzz(f, func(t *testing.T, dice *garble.Dice) {
		l := newGarbledLine(dice)
		for !dice.Spent() {
			if l.tick(); dice.Rarely(64) {
				l.nextStep()
			}
		}
		for _, s := range l.stations {
			if s.Course().GetPlan() > 1 || s.Course().GetStep() > l.step {
				return // it was told of a later plan or step, and is right not to go back
			}
		}
		l.nextStep()
		for range 10 * time.Second / station.TickEvery {
			l.tick()
		}
		for stage, s := range l.shifts {
			if tally := s.Rise(); tally.Finished != lineMicrobatches {
				t.Errorf("stage %d has %+v", stage, tally)
			}
		}
	})
}
