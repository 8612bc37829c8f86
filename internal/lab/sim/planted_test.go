package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// Off by default, as it is slow. It shows that the judge catches each planted bug: turn it on after a change to a pure core or
// to the judge. There is no other gain to measure (journal/07-the-simulator.md).
var plant = flag.Bool("plant", false, "build the simulator once with each planted bug, which takes ten minutes or more: give -timeout too")

// The suite plants these without the flag. Each breaks another promise, and shows within the first seeds.
var alwaysPlanted = []string{
	"linked groups count alike, whatever their weights",
	"a moved slice leaves a gap",
	"a peer of zero throughput owns slices",
	"a straggler is waited for",
	"a peer goes back to an older schedule",
	"a commit does not wait for the disks",
	"a step commits with whoever is left",
	"a stage commits a step that another has aborted",
	"a step commits before all its microbatches are in",
	"a repair takes the place of its peer's first sum",
	"a hand-in on other weights is counted",
	"the checker is not waited for",
	"only the last checkpoint is kept",
	"a forger's sketch goes into the record",
	"a production step commits to one disk",
	"a production step commits on one computer's weights",
	"a production run exports one machine's state",
	"a peer keeps to its old plan",
	"a stale hand-in is taken",
	"a result is given before the commit",
}

// An edit replaces a piece of a file, whose path starts from internal/allreduce. It is made in a copy, which the compiler is given instead.
type edit struct{ file, sound, buggy string }

type plantedBug struct {
	name  string
	edits []edit
}

