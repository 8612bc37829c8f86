package sim

import (
	"slices"
	"strings"
	"testing"
)

// wantNoRetakeToShow is for an open bug. It begins with the retake that last showed the symptom, and tries others if a change to the
// protocol has moved that. Those may meet other open stalls, but no loss and no wrong answer.
func wantNoRetakeToShow(t *testing.T, symptom string, seed uint64, story Story, first uint64) {
	t.Helper()
	const retakes = 200
	stalls := []Promise{deadlines, hardEnds, commits, nobodyLeft, nothingTwice, progress, keepComing, keepingPace, lastStepKept}
	for n := first; n < first+retakes; n++ {
		v := Run(seed, nil, story.Retake(n)).Violation
		if v != nil && (strings.Contains(v.String(), symptom) || !slices.Contains(stalls, v.Promise)) {
			t.Fatalf("retake %d fails %v", n, v)
		}
	}
}

func TestARetakeHasTheSameSwarmAndAnotherCourse(t *testing.T) {
	t.Parallel()
	tell := func(n uint64) (beginning, rest string) {
		var transcript strings.Builder
		if told := Run(1, &transcript, Averaging.Retake(n)).Story; told != Averaging.Retake(n) {
			t.Errorf("retake %d passes for %s", n, told)
		}
		beginning, rest, _ = strings.Cut(transcript.String(), "conducts")
		return beginning, rest
	}
	beginning, rest := tell(0)
	if again, other := tell(1); again != beginning || other == rest {
		t.Errorf("after\n%s the retake has\n%s and goes on alike: %v", beginning, again, other == rest)
	}
	if flags := Ties.AsHeavy().Retake(3).Flags(); flags != "--story ties --heavy --retake=3" {
		t.Errorf("its flags are %s", flags)
	}
}
