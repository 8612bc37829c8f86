package sim

import (
	"maps"
	"slices"
	"testing"
)

const (
	inRegistrar = "../checkpoint/registrar/"
	inReplica   = "../checkpoint/replica/"
	inShelf     = "../checkpoint/shelf/"
)

// Each of these must be caught against the very promise that it breaks.
var plantedCheckpointBugs = map[Promise][]plantedBug{
	onlyResults: {
		{"a replay passes a rollback by", []edit{
			{inShelf + "fetch.go", "r := s.Receipt(s.Rollbacks().Next(step))", "r := s.Receipt(step + 1)"},
			{inShelf + "fetch.go", "back != nil && back.ToStep != step {", "back != nil && false {"},
			{inReplica + "replica.go", " && !r.shelf.Rollbacks().Undid(at.Step) &&", " &&"},
		}},
	},
	oneRecord: {
		{"a record has another step's history", []edit{
			{inRegistrar + "record.go", "record.Files = append(record.Files, s.file)", "record.Files, s.file.History = append(record.Files, s.file), s.last.History"},
		}},
		{"a settled checkpoint is written again", []edit{
			{inRegistrar + "record.go", "newest == nil || newest.Settled || step < newest.Step:", "newest == nil:"},
			{inRegistrar + "record.go", "return gradeOf(Weakest(newest))", "return min(single, gradeOf(Weakest(newest)))"},
		}},
	},
	twoAgree: {
		{"a checkpoint waits for no disk", []edit{
			{inRegistrar + "part.go", "return s.copies() >= Copies ||", "return s.copies() >= 1 ||"},
		}},
	},
	appointed: {
		{"the checker is not waited for", []edit{
			{inRegistrar + "part.go", "case author != checker && checkpoint.Same(theirs.Snapshot, own.Snapshot):", "case author != checker:"},
		}},
		{"an archive passes what it has not audited for its own", []edit{
			{inRegistrar + "part.go", "s.file.UnauditedStep = author.UnauditedStep", "s.file.UnauditedStep = 0"},
		}},
		{"one key checks itself", []edit{
			{inRegistrar + "computers.go", "return team{author.id(), apart[max(0, stranger)].id(), basis}", "_ = stranger; return team{author.id(), author.id(), basis}"},
		}},
		{"an archive that computes is passed over", []edit{
			{inRegistrar + "team.go", "first(areTwins(b), areTwins(a)), cmp.Compare(faults(a)", "cmp.Compare(a.basis, b.basis), first(areTwins(b), areTwins(a)), cmp.Compare(faults(a)"},
		}},
	},
	singleWaits: {
		{"a lone member's checkpoint is settled at once", []edit{
			{inRegistrar + "record.go", "(weakest == single && !l.view.IsProduction && l.hasLongBeenAlone(record))", "weakest == single"},
		}},
		{"anybody loads a checkpoint that is not settled", []edit{
			{inReplica + "way.go", "(isSound(n) || n.Own) && ", ""},
		}},
		{"a lone member computes once", []edit{
			{inRegistrar + "part.go", "basis == pb.Checkpoint_BASIS_MIGRATED, ", "basis == pb.Checkpoint_BASIS_SINGLE, "},
		}},
	},
	nobodyWins: {
		{"the author wins a disagreement", []edit{
			{inRegistrar + "part.go", "v != nil && !v.Agrees {", "v != nil && !v.Agrees && author == checker {"},
		}},
		{"nobody replays after a disagreement", []edit{
			{inReplica + "replay.go", "if advice.DisagreedIn != 0 && ", "if false && "},
		}},
	},
	onlyNamed: {
		{"a save is served to anybody", []edit{
			{inShelf + "keeping.go", "item.copy.IsPrivate = !s.isOffered(item) && !s.isAppointed(item)", "item.copy.IsPrivate = false"},
		}},
		{"a joiner takes what is only about to be named", []edit{
			{inReplica + "way.go", "all := slices.Clone(r.shelf.Advice().Checkpoints)",
				"all := slices.Clone(r.shelf.Advice().Checkpoints)\n\tif take := r.shelf.Advice().Take; take != nil {\n\t\tall = append(all, &pb.Named{Source: take, Settled: true})\n\t}"},
		}},
	},
	stateKept: {
		{"only the last checkpoint is kept", []edit{
			{inRegistrar + "custody.go", "regular == 2 {", "settled == 1 {"},
			{inRegistrar + "custody.go", "(settled == 1 || regular < 2 && s.isHeld(0))", "false"},
		}},
		{"a live state is given up before the results are there", []edit{
			{inReplica + "replay.go", "if reached < upTo {", "if reached < w.step {"},
		}},
		{"only the results since the newest checkpoint are made good", []edit{
			{inShelf + "keeping.go", "range slices.Backward(starts) {", "range starts[len(starts)-1:] {"},
		}},
	},
	onlyAnAlarm: {
		{"the first hand-in says which weights are right", []edit{
			{"../checkpoint/alarm/alarm.go", "2*voicesOf(camps[0], shares) > all", "all > 0 && 2*len(camps[0].Voters) >= votes"},
		}},
	},
	organiserOnly: {
		{"a stage that stalls rolls back unasked", []edit{
			{inRegistrar + "wayback.go", "\ts := r.stages[stage]\n\tfor _, w := range s.waivers() {",
				"\ts := r.stages[stage]\n\tif w := s.shown.GetWaiver(); w != nil {\n\t\treturn &pb.Rollback{ToStep: w.ToStep, AtStep: s.decided() + 1}, false\n\t}\n\tfor _, w := range s.waivers() {"},
		}},
		{"a checkpoint that was given up is deleted", []edit{
			{inShelf + "sweep.go", "\t\t\ts.host.SetUndoneAside(item)\n", ""},
		}},
	},
	keepComing: {
		{"a stage's only member gets no checkpoint", []edit{
			{inRegistrar + "team.go", "s.hasTrained(members[0], step)", "false"},
		}},
	},
	disksBounded: {
		{"no save is ever deleted", []edit{
			{inShelf + "sweep.go", "!s.host.Keeps(item)", "item.Save == nil && !s.host.Keeps(item)"},
		}},
	},
	lastStepKept: {
		{"the end of a run makes no checkpoint", []edit{
			{inRegistrar + "attempt.go", "((l.isEnding() && !l.isRetry) || (isAhead && l.rests(now))) && l.wantsLast()", "isAhead && false"},
		}},
	},
}

func TestPlantedSketchBug(t *testing.T) {
	t.Parallel()
	plantAll(t, []plantedBug{
		{"a forger's sketch goes into the record", []edit{
			{inRegistrar + "part.go", "if differ(theirs.GetSketch(), own.GetSketch()) {", "if false {"},
			{inRegistrar + "team.go", "return !differ(save.Sketch, s.sharedSketch(step))", "return true"},
		}},
	}, Lies, "^TestForgersThatLieOnlyOfTheirSketches$", twoAgree)
}

func TestPlantedCheckpointBugs(t *testing.T) {
	t.Parallel()
	for _, promise := range slices.Sorted(maps.Keys(plantedCheckpointBugs)) {
		plantAll(t, plantedCheckpointBugs[promise], States, "^TestStateSeeds$", promise)
	}
}