var plantedBugs = []plantedBug{
	{"a restarted trainer's chunks join its old ones", []edit{
		{"member/receive.go", "if held.Contribution != named {\n\t\t// A restarted", "if false {\n\t\t// A restarted"},
		{"tag.go", "t.add(id, c.HandIn, math.Float64bits(c.Weight))", "t.add(id, math.Float64bits(0))"},
	}},
	{"results of an old attempt are mixed in", []edit{
		{"member/receive.go", "case f.Kind == wire.Result && current:", "case f.Kind == wire.Result:"},
		{"member/reduce.go", "if s.result.membership != tag {", "if false {"},
	}},
	{"a draft of other members is resumed", []edit{
		{"member/draft.go", " || d.tag != allreduce.CodedTag(s.MembershipTag(d.attempt), s.CodingsTag())", ""},
	}},
	{"previews pass for those of the next alias", []edit{
		{"member/preview.go", "if stream.previews.alias != alias {", "if stream.previews.alias == 0 {"},
	}},
	{"a corrupt chunk is taken", []edit{
		{"member/receive.go", "if vector.Checksum(f.Payload) != f.Checksum {", "if false && vector.Checksum(nil) == 0 {"},
	}},
	{"what a disk returns is believed", []edit{
		{"member/storage.go", " && vector.Checksum(data) == s.fingerprint.Checksum(chunk)", ""},
	}},
	{"linked groups count alike, whatever their weights", []edit{
		{"member/reduce.go", "weight: held.Weight}", "weight: 1}"},
	}},
	{"a kept result is served without a look at its digest", []edit{
		{"member/result.go", "return r.whole() && bytes.Equal(r.digest[:], receipt.Digest)", "return r.whole() && bytes.Equal(nil, nil)"},
	}},
	{"a peer goes back to an older schedule", []edit{
		{"member/member.go", "if old != nil && (!allreduce.Newer(", "if old != nil && old.Serial == message.Serial && (!allreduce.Newer("},
		{"../peer/core/orders.go", " || !isLatest || ", " || (!isLatest && false) || "},
	}},
	{"keepers keep no more than others", []edit{
		{"member/cache.go", "\t\tif r.OnDisk || r.wasOnDisk {", "\t\tif false {"},
	}},
	{"a commit does not wait for the disks", []edit{
		{"commit/decide.go", "if onDisk < r.copies() {", "if onDisk < 1 {"},
		{"../coordinator/warrant/copies.go", "synced < needed {", "synced < needed/3 {"},
	}},
	{"a receipt is announced before it is stored", []edit{
		{"../coordinator/conductor/verdict.go", "\ts.took, s.verdict = s.elapsed(now), receipt\n", `	s.took, s.verdict = s.elapsed(now), receipt
	for _, seat := range s.seats {
		s.order(seat.volunteer, s.tickedAt, &pb.Order{Receipt: receipt})
	}
`},
	}},
	{"a step is decided while its plan may be changing", []edit{
		{"../coordinator/conductor/verdict.go", " || s.awaitsPlan() {", " {"},
	}},
	{"a new conductor forgets what the peers were doing", []edit{
		{"../coordinator/conductor/takeover.go", "if newest != nil {\n\t\ts.adopt(", "if false {\n\t\ts.adopt("},
	}},
	{"a new conductor forgets the recorded hand-ins", []edit{
		{"../coordinator/conductor/takeover.go", "\tconsider(s.legacy.membership.GetSchedule())\n", ""},
	}},
	{"a peer of zero throughput owns slices", []edit{
		{"../coordinator/conductor/volunteer.go", "*v.hello.Declared > 0", "*v.hello.Declared >= 0"},
	}},
	{"a moved slice leaves a gap", []edit{
		{"planner/deal.go", "give(&piece, takers[i])", "give(&piece, takers[i])\n\t\t\t\tif d.Begun && piece.Chunks() > 1 {\n\t\t\t\t\tpiece.From++\n\t\t\t\t\tdue--\n\t\t\t\t}"},
	}},
	{"a straggler is waited for", []edit{
		{"commit/clock.go", "r.startedAt.Add(r.deadline + r.peers[i].granted())", "r.startedAt.Add(2*r.deadline + r.peers[i].granted())"},
		{"../coordinator/conductor/deadline.go", "s.elapsed(now) > s.deadline+seat.allowance", "s.elapsed(now) > 2*s.deadline+seat.allowance"},
	}},
	{"an absurd norm is averaged", []edit{
		{"admission/absurd.go", "case seat.Norm > normFactor*norm:", "case false:"},
	}},
	{"an absurd weight is averaged", []edit{
		{"admission/absurd.go", "case seat.Weight > weightFactor*weight:", "case false:"},
	}},
	{"a majority may overflow", []edit{
		{"admission/absurd.go", "return !(s.Norm < largestNorm)", "return false"},
	}},
	{"an absurd half sets the scale", []edit{
		{"admission/absurd.go", "mediansBy(voice.Words.Lower)", "mediansBy(voice.Words.Upper)"},
	}},
	{"a large batch counts as absurd", []edit{
		{"admission/absurd.go", "weightFactor = 1e5", "weightFactor = 1e3"},
	}},
	{"a step commits with whoever is left", []edit{
		{"admission/quorum.go", "if s.HasBatch ||", "if members >= 0 ||"},
	}},
	{"a few voters have a veto", []edit{
		{"admission/quorum.go", "s.isQuorum(voters, Seat.isMember)", "members >= len(voters)"},
	}},
	{"the dead are waited for in every step", []edit{
		{"admission/quorum.go", "case seat.IsSilent &&", "case false &&"},
	}},
	{"a hiccup counts as a death", []edit{
		{"commit/detector.go", "now.Sub(d.SparedAt)) > SilentAfter", "now.Sub(d.SparedAt)) > QuietAfter"},
	}},
	{"a peer that was late once is never expected again", []edit{
		{"../coordinator/conductor/handins.go", "\tseat.absent = false\n", ""},
		{"../coordinator/conductor/returns.go", "\t\tseat.absent = false\n", ""},
	}},
}

