package conductor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/probation"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestOneKeysSketchesDoNotStopAStageThatHasNone(t *testing.T) {
	ownTie := &pb.Receipt{Aborted: "tied", Tie: []*pb.Volunteer{{Id: 1}}}
	for name, prepare := range map[string]func(*script){
		"sends one": func(s *script) { s.peers[0].sketch = sketchOf(1) },
		"contradicts itself": func(s *script) {
			s.peers[0].sketch = sketchOf(1)
			s.ballot.Vote(1, 0, "", sketchOf(2), false)
		},
		"has tied with itself": func(s *script) { s.last = ownTie },
		"has tied with itself, and is revoked": func(s *script) {
			s.last = ownTie
			s.Revoke(1)
		},
	} {
		s := newScript(t, fastLink, fastLink, fastLink)
		prepare(s)
		s.play(time.Second, waiting)
		s.play(2*scriptedDeadline, s.holding)
		if r := s.outcome; len(r.GetMembers()) < 2 || r.Sketched || r.Sketch != nil {
			t.Errorf("if a key %s, the outcome is %v", name, r)
		}
	}
}

func TestHandInsWithoutSketchesAreRefusedInAStageThatHasAgreedOnOne(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.last, s.step = &pb.Receipt{Step: 20, Sketch: sketchOf(1), Sketched: true}, 21
	s.peers[0].sketch = sketchOf(1)
	s.play(time.Second, waiting)
	if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetDropped()) != 2 {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestTrainersWithoutSketchesDoNotKeepTheOthersFromBeingCompared(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink, fastLink, fastLink, fastLink)
	s.peers[0].sketch, s.peers[1].sketch, s.peers[2].sketch = sketchOf(1), sketchOf(1), sketchOf(2)
	s.play(time.Second, waiting)
	if s.play(2*scriptedDeadline, s.holding); !wasRefused(s.outcome, 3) || !s.outcome.Sketched {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

func TestOneKeyIsNoCampOfSeveral(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.last, s.step = &pb.Receipt{Step: 100}, 101
	s.peers[0].sketch, s.peers[0].standing = sketchOf(2), &pb.Standing{Trainer: &pb.Position{Step: 100}}
	s.peers[1].sketch, s.peers[2].sketch = sketchOf(1), sketchOf(1)
	s.ballot.Vote(1, 0, "", sketchOf(2.001), false)
	s.ballot.Vote(1, 0, "", sketchOf(2.002), false)
	s.play(time.Second, waiting)
	if s.play(2*scriptedDeadline, s.holding); len(s.outcome.GetMembers()) != 2 || !wasRefused(s.outcome, 1) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

// An owner sends other bytes to each of just under half of the members that are left, again and again.
func TestAnOwnerCannotWhittleAStageDownWithDisputes(t *testing.T) {
	const size = 12
	s := newScript(t, slices.Repeat([]float32{fastLink}, size)...)
	s.play(time.Second, waiting)
	s.play(scriptedHardEnd, func(i int) *pb.Progress {
		p, members := s.holding(i), s.count((*seat).isMember)
		if members > 4 && i < size-members/2-1 {
			p.Digest[i]++
		}
		return p
	})
	if s.outcome == nil || (s.outcome.Aborted == "" && len(s.outcome.Members) < size/2) {
		t.Errorf("%d members are left, and the step ends with %q", len(s.outcome.GetMembers()), s.outcome.GetAborted())
	}
}

func TestAMemberThatAnOwnerSendsOtherBytesKeepsItsPlace(t *testing.T) {
	const victim = 3
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	s.play(time.Second, waiting)
	s.play(scriptedHardEnd, s.disputing(victim, func(p *pb.Progress) {
		if s.owns(s.seats[0]) {
			p.Digest[0]++
		}
	}))
	if s.outcome.GetAborted() == "" && !s.hasMember(victim) {
		t.Errorf("the victim is dropped: %v", s.seats[victim].drop)
	}
}

// framing has the victim contradict the others whenever the liar can send it results.
func (s *script) framing(liar, victim int, contradict func(*pb.Progress)) func(int) *pb.Progress {
	return s.disputing(victim, func(p *pb.Progress) {
		if s.owns(s.seats[liar]) {
			contradict(p)
		}
	})
}

func (s *script) nextStep() *pb.Receipt {
	receipt := s.outcome
	s.Stored(s.now, receipt)
	s.outcome = nil
	return receipt
}

func TestNoOwnerCanFrameAMemberInAnyStep(t *testing.T) {
	const size, victim = 5, 2
	for name, contradict := range contradictions {
		for _, liar := range []int{0, 1, 3, 4} {
			s := newScript(t, slices.Repeat([]float32{fastLink}, size)...)
			for range 6 {
				s.play(time.Second, waiting)
				s.play(scriptedHardEnd, s.framing(liar, victim, contradict))
				if r := s.nextStep(); len(r.Members) != size {
					t.Fatalf("seat %d brings about another %s, and the outcome is %v", liar, name, r)
				}
			}
		}
	}
}

// Its victims each get bytes of their own, and it may report a false digest itself.
func TestNoOwnerAbortsAStepHoweverItSpoilsResults(t *testing.T) {
	const victim = 2
	for name, spoils := range map[string]func(s *script, liar, seat int) bool{
		"everybody's": func(s *script, liar, seat int) bool { return seat != liar && s.owns(s.seats[liar]) },
		"another's each time": func(s *script, liar, seat int) bool {
			return seat == victim+int(s.round.Attempt())%(len(s.seats)-victim) && s.owns(s.seats[liar])
		},
		"one's and its own": func(s *script, liar, seat int) bool { return seat == liar || (seat == victim && s.owns(s.seats[liar])) },
		"one's, or else its own": func(s *script, liar, seat int) bool {
			return seat == map[bool]int{true: victim, false: liar}[s.owns(s.seats[liar])]
		},
	} {
		for _, size := range []int{4, 5, 16} {
			for liar := range victim {
				s := newScript(t, slices.Repeat([]float32{fastLink}, size)...)
				for range 3 {
					s.play(time.Second, waiting)
					s.play(scriptedHardEnd, func(seat int) *pb.Progress {
						p := s.holding(seat)
						if spoils(s, liar, seat) {
							p.Digest[seat]++
						}
						return p
					})
					r := s.nextStep()
					if r.Aborted != "" || slices.ContainsFunc(r.Dropped, func(d *pb.Drop) bool { return d.Id != uint64(liar+1) }) {
						t.Errorf("seat %d of %d spoils %s, and step %d drops %v and ends with %q", liar, size, name, r.Step, r.Dropped, r.Aborted)
					}
				}
			}
		}
	}
}

// It gives an owner parts under two names, before the conductor has said which counts.
func TestNoMemberCanFrameAnOwnerWithTwoHandIns(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	for range 2 * mostDisputes {
		s.play(time.Second, waiting)
		s.play(scriptedHardEnd, s.disputing(1, func(p *pb.Progress) { p.Conflict = s.round.Attempt() == 1 }))
		if r := s.nextStep(); len(r.Members) != 4 {
			t.Fatalf("the outcome is %v", r)
		}
	}
}

func TestADisputerCannotBenchAnOwnerThatTheStageNeeds(t *testing.T) {
	const odd = 3
	t.Run("the only one", func(t *testing.T) {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		s.peers[1].address, s.peers[2].address, s.peers[odd].address = "", "", ""
		s.play(time.Second, waiting)
		if s.play(scriptedHardEnd, s.disputing(odd, contradictions["digest"])); len(s.outcome.GetMembers()) != 3 {
			t.Errorf("the outcome is %v", s.outcome)
		}
	})
	t.Run("without which no round ends in time", func(t *testing.T) {
		s := newScript(t, fastLink, fastLink, fastLink, fastLink)
		for range 4 {
			s.play(time.Second, waiting)
			s.play(scriptedHardEnd, func(seat int) *pb.Progress {
				if !s.owns(s.seats[0]) {
					return waiting(seat)
				}
				return s.disputing(odd, contradictions["digest"])(seat)
			})
			if s.nextStep().Aborted == "" {
				return
			}
		}
		t.Errorf("every step aborts: %v", s.last)
	})
}

func TestAReplicaThatWasGivenNoMicrobatchesSpoilsNoStep(t *testing.T) {
	for _, excused := range []bool{true, false} {
		s := newPipelineScript(t, 3)
		s.peers[0].sketch, s.peers[1].sketch, s.peers[2].sketch = sketchOf(1), sketchOf(1), sketchOf(2)
		s.seats[2].conduct.Left = probation.Steps
		s.peers[0].hand.IsIdle, s.peers[1].hand.IsIdle = !excused, !excused // then nobody else could do them
		if s.play(scriptedDeadline, s.holding); s.outcome == nil || (s.outcome.Aborted == "") != excused || !wasRefused(s.outcome, 3) {
			t.Errorf("if being excused is %v, the outcome is %v", excused, s.outcome)
		}
	}
}

// The key shows the right sketch for as long as it is on probation, and a false one whenever it may work again.
func TestAKeyThatSitsOutItsProbationSpoilsFewSteps(t *testing.T) { sitOutProbation(t, false) }

func TestANewLeaderKeepsAKeyOnProbation(t *testing.T) { sitOutProbation(t, true) }

func sitOutProbation(t *testing.T, leadersChange bool) {
	const steps, liar = 30, 2
	s, spoilt := newSwiftScript(t, 3), 0
	for range steps {
		for _, p := range s.peers {
			p.sketch, p.handedInAt = sketchOf(1), time.Time{}
		}
		if s.seats[liar].conduct.Left == 0 {
			s.peers[liar].sketch = sketchOf(2)
		}
		if s.finishStep(); s.outcome.Aborted != "" && !wasRefused(s.outcome, liar+1) {
			t.Fatalf("the outcome is %v", s.outcome)
		}
		if s.outcome.Aborted != "" {
			spoilt++
		}
		if s.outcome = nil; leadersChange {
			s.takeOver()
		}
	}
	if spoilt > steps/5 {
		t.Errorf("%d of %d steps are spoilt", spoilt, steps)
	}
}

func TestAKeysProbationOutlastsItsAbsence(t *testing.T) {
	const liar = 77
	s := newPipelineScript(t, 3)
	s.volunteer(s.now, liar).conduct = probation.Conduct{Left: 60, Sentence: 64}
	s.now = s.now.Add(2 * forgetAfter)
	if s.Tick(s.now); s.volunteers[liar] != nil {
		t.Fatal("it is not forgotten")
	}
	if left := s.volunteer(s.now, liar).conduct.Left; left != 60 {
		t.Errorf("it comes back with %d steps of probation", left)
	}
}

func TestALoneMembersDisputedResultCommitsOnlyIfAnotherWitnessBearsItOut(t *testing.T) {
	for name, contradict := range contradictions {
		for witnesses := 1; witnesses <= 2; witnesses++ {
			s := newScript(t, slices.Repeat([]float32{fastLink}, 1+witnesses)...)
			s.config.LastReceipts = []*pb.Receipt{{Step: 1, Plan: 1, Scale: &pb.Scale{}, Members: []*pb.Receipt_Member{{Id: 1, Weight: 1}}}}
			s.takeOver()
			for _, p := range s.peers[1:] {
				p.idle = true
			}
			for range 3 {
				s.play(scriptedHardEnd, s.disputing(1, contradict))
				if r := s.nextStep(); (r.Aborted == "") != (witnesses == 2) {
					t.Fatalf("one witness of %d reports another %s, and step %d ends with %q", witnesses, name, r.Step, r.Aborted)
				}
				s.peers[0].handedInAt = time.Time{}
			}
		}
	}
}

// besideAnOwnerThatKeepsNothing has one member of three report what it likes, and returns the outcomes of some steps.
func besideAnOwnerThatKeepsNothing(t *testing.T, deadline time.Duration, lie func(*script) *pb.Progress) (outcomes []*pb.Receipt) {
	s := newScript(t, fastLink, fastLink, fastLink)
	s.config.Settings.DeadlineMs = uint32(deadline.Milliseconds())
	s.takeOver()
	s.peers[1].name = "mallory"
	for range 4 {
		s.play(scriptedHardEnd, func(seat int) *pb.Progress {
			if seat == 1 {
				return lie(s)
			}
			return s.holding(seat)
		})
		outcomes = append(outcomes, s.nextStep())
		for _, p := range s.peers {
			p.handedInAt = time.Time{}
		}
	}
	return outcomes
}

// neverDone is the progress of a download that seems to get on all the time.
func neverDone(s *script) *pb.Progress {
	return &pb.Progress{ResultsMissing: 1 + uint32(s.peers[1].reports%2)*(scriptedChunks-1)}
}

func TestAnOwnerOfThreeThatReportsNoProgressAbortsNoStep(t *testing.T) {
	for _, deadline := range []time.Duration{2 * time.Second, 10 * time.Second} {
		for _, r := range besideAnOwnerThatKeepsNothing(t, deadline, func(*script) *pb.Progress { return nil }) {
			if len(r.Members) != 3 || !r.Members[1].Unconfirmed {
				t.Fatalf("with a deadline of %v the outcome is %v", deadline, r)
			}
		}
	}
}

func TestAMemberWhoseDownloadNeverEndsAbortsOneStepOnly(t *testing.T) {
	for _, r := range besideAnOwnerThatKeepsNothing(t, 10*time.Second, neverDone)[1:] {
		if len(r.Members) != 3 || !r.Members[1].Unconfirmed {
			t.Fatalf("the outcome is %v", r)
		}
	}
}

func TestAMemberWhoseDownloadNeverEndsAbortsNoStep(t *testing.T) {
	testkit.KnownBug(t, "faked-progress-aborts-a-step-of-three", "the step is aborted: the result was not on 3 disks by the hard end")
	if r := besideAnOwnerThatKeepsNothing(t, 2*time.Second, neverDone)[0]; r.Aborted != "" {
		t.Errorf("the step is aborted: %s", r.Aborted)
	}
}

// The third member of three is needed for its disk, and the hard end can come before it is given up. The organiser must be told whom to revoke.
func TestAnAbortForLackOfDisksNamesWhoHasNotKeptTheResult(t *testing.T) {
	if r := besideAnOwnerThatKeepsNothing(t, 2*time.Second, neverDone)[0]; !strings.HasSuffix(r.Aborted, "It was not kept by mallory") {
		t.Errorf("the outcome is %v", r)
	}
}

// besideAnEmptyHandIn has one peer hand in a weight of 0 at once, while the others compute for longer than the deadline.
func besideAnEmptyHandIn(t *testing.T) *pb.Receipt {
	s := newScript(t, fastLink, fastLink, fastLink, fastLink)
	for i, p := range s.peers {
		p.weightless, p.idle = i == 1, i != 1
	}
	s.peers[1].name = "mallory"
	s.play(scriptedDeadline*3/2, waiting)
	for _, p := range s.peers {
		p.idle, p.handedInAt = false, s.now
	}
	s.play(time.Second, waiting)
	s.play(scriptedHardEnd, s.holding)
	return s.outcome
}

func TestAnAbortForLackOfWeightNamesWhoHandedInBeforeTheOthers(t *testing.T) {
	if r := besideAnEmptyHandIn(t); !strings.Contains(r.GetAborted(), "weight of 0 of mallory,") {
		t.Errorf("the outcome is %v", r)
	}
}

// Their computing takes half a deadline, but for once.
func TestTrainersThatHaveMissedOneDeadlineGetBackInBesideAnEmptyHandIn(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	for i, p := range s.peers {
		p.weightless, p.idle = i == 1, i != 1
	}
	s.play(scriptedHardEnd, s.holding)
	s.nextStep()
	s.peers[1].handedInAt = time.Time{}
	s.play(scriptedDeadline/2, s.holding)
	for _, p := range s.peers {
		p.idle, p.handedInAt = false, s.now
	}
	if s.play(scriptedHardEnd, s.holding); len(s.outcome.GetMembers()) != len(s.peers) {
		t.Errorf("the outcome is %v", s.outcome)
	}
}

// There is no result to download while the step waits for a weight.
func TestAMemberIsNotBlamedForItsDownloadInAStepWithoutWeight(t *testing.T) {
	s := newScript(t, fastLink, fastLink, fastLink)
	for i, p := range s.peers {
		p.weightless, p.idle = i == 1, i != 1
	}
	for range 3 {
		s.play(scriptedHardEnd, waiting)
		if r := s.nextStep(); !strings.HasPrefix(r.Aborted, "every weight was 0") || len(r.Dropped) != 2 {
			t.Fatalf("the outcome is %v", r)
		}
		s.peers[1].handedInAt = time.Time{}
	}
}
