package conductor

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Nothing tells a member with bad memory from one that an owner sends other bytes: either may lie about what passed
// between them. So they are kept apart. The owners are benched, half at a time, which costs nobody its place, and the
// member is to blame only if it disputes whoever owns.

// An inquiry is into who spoils a stage's results. There is one for all disputes, since one peer can bring about anybody's.
type inquiry struct {
	// Once it is narrowed, each of the suspects has owned in every spoilt attempt, or has alone disputed it.
	suspects, benched []uint64
	narrowed          bool
	step              uint64 // the last in which it got further
}

// clearBenched takes it that the stage cannot do without the benched. The others are next.
func (q *inquiry) clearBenched() {
	q.suspects = slices.DeleteFunc(slices.Clone(q.suspects), func(id uint64) bool { return slices.Contains(q.benched, id) })
	q.benched = q.suspects
}

// isInDispute reports whether results must come from their owners alone, so that it is known who can have spoilt them.
func (s *stage) isInDispute() bool {
	return s.inquiry != nil || s.round.Disagreements() > 0 || s.guard.IsRecomputing()
}

func (s *seat) isBenched() bool {
	return s.isKeptApart() || (s.stage.inquiry != nil && slices.Contains(s.stage.inquiry.benched, s.id))
}

// isAtFault reports whether no one owner can have caused a member's disputes.
func (s *stage) isAtFault(seat *seat) bool { return slices.Contains(s.culprits, seat.id) }

// inquire takes the disputes of the attempt that is being given up, and sees to it that the bench leaves an owner.
func (s *stage) inquire() {
	var disputers []uint64
	for _, seat := range s.seats {
		if seat.Contradicts() && !s.isAtFault(seat) {
			disputers = append(disputers, seat.id)
		}
	}
	if (len(disputers) > 0 || s.round.IsSplit()) && s.inquiredIn != s.round.Attempt() {
		s.inquiredIn = s.round.Attempt()
		tells := s.inquiry != nil || s.round.Disagreements() > 1 // before that, anybody may have sent results
		if s.inquiry == nil {
			s.inquiry = &inquiry{step: s.step}
		}
		if tells {
			s.narrow(disputers)
		}
	}
	for s.inquiry != nil && len(s.inquiry.benched) > 0 && !slices.ContainsFunc(s.peers, s.mayOwn) {
		s.inquiry.clearBenched()
	}
}

// narrow keeps the suspects that can have spoilt the attempt. Every other owner is benched first, and then all that are left.
func (s *stage) narrow(disputers []uint64) {
	q := s.inquiry
	var owners, alone, half []uint64
	for _, peer := range s.peers {
		switch {
		case q.narrowed && !slices.Contains(q.suspects, peer.id):
		case len(disputers) == 1 && peer.id == disputers[0]:
			alone = disputers
		case peer.Served():
			if owners = append(owners, peer.id); len(owners)%2 == 1 {
				half = append(half, peer.id)
			}
		}
	}
	if len(owners) == 0 {
		if s.culprits, s.inquiry = append(s.culprits, disputers...), nil; alone != nil {
			s.relieve(s.seatOf[alone[0]]) // or it could go back to spoiling others' results
		}
		return
	}
	suspects := slices.Concat(owners, alone)
	if len(suspects) != len(q.suspects) {
		q.step = s.step
	}
	if q.benched = suspects; !q.narrowed {
		q.benched = half
	} else if !slices.ContainsFunc(s.peers, s.mayOwn) {
		q.benched = owners
	}
	q.suspects, q.narrowed = suspects, true
	s.log.Info("some owners are benched, to find who spoils the results", "stage", s.index, "step", s.step, "suspects", len(suspects), "benched", len(q.benched))
}

// closeInquiry ends it with a step that has committed and shown nothing new. A member that is at fault stays so until
// it has disputed nothing in such a step.
func (s *stage) closeInquiry(receipt *pb.Receipt) {
	switch q := s.inquiry; {
	case q == nil || q.step == s.step:
	case receipt.Aborted == "":
		s.inquiry = nil
	default:
		q.clearBenched()
	}
	s.culprits = slices.DeleteFunc(s.culprits, func(id uint64) bool { return s.seatOf[id] == nil || s.seatOf[id].disputed == 0 })
}
