package jury

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

const (
	unanswered = pb.Finding_KIND_UNSPECIFIED
	agreed     = pb.Finding_KIND_AGREED
	undecided  = pb.Finding_KIND_UNDECIDED
	outvoted   = pb.Finding_KIND_OUTVOTED
	again      = -agreed
)

// A word is what a trainer says. One of no step only asks.
type word struct {
	peer, step uint64
	value      float32
	want       pb.Finding_Kind
}

type court struct {
	*Jury
	stored  []*pb.Precedent
	writes  int
	edition uint64
	now     time.Time
	sinceMs map[uint64]uint64
	persons map[uint64]uint64
}

func newCourt() *court {
	c := &court{now: time.UnixMilli(1), sinceMs: map[uint64]uint64{}}
	c.changeLeader()
	return c
}

func (c *court) changeLeader() { c.Jury = New(c.now, c.stored) }

func (c *court) ask(peer uint64, p *pb.Probe) *pb.Finding {
	c.Edition = c.edition
	finding, precedent := c.Hear(c.now, Peer{ID: peer, Person: c.persons[peer]}, p)
	if precedent != nil {
		c.stored, c.writes = []*pb.Precedent{precedent}, c.writes+1
	}
	return finding
}

func probe(step uint64, value float32) *pb.Probe {
	return &pb.Probe{Question: []byte("why"), Step: step, Answer: []*pb.Probe_Row{
		{Values: []float32{7}, Margins: []float32{0}},
		{Values: []float32{1, 100 * value, 1, value}, Margins: []float32{0.5, 0.5}},
	}}
}

func (c *court) hear(t *testing.T, words ...word) {
	t.Helper()
	for i, w := range words {
		p := &pb.Probe{}
		if w.step > 0 {
			p = probe(w.step, w.value)
		}
		p.Topic = &pb.Probe_Topic{Edition: c.edition}
		p.SinceMs, c.now = c.sinceMs[w.peer], c.now.Add(time.Second)
		finding := c.ask(w.peer, p)
		if finding.Kind != max(w.want, -w.want) || finding.Again != (w.want == again) {
			t.Fatalf("word %d, %+v: %v", i, w, finding)
		}
		c.sinceMs[w.peer] = max(c.sinceMs[w.peer], finding.SinceMs)
	}
}

func TestWhoMayWork(t *testing.T) {
	for name, words := range map[string][]word{
		"rounding":                  {{1, 1, 0, agreed}, {2, 1, 0.4, agreed}, {3, 1, -0.4, agreed}, {2, 0, 0, agreed}},
		"a bent newcomer":           {{1, 1, 0, agreed}, {2, 1, 0, agreed}, {3, 9, 1, undecided}, {1, 0, 0, again}, {1, 9, 0, agreed}, {3, 0, 0, undecided}, {2, 10, 0, again}, {3, 0, 0, undecided}, {2, 11, 0, again}, {3, 11, 1, outvoted}},
		"a bent founder":            {{1, 1, 1, agreed}, {2, 1, 0, undecided}, {1, 0, 0, agreed}, {3, 1, 0, agreed}, {2, 0, 0, agreed}, {1, 0, 0, outvoted}},
		"the older of two goes bad": {{1, 1, 0, agreed}, {2, 1, 0, agreed}, {1, 9, 1, undecided}, {2, 0, 0, again}, {2, 9, 0, agreed}, {1, 0, 0, undecided}},
		"the model changes":         {{1, 1, 0, agreed}, {2, 1, 0, agreed}, {3, 1, 0, agreed}, {1, 9, 1, undecided}, {2, 0, 0, again}, {2, 9, 1, agreed}, {1, 0, 0, agreed}},
	} {
		t.Run(name, func(t *testing.T) { newCourt().hear(t, words...) })
	}
}

func TestItDoesNotMatterWhoReachesANewLeaderFirst(t *testing.T) {
	for name, words := range map[string][]word{
		"a bent joiner":            {{3, 0, 0, unanswered}, {3, 1, 1, undecided}, {1, 1, 0, agreed}, {2, 1, 0, agreed}, {3, 0, 0, outvoted}},
		"two that are bent alike":  {{3, 1, 1, undecided}, {4, 1, 1, undecided}, {2, 1, 0, agreed}},
		"the first, and gone bad":  {{1, 1, 1, undecided}, {2, 1, 0, agreed}},
		"a sound joiner, unwaited": {{3, 1, 0, agreed}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCourt()
			c.hear(t, word{1, 1, 0, agreed}, word{2, 1, 0, agreed})
			c.changeLeader()
			c.hear(t, words...)
		})
	}
}

