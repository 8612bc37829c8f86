package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/coordinator/claims"
	"github.com/commonweal/swarmweave/internal/pb"
	api "github.com/commonweal/swarmweave/trainer"
)

// Beginning is a training story in which every trainer makes other first weights. Faults lie in wait for those who
// offer theirs, and trainers come with the wrong recipe.
const Beginning Story = "beginning"

var wrongRecipe = fault{"@ has a trainer with another recipe", func(w *world, m *machine, until time.Duration) {
	m.habits.refusedUntil = until
	restartTrainer(w, m, until)
}}

// A beginning is what the ledger and the judge know of the stages' first weights.
type beginning struct {
	recordsFirst bool // or else every trainer makes the same
	firsts       [mostStages]*pb.FirstWeights
	// offered has the weights of each offer, by its digest.
	offered map[string]uint64
	// named has all the weights that have been a stage's first.
	named [mostStages][]uint64
}

// firstModel is the one that a stage starts from. It has no weights while the ledger names none.
func (w *world) firstModel(stage uint32) model {
	m := model{at: &pb.Position{Stage: stage}, weights: uint64(stage) << spareBits}
	if w.recordsFirst {
		m.weights = w.offered[string(w.firsts[stage].GetSnapshot().GetDigest())]
	}
	return m
}

// initialise makes a state of step 0. One that is to be saved counts only once it has been offered and loaded.
func (t *trainer) initialise(leg replica.Leg) {
	p, w := t.peer, t.peer.w
	w.judge.checkGivenUp(p, t.model, w.firstModel(leg.At.Stage))
	t.unchangedSince = nil
	if !leg.Save {
		w.say(p.name, "makes the state of stage %d before step 1", leg.At.Stage)
		t.model = w.firstModel(leg.At.Stage)
		t.model.lineage = w.judge.newLineage(0)
		return
	}
	t.model = model{}
	made := model{at: leg.At, weights: w.Uint64() << spareBits}
	saved := t.write(made)
	if saved == nil {
		return
	}
	w.offered[string(saved.Digest)] = made.weights
	request := t.held.Offer(saved.Snapshot)
	t.askAboutFirst(request, func() {
		if !t.held.Begins(saved.Snapshot) {
			t.held.Shelf.Drop(saved)
			return
		}
		t.held.AddSaved(t.held.Saving(0), saved, t.sketch(made))
		if kind := pick(w.dice, crash, crash, pause, cut, leave); w.story == Beginning && w.climate == stormy && w.chance(0.5) {
			w.after(w.upTo(pick(w.dice, time.Millisecond, time.Second)), func() {
				w.strikeOne(p.machine, fault{"@, which has made first weights, fails", kind}, w.upTo(w.calmAt))
			})
		}
	})
}

// giveRecipe has the peer refuse a trainer for as long as it has another.
func (t *trainer) giveRecipe() {
	switch isWrong, isRefused := t.peer.w.now < t.peer.habits.refusedUntil, t.held.Refusal() != nil; {
	case isWrong && !isRefused:
		t.held.Refuse("it has another recipe")
	case isRefused && !isWrong:
		t.held.Accept(t.edition, t.edition != nil)
	}
}

// ask is for a call. Stories that have no first weights in their ledger spend no time on it.
func (t *trainer) ask(r *request, asked *pb.FirstWeightsRequest) {
	w := t.peer.w
	if !w.recordsFirst {
		t.held.LearnFirst(asked, &pb.FirstWeightsReply{Unrecorded: true})
		r.Answered(nil)
		return
	}
	// A request for first weights that have given way meanwhile fixes nothing.
	named := w.firsts[asked.Stage]
	if r.Op != api.OpCatchUp && checkpoint.Same(asked.Fix, named.GetSnapshot()) && !named.Fixed && w.now-r.beganAt <= w.deadline() {
		w.judge.checkFirstCopies(t.peer, asked.Fix)
	}
	t.askAboutFirst(asked, func() { r.Answered(nil) })
}

// askAboutFirst puts a request to the ledger until it is answered.
func (t *trainer) askAboutFirst(request *pb.FirstWeightsRequest, then func()) {
	p, w := t.peer, t.peer.w
	t.think(reportBusy+p.held()+p.delay, func() {
		if !p.reachesLedger() {
			t.askAboutFirst(request, then)
			return
		}
		reply := &pb.FirstWeightsReply{First: w.agreeOnFirst(request, p.name), DeadlineMs: w.settings.DeadlineMs}
		t.think(w.ledger.latency(w.dice)+p.delay, func() {
			t.held.LearnFirst(request, reply)
			then()
			p.ring()
		})
	})
}

func (w *world) agreeOnFirst(request *pb.FirstWeightsRequest, author string) *pb.FirstWeights {
	was := w.firsts[request.Stage]
	stage := claims.Stage{Revoked: func(uint64) bool { return false }, IsLost: func(*pb.Snapshot) bool { return true }}
	first := stage.Heed(was, request, claims.Key{Name: author})
	if first != was {
		w.say("ledger", "names the first weights of %s for stage %d (fixed: %v)", first.Author, request.Stage, first.Fixed)
	}
	if was != nil && !checkpoint.Same(was.Snapshot, first.Snapshot) {
		if w.tally.Replaced++; was.Fixed {
			w.judge.violate(rightState, "stage %d gets other first weights after they were fixed", request.Stage)
		}
	}
	if w.firsts[request.Stage] = first; first != was {
		w.named[request.Stage] = append(w.named[request.Stage], w.firstModel(request.Stage).weights)
	}
	return first
}

// checkFirstCopies holds that nobody makes first weights irreplaceable, within the deadline, before they are safe.
func (j *judge) checkFirstCopies(p *peer, first *pb.Snapshot) {
	s, data := p.member.Schedule(), model{weights: j.w.offered[string(first.Digest)]}.dump(j.w.stateBytes)
	members := s.CountMembers()
	copies := len(slices.DeleteFunc(slices.Clone(j.synced), func(c copyOnDisk) bool { return !j.rotted[c.file] && !bytes.Equal(c.synced, data) }))
	if j.w.forger.claims(everyFile) { // it may pass for one
		copies++
	}
	if copies < min(copiesOnDisk, members) {
		j.violate(stateKept, "%s fixes first weights that are on %d disks, in a stage of %d members", p.name, copies, members)
	}
}
