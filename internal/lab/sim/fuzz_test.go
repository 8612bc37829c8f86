package sim

import (
	"flag"
	"io"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// Off by default, as it prints much. Turn it on to read an input that fails. There is no gain to measure
// (journal/bugs/stale-fuzzers.md).
var tells = flag.Bool("tell", false, "print the stories of FuzzLies, and of bad volunteers")

// A garbler is one machine that damages its reports and frames. It keeps up each kind of damage for a while.
type garbler struct {
	dice    *garble.Dice
	index   int
	habit   garble.Dice // rolls the same for every message
	until   time.Duration
	inFrame bool
}

// roll returns the dice for a message, or nil if it is to be left alone.
func (g *garbler) roll(from *peer, isFrame bool) *garble.Dice {
	if from.index != g.index || from.archivist != nil {
		return nil
	}
	if now := from.w.now; now >= g.until {
		g.until, g.inFrame = now+garble.Pick(g.dice, time.Millisecond, 300*time.Millisecond, time.Second, 4*time.Second), g.dice.Rarely(3)
		g.habit = *g.dice
		for range 16 {
			g.dice.Roll(1)
		}
	}
	if g.habit.Spent() || isFrame != g.inFrame {
		return nil
	}
	return new(g.habit)
}

// report returns what a coordinator would let through.
func (g *garbler) report(from *peer, honest *pb.Report) *pb.Report {
	dice := g.roll(from, false)
	if dice == nil {
		return honest
	}
	sent := proto.CloneOf(honest)
	for range 1 + dice.Roll(3) {
		parts := []proto.Message{sent, sent.HandIn, sent.Progress, sent.Standing, sent.Traffic, sent.Work, sent.Hello}
		if part := garble.Pick(dice, parts...); part.ProtoReflect().IsValid() {
			dice.Message(part)
		}
	}
	if sent.Archive = nil; sent.Hello != nil && !proto.Equal(sent.Hello.Schedule, honest.Hello.GetSchedule()) {
		sent.Hello.Schedule = nil // its seal would be broken
	}
	return throughTheDoor(sent)
}

func (g *garbler) frame(from *peer, f wire.Frame) wire.Frame {
	if dice := g.roll(from, true); dice != nil {
		return dice.Frame(f)
	}
	return f
}

// FuzzLies has one peer lie in the stories. It may spoil an average or an activation, or get a peer dropped, which ends the story.
// It must crash nobody, split no outcome, and hold no round beyond its hard end.
func FuzzLies(f *testing.F) {
	garble.Fuzz(f, func(t *testing.T, dice *garble.Dice) {
		seed := uint64(dice.Roll(256)<<8 | dice.Roll(256))
		story := garble.Pick(dice, Averaging, Training, Guests, Archiving, States, Beginning, Ties, Ring, Idling, Overlap) +
			garble.Pick[Story](dice, "", "", withTarget) + garble.Pick[Story](dice, "", "", asLarge)
		var transcript io.Writer
		if *tells {
			transcript = t.Output()
		}
		v := tellWith(&garbler{dice: dice, index: dice.Roll(2)}, seed, story, transcript).Violation
		if v != nil && slices.Contains([]Promise{noPanic, oneOutcome, allOrNone, hardEnds}, v.Promise) {
			t.Errorf("%s %d fails %v", story, seed, v)
		}
	})
}