func TestNoSilenceLetsAnotherAnswerPrevail(t *testing.T) {
	c := newCourt()
	c.hear(t, word{1, 1, 0, agreed}, word{2, 1, 1, undecided})
	for range 2 {
		c.now = c.now.Add(100 * Lasts)
		c.hear(t, word{2, 1, 1, undecided})
		c.changeLeader()
	}
	c.hear(t, word{2, 1, 1, undecided}, word{1, 1, 0, agreed})
}

func TestAPrecedentYields(t *testing.T) {
	for name, yield := range map[string]func(*testing.T, *court){
		"to two":              func(t *testing.T, c *court) { c.hear(t, word{2, 1, 1, undecided}, word{3, 1, 1, agreed}) },
		"if it is revoked":    func(_ *testing.T, c *court) { c.Strike(c.now, func(id uint64) bool { return id == 1 }) },
		"to its lone trainer": func(t *testing.T, c *court) { c.hear(t, word{1, 9, 1, agreed}) },
		"to its lone heir":    func(t *testing.T, c *court) { c.hear(t, word{3, 1, 0, agreed}, word{3, 9, 1, agreed}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCourt()
			c.hear(t, word{1, 1, 0, agreed})
			c.changeLeader()
			c.now = c.now.Add(Lasts)
			yield(t, c)
			c.hear(t, word{2, 1, 1, agreed})
			c.changeLeader()
			c.hear(t, word{4, 1, 0, undecided}, word{5, 1, 1, agreed})
		})
	}
}

func TestOnlyThePrecedentsPeerBeginsAnEditionAlone(t *testing.T) {
	for name, words := range map[string][]word{
		"it comes first": {{1, 9, 2, agreed}, {2, 9, 1, undecided}},
		"it comes later": {{2, 9, 1, undecided}, {1, 9, 2, agreed}, {2, 0, 0, undecided}, {1, 0, 0, agreed}},
		"it is gone":     {{2, 9, 1, undecided}, {3, 9, 2, undecided}, {4, 9, 2, agreed}, {3, 0, 0, agreed}, {2, 0, 0, outvoted}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCourt()
			c.hear(t, word{1, 1, 0, agreed})
			c.changeLeader()
			c.edition++
			c.hear(t, words...)
		})
	}
}

func (c *court) stopAwaiting(peer uint64, seated ...uint64) bool {
	return c.StopAwaiting(c.now, peer, &pb.Probe{Topic: &pb.Probe_Topic{Edition: c.edition}}, func() []uint64 { return seated })
}

func TestOnePersonsMachinesBeginAnEditionOnceThePrecedentsPeerIsGoneOrLate(t *testing.T) {
	for _, isGone := range []bool{true, false} {
		c := newCourt()
		c.persons = map[uint64]uint64{2: 7, 3: 7}
		c.hear(t, word{1, 1, 0, agreed})
		c.edition++
		c.hear(t, word{2, 9, 1, undecided}, word{3, 9, 1, undecided})
		if c.stopAwaiting(2, 1, 2, 3) || c.stopAwaiting(2) {
			t.Fatal("they do not wait for one that may come")
		}
		seated := []uint64{2, 3}
		if !isGone {
			seated, c.now = append(seated, 1), c.now.Add(Lasts)
		}
		if !c.stopAwaiting(2, seated...) {
			t.Fatalf("they wait for good, with the seats %v", seated)
		}
		c.hear(t, word{2, 9, 1, agreed}, word{3, 9, 1, agreed}, word{4, 9, 5, undecided})
	}
}

func TestAnEditionThatTheRunGoesBackToHasAPrecedent(t *testing.T) {
	c := newCourt()
	for _, c.edition = range []uint64{0, 1, 0} {
		c.hear(t, word{1, 1, float32(c.edition), agreed})
	}
	c.ask(1, &pb.Probe{Topic: &pb.Probe_Topic{Edition: 1}, Question: []byte("why"), Answer: probe(1, 1).Answer}) // a late one
	c.changeLeader()
	c.now = c.now.Add(2 * Lasts)
	c.hear(t, word{2, 9, 5, undecided}, word{1, 9, 0, agreed}, word{2, 0, 0, undecided})
}

