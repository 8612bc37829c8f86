package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/admission"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/guard"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
	"github.com/commonweal/swarmweave/internal/voice"
)

// Package guard decides which gradient is left out, which owner is checked, and who is suspended. This file shows it the step,
// and does as it says.

func (s *stage) isGuardOff() bool { return s.plan.GetControls().GetUnguarded() }

// needsLoss is false in a pipeline, where only the last stage has a loss, and in a trial that has no majority to judge by.
func (s *stage) needsLoss() bool {
	return !s.isGuardOff() && !s.isPipelined() && (len(s.seats) >= 3 || s.isProduction())
}

// isGuarded is true if at least half of the hand-ins are gradients.
func (s *stage) isGuarded() bool {
	var gradients voice.Poll
	for _, seat := range those(s.seats, func(seat *seat) bool { return seat.handIn() != nil }) {
		gradients.Add(seat.person, seat.handIn().Trains)
	}
	return !s.isGuardOff() && gradients.Half() && s.has(func(seat *seat) bool { return seat.handIn().GetTrains() })
}

func (s *stage) guarded() []guard.Peer {
	peers := make([]guard.Peer, len(s.peers))
	for i, seat := range s.peers {
		peers[i] = guard.Peer{
			ID: seat.id, Person: seat.person, Name: seat.name, IsMember: seat.isMember(), Weight: seat.Weight(), Norm: float64(seat.norm), Loss: seat.loss,
			Measures: seat.progress.GetMeasures(), Norms: seat.progress.GetNorms(), IsPipelined: s.isPipelined(),
		}
		if !seat.guest {
			peers[i].Group, peers[i].Sources = seat.group, guard.MainSources(seat.sightings())
			peers[i].IsIdle = !seat.stint().HasWorked
			peers[i].Microbatches = (seat.cellsCounted() + s.visits() - 1) / s.visits()
		}
	}
	s.adoptRecords()
	for _, backward := range []bool{false, true} {
		for _, witness := range s.witnesses(backward) {
			for _, sighting := range guard.SightingsBy(witness.sightings(), backward) {
				if seat := s.ownSeat(sighting.Id); seat != nil {
					peers[seat.index].Sightings = append(peers[seat.index].Sightings, guard.Sighting{Sighting: sighting, Witness: witness.id, Person: witness.person})
				}
			}
		}
	}
	return peers
}

// adoptRecords has alarms follow a peer that is moved here.
func (s *stage) adoptRecords() {
	for _, other := range s.stages {
		for _, record := range other.last.GetGuard().GetRecords() {
			if s.ownSeat(record.Id) != nil {
				s.guard.Adopt(record)
			}
		}
	}
}

// membersElsewhere have had their records adopted.
func (s *stage) membersElsewhere() map[uint64]bool {
	ids := map[uint64]bool{}
	for _, other := range s.others() {
		for _, member := range other.last.GetMembers() {
			ids[member.Id] = true
		}
	}
	return ids
}

func (s *stage) guardsElsewhere() []*pb.Guard {
	return each(s.others(), func(other *stage) *pb.Guard { return guard.Of(other.last) })
}

func (s *stage) others() []*stage {
	return those(s.stages, func(other *stage) bool { return other != s })
}

// misweighed blames nobody straight after an abort. A stage whose script weighs wrongly would lose all its peers, and then their successors.
func (s *stage) misweighed() map[int][]uint64 {
	blamed := map[int][]uint64{}
	for _, seat := range s.seats {
		if s.last.GetAborted() == "" && seat.stint().Misweighed != nil {
			blamed[seat.index] = seat.stint().Misweighed.Others
		}
	}
	return blamed
}

// isKeptApart is true of a seat that may have spoilt another owner's results, while that one can own in its place.
func (s *seat) isKeptApart() bool {
	if s.stage.groups < 2 {
		return false
	}
	suspect := s.stage.seatOf[s.stage.guard.ApartFrom(s.id)]
	return suspect != nil && !s.stage.isGuardOff() && s.stage.mayOwn(suspect)
}

// receivers is the stage to which this one would pass activations, or gradients, in a ring.
func (s *stage) receivers(backward bool) *stage {
	if backward {
		return s.stages[(s.index+len(s.stages)-1)%len(s.stages)]
	}
	return s.stages[(s.index+1)%len(s.stages)]
}