var plantedTrainingBugs = []plantedBug{
	{"a stage commits a step that another has aborted", []edit{
		{inConductor + "outcome.go", `if s.verdict.GetAborted() == "" {`, "if !s.isDecided() {"},
		{"../pipeline/outcome/outcome.go", `(r.Aborted == "") == (step[0].Aborted == "")`, "true"},
	}},
	{"a station keeps to a plan that its peer has left", []edit{
		{inStation + "station.go", " || (schedule != nil && a.Key.Plan < schedule.Plan)", " || (schedule != nil && false)"},
		{inStation + "desk.go", "case !d.station.worker.Works(d.key, d.seat):", "case false:"},
	}},
	{"a plan takes over a step whose microbatches have begun", []edit{
		{"../coordinator/conductor/plans.go", "max(s.step, s.firstUnpiped())", "s.step"},
	}},
	{"a new conductor gives a plan the step that the old one had dealt", []edit{
		{inConductor + "pipeline.go", "number = work.Key().Step + 1", "if c.tickedAt.Sub(c.bornAt) > 5*time.Second {\nnumber = work.Key().Step + 1\n}"},
	}},
	{"microbatches are dealt while a plan for their step is being stored", []edit{
		{"../coordinator/conductor/pipeline.go", "!w.plans.MayChange(0, number)", "true"},
	}},
	{"a new conductor deals an open step anew", []edit{
		{inConductor + "pipeline.go", "c.queue.Stored(message.ToEntry(entry))", "c.queue.Stored(step.Entry{Number: entry.Number})"},
	}},
	{"a moved peer's hand-in counts in its new stage", []edit{
		{"../checkpoint/replica/binding.go", "\t\tr.member.Withdraw(s.Step)\n", ""},
	}},
	{"a gradient for one stage is handed in to another", []edit{
		{"../checkpoint/replica/binding.go", "s.Step == step && !r.fits(stage, s.Schedule) {", "s == nil {"},
	}},
	{"a moved peer replays its old stage's result", []edit{
		{"../checkpoint/shelf/fetch.go", "s.receipts[place{r.Stage, r.Step}] = r", "for stage := range uint32(3) {\n\t\t\ts.receipts[place{stage, r.Step}] = r\n\t\t}"},
	}},
	{"a hand-in on other weights is counted", []edit{
		{"../coordinator/conductor/sketches.go", "sketch != nil && alarm.Has(s.tally.Winner, seat.id):", "sketch != nil:"},
		{"../coordinator/warrant/weights.go", "return r.Counts && !alarm.Has(t.Winner, r.ID)", "return false"},
	}},
	{"rounding counts as divergence", []edit{
		{"../checkpoint/drift/sketch.go", "return g.Tolerances > 1 }", "return g.Tolerances > 0 }"},
	}},
	{"a refused replica does not replay", []edit{
		{"../checkpoint/replica/replay.go", "if receipt.GetStep() > l.excusedUpTo && refuses(", "if false && refuses("},
		{"../checkpoint/replica/replay.go", "if (next.GetSeconded() ||", "if (false ||"},
		{"../checkpoint/replica/replay.go", "case gap.Diverged():", "case false:"},
		{"../checkpoint/replica/replay.go", "case gap.Drifted(), l.isExact && !gap.None() && !isShared:", "case false && isShared:"},
	}},
}

// These are in the peer's core, which a real peer runs as it is.
var plantedPeerBugs = []plantedBug{
	{"a result is given before the commit", []edit{
		{"../peer/core/result.go", "\t\treturn Notify{Event: trainer.EventHolding}\n", `		s := m.Schedule()
		return c.deliver(&pb.Receipt{Stage: s.Stage, Step: s.Step, Values: s.Values}, c.core.holding, c.core.holding.Reading())
`},
	}},
	{"a sync that has failed counts as a copy", []edit{
		{"../peer/core/core.go", "result.EndSync(isOnDisk)", "result.EndSync(true)"},
	}},
	{"a keeper says that it has synced, and has not", []edit{
		{"../peer/core/core.go", "c.host.Sync(c.holding)", "c.Synced(c.holding, true, true)"},
	}},
	{"a damaged result is given", []edit{
		{"../peer/core/holdings.go", "\treturn len(damaged) == 0\n", "\treturn true\n"},
	}},
	{"a receipt that was missed is never read", []edit{
		{"../peer/core/result.go", "case m.IsPast(c.Step):", "case false:"},
	}},
}

var plantedPeerTrainingBugs = []plantedBug{
	{"a peer keeps to its old plan", []edit{
		{"../peer/core/orders.go", "if schedule == nil {", "if schedule == nil || (previous != nil && schedule.Plan > previous.Plan) {"},
	}},
	{"a trainer that hands in once does not wait for the microbatches", []edit{
		{inStation + "desk.go", "s.worker.Once, s.trainer.isIdle = !sitter.Contributes, false", "s.trainer.isIdle = false"},
		{"../peer/core/tasks.go", "case c.sitting.IsOver():", "case c.sitting.IsOver() || c.unanswered == 0 && !c.Contributes:"},
	}},
}

var plantedTieBugs = []plantedBug{
	{"a stale hand-in is taken", []edit{
		{"../peer/core/contribute.go", "isBound = c.held.Bind(now, c.Trainer)", "c.held.NoteTrainer(now, c.Trainer)"},
		{"../peer/core/contribute.go", " || !c.held.IsStale(at) {", " || !c.held.IsStale(at) || true {"},
	}},
}

var plantedPartingBugs = []plantedBug{
	{"a leaver waits for nobody", []edit{
		{"../peer/core/leave.go", "case !c.State.IsParting() && !lingers:", "case !lingers:"},
	}},
}

func TestPlantedPeerBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedPeerBugs, Averaging, "^TestSeeds$")
	plantAll(t, plantedPeerTrainingBugs, Training, "^TestTrainingSeeds$")
	plantAll(t, plantedTieBugs, Ties, "^TestTieSeeds$")
	plantAll(t, plantedPartingBugs, Archiving, "^TestArchiveSeeds$")
}

var plantedLongBugs = []plantedBug{
	{"results go before any snapshot contains them", []edit{
		{"member/cache.go", "step > a.keepAfter || ", ""},
	}},
	{"a replica that rounds differently never replays", []edit{
		{"../checkpoint/replica/replay.go", "case gap.Drifted(), l.isExact && !gap.None() && !isShared:", "case false && isShared:"},
	}},
}

func TestPlantedLongBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedLongBugs, Long, "^TestLongSeeds$")
}

var plantedArchiveBugs = []plantedBug{
	{"one stage of a pipeline rolls back by itself", []edit{
		{"../pipeline/outcome/outcome.go", "furthest != nil {\n\t\t\tr.Rollbacks", "false {\n\t\t\tr.Rollbacks"},
	}},
	{"a trainer keeps the steps that were given up", []edit{
		{"../checkpoint/replica/replica.go", " && !r.shelf.Rollbacks().Undid(at.Step) &&", " &&"},
		{"../checkpoint/shelf/fetch.go", "back != nil && back.ToStep != step {", "back != nil && back.ToStep > step {"},
	}},
	{"a stage never rolls back", []edit{
		{"../checkpoint/registrar/wayback.go", "(isOffered || s.rewindIsDue(w)", "(isOffered && s.rewindIsDue(w)"},
	}},
	{"a receipt forgets the earlier rollbacks", []edit{
		{"../coordinator/conductor/verdict.go", "Rollbacks: s.last.GetRollbacks(),", ""},
	}},
	{"the archive drops results that it needs", []edit{
		{"../checkpoint/shelf/sweep.go", "return i.Step > s.keepAfter()", "return i.Step > s.keepAfter()+1"},
	}},
}

var plantedBeginningBugs = []plantedBug{
	{"a trainer keeps first weights that have given way", []edit{
		{"../checkpoint/replica/first.go", " || start != StartOf(o.First.Snapshot))", ")"},
	}},
	{"first weights give way after they were fixed", []edit{
		{"../checkpoint/recipe/first.go", "case kept.GetFixed():", "case false:"},
	}},
	{"first weights never give way", []edit{
		{"../checkpoint/recipe/first.go", " || checkpoint.Same(request.Lost, kept.Snapshot))", ")"},
	}},
	{"first weights are fixed while one disk has them", []edit{
		{"../checkpoint/replica/first.go", ">= min(safeCopies, disks)", ">= min(safeCopies/3, disks)"},
	}},
}

// TestPlantedBugs always sees that each bug can still be planted. With -plant it sees that each is caught.
func TestPlantedBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedBugs, Averaging, "^TestSeeds$")
}

func TestPlantedTrainingBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedTrainingBugs, Training, "^TestTrainingSeeds$")
}

func TestPlantedArchiveBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedArchiveBugs, Archiving, "^TestArchiveSeeds$")
}

var plantedStragglerBugs = []plantedBug{
	{"a straggler has the time of a repair", []edit{
		{"../coordinator/conductor/membership.go", "if seat.repairs {", "if seat.Known() {"},
	}},
}

func TestPlantedStragglerBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedStragglerBugs, Averaging, "^TestNoStragglerIsWaitedForAmidRepairs$", deadlines)
}

var plantedGuestBugs = []plantedBug{
	{"a stage never borrows an owner", []edit{
		{"../coordinator/conductor/guests.go", "helped.Beats(alone) && ", "helped.Beats(alone) && false && "},
	}},
	{"a guest that is gone keeps its slices", []edit{
		{"../coordinator/conductor/seat.go", "s.takesPart() && s.gone == nil", "s.guest || s.attends() || s.isActive()"},
	}},
	{"nobody relays a fetch", []edit{
		{"member/relay.go", "way := m.WayTo(holder)", "way := holder"},
	}},
}

func TestPlantedGuestBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedGuestBugs, Guests, "^TestGuestSeeds$")
}