// Each answers now and then, in every step while it is asked to, and every third step while it waits.
func TestNobodyIsStoppedOrKeptWaitingByAModelThatFollowsTheStep(t *testing.T) {
	const trainers, steps = 5, 2000
	for name, model := range map[string]func(step uint64) uint64{
		"in each step":    func(step uint64) uint64 { return rand.New(rand.NewPCG(step, 0)).Uint64N(28) },
		"in two ways":     func(step uint64) uint64 { return rand.New(rand.NewPCG(step, 0)).Uint64N(2) },
		"now and then":    func(step uint64) uint64 { return min(1, step%16) },
		"in a few phases": func(step uint64) uint64 { return step / 300 },
	} {
		t.Run(name, func(t *testing.T) {
			c, due, waited, answers := newCourt(), [trainers]uint64{1, 1, 1, 300, 700}, [trainers]int{}, 0
			for step := uint64(1); step <= steps; step++ {
				if c.now = c.now.Add(time.Second); step == steps/2 {
					c.changeLeader()
				}
				for peer := range uint64(trainers) {
					finding := c.ask(1+peer, &pb.Probe{})
					if step >= due[peer] || finding.Again || (finding.Kind == unanswered && step > 700) {
						finding, due[peer], answers = c.ask(1+peer, probe(step, 2*float32(model(step)))), step+37+4*peer, answers+1
					}
					if finding.Kind == outvoted {
						t.Fatalf("%d is outvoted in step %d", peer, step)
					}
					if finding.Kind == undecided {
						due[peer], waited[peer] = min(due[peer], step+3), waited[peer]+1
					}
				}
			}
			t.Log(waited, answers)
			if slices.Max(waited[:]) > steps/10 || answers > steps*trainers/10 {
				t.Errorf("they waited %v steps, and gave %d answers", waited, answers)
			}
		})
	}
}

func TestAnswersThatDriftOutvoteNobodyWhoAnswersMoreOften(t *testing.T) {
	c := newCourt()
	c.hear(t, word{1, 1, 0, agreed}, word{2, 1, 0, agreed}, word{3, 1, 0, agreed})
	c.hear(t, word{3, 10, 0.3, agreed}, word{3, 20, 0.6, undecided}, word{3, 23, 0.7, undecided})
	c.hear(t, word{1, 0, 0, again}, word{1, 24, 0.7, agreed}, word{3, 0, 0, agreed})
}

func TestATrainerThatDriftsAloneIsOutvotedInTwoSteps(t *testing.T) {
	c := newCourt()
	c.hear(t, word{1, 1, 0, agreed}, word{2, 1, 0, agreed}, word{3, 1, 0, agreed}, word{3, 10, 0.3, agreed}, word{3, 20, 0.6, undecided})
	c.hear(t, word{1, 23, 0, again}, word{2, 23, 0, again}, word{3, 23, 0.6, outvoted}, word{3, 26, 0.6, outvoted})
}

func TestTheLastTrainerInheritsALeaversAnswerUnlessThatWasBorneOutAgainstIt(t *testing.T) {
	for name, story := range map[string]struct {
		words  []word
		isHeir bool
	}{
		"the model changes":        {[]word{{2, 1, 0, agreed}, {2, 9, 1, undecided}, {2, 9, 1, undecided}}, true},
		"it never agreed":          {[]word{{2, 9, 1, undecided}}, false},
		"the leaver answered then": {[]word{{2, 1, 0, agreed}, {1, 9, 0, agreed}, {2, 9, 1, undecided}}, false},
		"the leaver answered last": {[]word{{2, 1, 0, agreed}, {2, 9, 1, undecided}, {1, 10, 0, again}, {2, 12, 1, undecided}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCourt()
			c.hear(t, word{1, 1, 0, agreed})
			c.hear(t, story.words...)
			if c.stopAwaiting(2, 1, 2) || c.stopAwaiting(2, 2, 3) || c.stopAwaiting(2) {
				t.Fatal("it does not wait for one that may answer")
			}
			if c.stopAwaiting(2, 2) != story.isHeir {
				t.Fatalf("it is the heir: %v", !story.isHeir)
			}
			if story.isHeir {
				c.hear(t, word{2, 0, 0, agreed}, word{3, 9, 5, undecided})
			}
		})
	}
}

