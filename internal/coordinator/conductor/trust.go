package conductor

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/drift"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A past is what this conductor has seen of a volunteer's part in the stages. It says whose word for a state counts.
type past struct {
	seatedIn  []int
	countedIn *pb.Position
	refusedIn uint64 // the last step that found its state wrong
	// slack is the last that its vote was given for a replay, in the step slackIn.
	slack   float32
	slackIn uint64
}

func (p *past) noteSeat(stage int) {
	if !slices.Contains(p.seatedIn, stage) {
		p.seatedIn = append(p.seatedIn, stage)
	}
}

// notePasts takes the stages' open steps and last receipts.
func (c *Conductor) notePasts() {
	for _, s := range c.stages {
		for _, seat := range s.seats {
			seat.past.noteSeat(s.index)
		}
		for _, d := range s.last.GetDropped() {
			if v := c.volunteers[d.Id]; v != nil {
				if v.past.noteSeat(s.index); d.Reason == pb.Drop_REASON_DIVERGED {
					v.past.refusedIn = s.last.Step
				}
			}
		}
		c.noteMembers(s.last)
	}
}

// noteMembers takes a receipt, which may be nil.
func (c *Conductor) noteMembers(r *pb.Receipt) {
	at := &pb.Position{Stage: r.GetStage(), Step: r.GetStep()}
	for _, m := range r.GetMembers() {
		if v := c.volunteers[m.Id]; v != nil && v.past.countedIn.GetStep() <= at.Step {
			v.past.countedIn = at
		}
	}
}

// heirlooms are the members' states that a stage's newcomers have copied.
type heirlooms struct {
	known  []*pb.Snapshot
	serial int // changes with each new one
}

// noteHeirlooms takes a new census.
func (c *Conductor) noteHeirlooms() {
	for _, s := range c.stages {
		known, isNews := c.census.Heirlooms(uint32(s.index), s.heirlooms.known)
		if isNews {
			s.heirlooms.serial++
		}
		s.heirlooms.known = slices.DeleteFunc(known, func(at *pb.Snapshot) bool { return c.revoked[at.GivenBy] })
	}
}

func (c *Conductor) allHeirlooms() (all []*pb.Snapshot) {
	for _, s := range c.stages {
		all = append(all, s.heirlooms.known...)
	}
	return all
}

// revokedWitnesses lists the revoked among the last steps' members and the parties to ties, unless they are known already.
func (c *Conductor) revokedWitnesses(known []checkpoint.Peer) (peers []checkpoint.Peer) {
	add := func(id uint64) {
		if c.revoked[id] && !slices.ContainsFunc(known, func(p checkpoint.Peer) bool { return p.ID == id }) {
			peers = append(peers, checkpoint.Peer{ID: id, Stage: -1, Silent: true, Revoked: true, Standing: &pb.Standing{}})
		}
	}
	for _, s := range c.stages {
		for _, party := range s.last.GetTie() {
			add(party.Id)
		}
		for _, m := range s.last.GetMembers() {
			add(m.Id)
		}
		for _, id := range s.last.Keepers() {
			add(id)
		}
	}
	return peers
}