var plantedTargetBugs = []plantedBug{
	{"results from before a recoding are kept", []edit{
		{"member/coding.go", "\t\ts.forgetSums(recoded)\n", ""},
	}},
	{"linked groups keep their means through a recoding", []edit{
		{"member/coding.go", "s.means[group].forget(chunks)", "_ = group"},
	}},
	{"a result that crosses a recoding is taken", []edit{
		{"member/receive.go", "f.Coding != coding && (isPart || current)", "f.Coding != coding && isPart"},
	}},
	{"parts from before a recoding are kept", []edit{
		{"member/coding.go", "\t\ts.forgetParts(seat, changed)\n", ""},
	}},
	{"the receipt has only a member's first bits", []edit{
		{"../coordinator/conductor/verdict.go", "seat.Coding().Message()", "seat.Coding()[:1].Message()"},
	}},
	{"all members share a rotation", []edit{
		{"coding.go", "ofPart, s.Seats[seat].Id)", "ofPart, 0)"},
	}},
	{"a group's mean is as coarse as the result", []edit{
		{"coding.go", "return quantize.MaxRate", "return result"},
	}},
	{"an input that has changed is coded again", []edit{
		{"member/storage.go", " && s.seals.agree(chunk, data)", " && (s.seals.agree(chunk, data) || true)"},
	}},
}

func TestPlantedTargetBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedTargetBugs, Averaging.WithTarget(), "^TestTargetSeeds$")
}

var plantedHangBugs = []plantedBug{
	{"a stage whose trainers hang keeps the others waiting", []edit{
		{inConductor + "pipeline.go", "{ return w.stages[0].deadline }", "{ return 20 * w.stages[0].deadline }"},
	}},
	{"a hung trainer is waited for", []edit{
		{"../step/repair.go", " || s.pace.isStalled:", ":"},
		{"../step/overdue.go", "leastPatience = 20 *", "leastPatience = 200 *"},
	}},
	{"trainers that all hang are fenced", []edit{
		{"../step/pace.go", "case len(sound) == 0 || p.isUnheard():", "case p.still > besideMany:\nw.fence(i, seat)\ncase len(sound) == 0:"},
	}},
}

func TestPlantedHangBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedHangBugs, Hangs, "^TestHangSeeds$")
}

func TestPlantedBeginningBugs(t *testing.T) {
	t.Parallel()
	plantAll(t, plantedBeginningBugs, Beginning, "^TestBeginningSeeds$")
}

// plantAll takes the promises against which a bug must be caught, if that matters.
func plantAll(t *testing.T, bugs []plantedBug, story Story, test string, against ...Promise) {
	t.Helper()
	caught := regexp.MustCompile(`seed (\d+) fails .*`)
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			overlay := writeOverlay(t, bug.edits)
			count := *seeds
			if *plant {
				count *= 100
			} else if !slices.Contains(alwaysPlanted, bug.name) {
				return
			}
			t.Parallel()
			run := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-timeout=0", "-overlay", overlay, "-run", test, ".", "-seeds", strconv.Itoa(count))
			output, err := run.CombinedOutput()
			if !caught.Match(output) {
				t.Fatalf("the simulator does not catch it (%v):\n%s", err, output)
			}
			seed, _ := strconv.ParseUint(string(caught.FindSubmatch(output)[1]), 10, 64)
			if Run(seed, nil, story).Violation != nil {
				t.Fatalf("seed %d fails without the bug too: mend that first", seed)
			}
			isBroken := func(promise Promise) bool { return strings.Contains(string(caught.Find(output)), string(promise)) }
			if len(against) > 0 && !slices.ContainsFunc(against, isBroken) {
				t.Errorf("it is not caught against %q", against)
			}
			t.Logf("%s", caught.Find(output))
		})
	}
}

// writeOverlay makes the edits in copies, and returns the file that tells the compiler of them.
func writeOverlay(t *testing.T, edits []edit) string {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, copies := t.TempDir(), map[string]string{}
	for _, e := range edits {
		path, err := filepath.Abs(filepath.Join("..", "..", "allreduce", e.file))
		must(err)
		source, err := os.ReadFile(cmp.Or(copies[path], path))
		must(err)
		if n := strings.Count(string(source), e.sound); n != 1 {
			t.Fatalf("%s has %q %d times, not once: plant this bug anew in the code as it is now", e.file, e.sound, n)
		}
		copies[path] = filepath.Join(dir, filepath.Base(filepath.Dir(path))+"-"+filepath.Base(path))
		must(os.WriteFile(copies[path], []byte(strings.Replace(string(source), e.sound, e.buggy, 1)), 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": copies})
	must(err)
	overlay := filepath.Join(dir, "overlay.json")
	must(os.WriteFile(overlay, encoded, 0o600))
	return overlay
}
