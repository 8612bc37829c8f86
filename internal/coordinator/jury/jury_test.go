package jury

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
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
}

func newCourt() *court {
	c := &court{now: time.UnixMilli(1), sinceMs: map[uint64]uint64{}}
	c.changeLeader()
	return c
}

func (c *court) changeLeader() { c.Jury = New(c.now, c.stored) }

func (c *court) ask(peer uint64, p *pb.Probe) *pb.Finding {
	finding, precedent := c.Hear(c.now, Peer{ID: peer}, p)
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
		"a bent newcomer":           {{1, 1, 0, agreed}, {2, 1, 0, agreed}, {3, 9, 1, undecided}, {1, 0, 0, again}, {1, 9, 0, agreed}, {3, 0, 0, undecided}, {2, 10, 0, agreed}, {3, 0, 0, outvoted}},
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

func TestAStagesOnlyPeerBeginsAnEditionButOverrulesNoAnswer(t *testing.T) {
	c := newCourt()
	c.hear(t, word{1, 1, 0, agreed}, word{2, 1, 5, undecided})
	asked := &pb.Probe{Topic: &pb.Probe_Topic{Edition: c.edition}}
	if c.StopAwaiting(asked) {
		t.Fatal("an answer of this edition is forgotten")
	}
	c.edition++
	c.hear(t, word{2, 9, 1, undecided})
	if asked.Topic.Edition++; !c.StopAwaiting(asked) {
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
