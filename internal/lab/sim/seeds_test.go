package sim

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestSeedsThatHaveFoundFaultsOfCheckpointsPass(t *testing.T) {
	for name, c := range map[string]struct {
		story Story
		seed  uint64
	}{
		"a stage empties while another's trainers finish":  {Lies, 1420000},
		"a checker is moved as it objects":                 {States.AsHeavy(), 1470118},
		"a custodian has removed the file that it checked": {Ties, 1461055},
		"an archive lacks only an old file":                {States, 1450164},
		"all volunteers die after slow steps":              {Disks, 1430121},
		"a replay overtakes a save of the wrong state":     {Disks, 1430132},
		"a lone member keeps its state from the archive":   {States, 1450492},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if v := Run(c.seed, nil, c.story).Violation; v != nil {
				t.Error(v)
			}
		})
	}
}

func TestARoundThatWaitsForAnotherStageIsOfferedToAnArchiveThatHasComeMeanwhile(t *testing.T) {
	testkit.KnownBug(t, "an-ended-round-misses-a-new-archive", "commits with 2 members, and without the archive")
	if v := Run(1470260, nil, States.AsHeavy()).Violation; v != nil {
		t.Error(v)
	}
}

func TestAnArchivesOwnMishapPausesNoRun(t *testing.T) {
	testkit.KnownBug(t, "an-archives-mishap-pauses-the-run", "though no volunteer has erred")
	if v := Run(7000140, nil, Disks).Violation; v != nil {
		t.Error(v)
	}
}

func TestSeedsWithStatesThatStillFail(t *testing.T) {
	for name, c := range map[string]struct {
		story   Story
		seed    uint64
		symptom string
	}{
		"the last step of a short run": {Archiving, 7100428, "the last checkpoint of stage 0 is of step 6, not 8"},
		"the last step, large states":  {States.AsHeavy(), 7100505, "the last checkpoint of stage 0 is of step 62, not 88"},
		"a stall in the second step":   {States.WithTarget(), 7100668, "no 2 rounds in a row have answered every peer"},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.KnownBug(t, "three-seeds-with-states-fail", c.symptom)
			if v := Run(c.seed, nil, c.story).Violation; v != nil {
				t.Error(v)
			}
		})
	}
}