// witnesses are those to whom the stage can have passed activations, or gradients.
func (s *stage) witnesses(backward bool) []*seat {
	isEnd := s.index == len(s.stages)-1
	if backward {
		isEnd = s.index == 0
	}
	if isEnd && !s.settings.Pipeline.GetRing() {
		return nil
	}
	return s.receivers(backward).seats
}

// weigh is for a step whose members have all handed in. It reports whether that has begun a new attempt.
func (s *stage) weigh(now time.Time) bool {
	if s.weighedIn == s.round.Attempt() || !s.isGuarded() {
		return false
	}
	s.weighedIn = s.round.Attempt()
	return s.leaveOut(now, s.guard.Wild(s.guarded()))
}

// leaveOut reports whether a new attempt is due.
func (s *stage) leaveOut(now time.Time, rejections []admission.Rejection) bool {
	for _, r := range rejections {
		s.guard.LeaveOut(r)
		s.reject(now, s.peers[r.Seat], r.Why)
	}
	return s.round.IsRetrying()
}

// heedGuard reports whether a result may be committed. If not, it has seen to a retry or an abort.
func (s *stage) heedGuard(now time.Time, result commit.Decision) bool {
	if !s.isGuarded() {
		return true
	}
	moved, _, _ := vector.ParseSet(s.schedule.GetMovedChunks())
	bits, hardness, meansNoise := cmp.Or(s.round.ResultBits(), quantize.Lossless), 1+s.hardness.excess(), 0.0
	if s.groups > 1 {
		meansNoise = allreduce.BitsOfMeans(bits).Noise() * hardness
	}
	verdict := s.guard.Review(s.guarded(), guard.Result{
		Digest: result.Digest, Chunks: s.layout.Chunks(), Slices: s.slices, Noise: bits.Noise() * hardness, MeansNoise: meansNoise,
		HasMoved: len(moved) > 0, IsLate: !s.hasTimeToMove(now), IsLastOwner: func(i int) bool { return s.isLastOwner(s.peers[i]) },
	})
	switch {
	case verdict.Abort != "":
		s.abort(now, verdict.Abort)
	case verdict.Accused != nil:
		if verdict.Cleared != nil {
			s.peers[*verdict.Cleared].relieved = false
		}
		s.relieve(s.peers[*verdict.Accused])
		s.round.Dispute(slices.IndexFunc(s.peers, (*seat).holds))
	}
	isRetrying := s.leaveOut(now, verdict.Wild)
	return !isRetrying && !s.isDecided()
}

// noteGuard completes a verdict.
func (s *stage) noteGuard(receipt *pb.Receipt) {
	if !s.isGuarded() {
		if !s.isGuardOff() {
			receipt.Guard = guard.Of(s.last)
		}
		return
	}
	var measures []guard.Measure
	receipt.Guard, measures = s.guard.Close(s.guarded(), guard.Outcome{
		Digest: receipt.Digest, Edition: receipt.Edition.GetNumber(), Misweighed: s.misweighed(),
		Moved: s.membersElsewhere(), Revoked: s.revoked, Elsewhere: s.guardsElsewhere(),
		Lifted: func(one *pb.Suspension) bool { return s.revoked[one.Id] || controls.Lifts(s.controls, one) },
	})
	for _, member := range receipt.Members {
		measure := measures[s.seatOf[member.Id].index]
		member.Size, member.Agreement = measure.Size, measure.Agreement
	}
}

// Harm returns what a stage's guard or a replay has found, for which the run should pause, or nil. It is returned until the controls have it.
func (c *Conductor) Harm() *pb.Harm {
	for _, s := range c.stages {
		if harm := s.last.GetGuard().GetHarm(); harm.GetStep() > c.controls.GetHarm().GetStep() && !c.controls.GetUnguarded() {
			return harm
		}
	}
	return c.registrar.Astray(c.controls.GetHarm())
}

// noteSuspensions has those of every stage's last receipt hold.
func (c *Conductor) noteSuspensions() {
	c.suspensions = map[uint64]string{}
	for _, s := range c.stages {
		for _, one := range s.last.GetGuard().GetSuspensions() {
			if !controls.Lifts(c.controls, one) {
				c.suspensions[one.Id] = guard.Explain(one)
			}
		}
	}
	for id, v := range c.volunteers {
		v.suspended = c.suspensions[id]
	}
}