// noteTrust has a receipt pass on what is known of the stage's replicas.
func (s *stage) noteTrust(receipt *pb.Receipt) {
	b, last, tie := &s.ballot, s.last, s.tie()
	receipt.AbortsBefore, receipt.OnlySeatBefore, receipt.KeepersBefore = last.Aborts(), last.OnlySeat(), last.Keepers()
	receipt.AgreedStep, receipt.DisputedStep, receipt.Dispute = s.agreedBefore(), last.GetDisputedStep(), last.GetDispute()
	receipt.Spread = last.GetSpread()
	receipt.Sketched = len(b.votes) > 0 || (receipt.Aborted != "" && last.GetSketched())
	if narrowed, isCurrent := s.census.Dispute(last); isCurrent && len(last.GetTie()) > 0 {
		receipt.Dispute = narrowed
	}
	if receipt.WordStep = last.GetWordStep(); b.winner != nil && (receipt.Sketch != nil || receipt.LoneSketch != nil) {
		if receipt.WordStep = b.words.Shared(); b.isAlone(last) {
			receipt.LoneVoter = b.loneVoter().id
		}
	}
	if slack := s.slackForReplays(); slack > 1 {
		for _, vote := range b.winner {
			b.voters[vote].past.slack, b.voters[vote].past.slackIn = slack, s.step
		}
	}
	switch {
	case receipt.Sketch != nil && len(b.winner) > 1:
		if receipt.IsAgreed() {
			receipt.AgreedStep, receipt.Spread = s.step-1, drift.Spread(b.votes, b.winner, receipt.Sketch)
		}
		if drift.WasRefused(receipt, cmp.Or(last.GetLoneVoter(), last.OnlySeat())) {
			receipt.Dispute = last.NextDispute(max(s.agreedBefore(), s.winnersRoot()), s.step)
		}
	case len(tie) > 0:
		if receipt.DisputedStep = s.step; len(last.GetTie()) == 0 {
			receipt.Dispute = last.NextDispute(receipt.AgreedStep, s.step)
			receipt.Dispute.Side, receipt.Dispute.SharedStep = b.side(), s.sharedStep()
		} else if len(b.camps) > 1 && receipt.Dispute != nil {
			receipt.Dispute = proto.CloneOf(receipt.Dispute)
			receipt.Dispute.SharedStep = min(receipt.Dispute.SharedStep, s.sharedStep())
		}
	}
	if last != nil && !receipt.IsAgreed() {
		receipt.Given = s.census.Given(last)
	}
	if s.noteConducts(receipt); receipt.Aborted != "" {
		receipt.Tie, receipt.TrainedBefore = tie, s.trainedBefore(receipt.Rollback())
	}
	if d := receipt.Dispute; len(receipt.Tie) == 0 && (len(d.GetSide()) > 0 || d.GetSharedStep() > 0) {
		receipt.Dispute = &pb.Dispute{AfterStep: d.AfterStep, BeforeStep: d.BeforeStep, Earlier: d.Earlier}
	}
}

// trainedBefore lists the last commit's members, and before them those who have trained the state that a rollback goes to.
func (s *stage) trainedBefore(rollback *pb.Rollback) (ids []uint64) {
	const most = 128
	if rollback != nil {
		for _, v := range s.volunteers {
			if at := v.past.countedIn; at != nil && int(at.Stage) == s.index && checkpoint.IsRecent(at.Step, rollback.ToStep, s.last.GetRollbacks()) {
				ids = append(ids, v.id)
			}
		}
		slices.Sort(ids)
	}
	others := slices.Clone(s.last.GetTrainedBefore())
	for _, m := range s.last.GetMembers() {
		others = append(others, m.Id)
	}
	ids = append(ids, slices.DeleteFunc(others, func(id uint64) bool { return slices.Contains(ids, id) })...)
	return ids[:min(len(ids), most)]
}

// agreedBefore is the last receipt's agreed step. An older release wrote none, and marked no state as agreed.
// What it has vouched for must stand, or a tie would take every state back.
func (s *stage) agreedBefore() uint64 {
	last := s.last
	changedAt := last.GetStep() - min(last.GetStep(), last.Aborts())
	if last.GetSketched() || last.GetAgreedStep() > 0 || last.GetLoneVoter() != 0 || changedAt == 0 {
		return last.GetAgreedStep()
	}
	isOldAbort := last.Aborted != "" && len(last.KeepersBefore) == 0 && len(s.ballot.votes) > 0
	if last.Sketch != nil || last.LoneSketch != nil || isOldAbort {
		return changedAt - 1
	}
	return 0
}

// sharedStep is the last step whose state all sides of a new tie have come from, or 0. All but one have copied it,
// or a later one, and that one has given its word for as much.
func (s *stage) sharedStep() uint64 {
	sides := slices.Clone(s.ballot.voters)
	for _, seat := range s.ballot.dissenters {
		sides = append(sides, seat.volunteer)
	}
	var words checkpoint.Words
	shared := s.step
	for i, v := range sides {
		if standing := v.last.GetStanding(); !slices.Contains(sides[:i], v) {
			words = append(words, standing.GetWordStep())
			shared = min(shared, max(standing.GetWordStep(), s.census.Root(uint32(s.index), standing)))
		}
	}
	if len(words) < 2 {
		return 0
	}
	return min(shared, words.Shared())
}

// winnersRoot is the step up to which all who have outvoted a lone replica have taken its word.
func (s *stage) winnersRoot() uint64 {
	root := s.step
	for _, vote := range s.ballot.winner {
		root = min(root, s.census.Root(uint32(s.index), s.ballot.voters[vote].last.GetStanding()))
	}
	return root
}