func TestTheLastTrainerInheritsALeaversAnswerUnderANewLeader(t *testing.T) {
	testkit.KnownBug(t, "a-new-leader-forgets-a-precedents-heir", "it waits for good")
	c := newCourt()
	c.hear(t, word{1, 1, 0, agreed}, word{2, 1, 0, agreed})
	c.changeLeader()
	c.now = c.now.Add(Lasts)
	if c.ask(2, probe(9, 1)).Kind != agreed && !c.stopAwaiting(2, 2) {
		t.Fatal("it waits for good")
	}
}

func TestARestlessTrainerIsHeldToSteadyOnes(t *testing.T) {
	c := newCourt()
	c.hear(t, word{1, 1, 0, agreed}, word{2, 1, 0, agreed}, word{2, 2, 2, undecided}, word{2, 3, 4, undecided}, word{2, 4, 6, undecided})
	c.hear(t, word{1, 5, 0, again}, word{3, 5, 0, again}, word{2, 5, 8, outvoted})
}

func TestAModelThatHasComeToRestIsJudgedAgain(t *testing.T) {
	c := newCourt()
	c.hear(t, word{1, 1, 0, agreed}, word{1, 2, 2, agreed}, word{1, 3, 4, agreed}, word{1, 4, 4, agreed}, word{1, 5, 4, agreed})
	c.hear(t, word{2, 5, 9, undecided})
}

func TestAStagesOnlyPeerBeginsAnEditionButOverrulesNoAnswer(t *testing.T) {
	c := newCourt()
	c.hear(t, word{1, 1, 0, agreed}, word{2, 1, 5, undecided})
	if c.stopAwaiting(2, 2) {
		t.Fatal("an answer of this edition is forgotten")
	}
	c.edition++
	c.hear(t, word{2, 9, 1, undecided})
	if c.stopAwaiting(2, 1, 2) || c.stopAwaiting(2, 2, 3) || !c.stopAwaiting(2, 2) {
		t.Fatal("it waits for a peer that has no seat")
	}
	c.hear(t, word{2, 0, 0, agreed}, word{3, 9, 5, undecided})
}

func TestAPrecedentIsNotWrittenAgainWhileItsPeerWorks(t *testing.T) {
	c := newCourt()
	for step := range uint64(100) {
		c.hear(t, word{1, 1 + step, 0, agreed}, word{2, 1 + step, 0.4, agreed}, word{3, 1 + step, -0.4, agreed})
	}
	if c.writes != 1 {
		t.Fatalf("%d writes", c.writes)
	}
}

func TestATrainerCannotWidenItsOwnMargin(t *testing.T) {
	for value, want := range map[float32]pb.Finding_Kind{0.9: agreed, 1.1: outvoted} {
		c := newCourt()
		c.hear(t, word{1, 1, 0, agreed}, word{2, 1, 0, agreed})
		p := probe(1, value)
		p.Answer[1].Margins = []float32{10, 10}
		if finding := c.ask(3, p); finding.Kind != want {
			t.Errorf("at %v: %v", value, finding)
		}
	}
}

func TestOnlyASmallRowMayBeNothingButRounding(t *testing.T) {
	answer := func(value, margin float32) *vote {
		rows := slices.Repeat([]*pb.Probe_Row{{Values: []float32{10}, Margins: []float32{1}}}, 7)
		return &vote{answer: append(rows, &pb.Probe_Row{Values: []float32{value}, Margins: []float32{margin}})}
	}
	if sound := answer(0, 0.01); !areAlike(sound, answer(0.4, 0.5)) || areAlike(sound, answer(4, 5)) {
		t.Error("noise must pass in a small row, and in no other")
	}
}

func TestAPeerHasOneVoteAndBoundedRoom(t *testing.T) {
	c := newCourt()
	c.hear(t, word{1, 1, 0, agreed})
	for trainer := range uint32(100) {
		p := probe(1, 1)
		p.Trainer = trainer
		if finding := c.ask(2, p); finding.Kind != undecided || len(c.votes) > 1+mostVotesOfAPeer {
			t.Fatalf("%v, with %d votes", finding, len(c.votes))
		}
	}
}

func TestOnlyAnswersToOneQuestionAreCompared(t *testing.T) {
	c := newCourt()
	c.hear(t, word{1, 1, 0, agreed})
	p := probe(1, 1)
	p.Question = []byte("how")
	if finding := c.ask(2, p); finding.Kind != unanswered || string(finding.Question) != "why" {
		t.Fatal(finding)
	}
	p.Topic = &pb.Probe_Topic{Edition: 1}
	if finding := c.ask(1, p); finding.Kind != agreed {
		t.Fatal(finding)
	}
}
