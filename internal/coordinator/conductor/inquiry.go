package conductor

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Nothing tells a member with bad memory from one that an owner sends other bytes: either may lie about what passed
// between them. So they are kept apart. The owners are benched, half at a time, which costs nobody its place, and the
// member is to blame only if it disputes whoever owns.

// An inquiry is into one member's disputes.
type inquiry struct {
	id uint64
	// suspects have owned in every attempt that it has disputed, once it is narrowed.
	suspects, benched []uint64
	narrowed          bool
	// The last attempt in which it contradicted the others.
	step    uint64
	attempt uint32
}

func (q *inquiry) isOpen() bool { return !q.narrowed || len(q.suspects) > 0 }

// clearBenched takes it that the benched are not the cause, or that the stage cannot do without them. The others are next.
func (q *inquiry) clearBenched() {
	q.suspects = slices.DeleteFunc(slices.Clone(q.suspects), func(id uint64) bool { return slices.Contains(q.benched, id) })
	q.benched = q.suspects
}

func (s *stage) inquiryInto(seat *seat) *inquiry {
	if i := slices.IndexFunc(s.inquiries, func(q *inquiry) bool { return q.id == seat.id }); i >= 0 {
		return s.inquiries[i]
	}
	return nil
}

// inquest is the oldest open inquiry, or nil. Only its bench is in force.
func (s *stage) inquest() *inquiry {
	if i := slices.IndexFunc(s.inquiries, (*inquiry).isOpen); i >= 0 {
		return s.inquiries[i]
	}
	return nil
}

// isInDispute reports whether results must come from their owners alone, so that it is known who can have spoilt them.
func (s *stage) isInDispute() bool { return s.inquest() != nil || s.round.Disagreements() > 0 }

func (s *seat) isBenched() bool {
	q := s.stage.inquest()
	return q != nil && slices.Contains(q.benched, s.id)
}

// isAtFault reports whether no one owner can have caused a member's disputes.
func (s *stage) isAtFault(seat *seat) bool {
	q := s.inquiryInto(seat)
	return q != nil && !q.isOpen()
}

// inquire takes the disputes of the attempt that is being given up, and sees to it that the bench leaves an owner.
func (s *stage) inquire() {
	inForce := s.inquest()
	for _, seat := range s.seats {
		if !seat.Contradicts() {
			continue
		}
		q := s.inquiryInto(seat)
		tells := q != nil || s.round.Disagreements() > 1 // before that, anybody may have sent it results
		if q == nil {
			q = &inquiry{id: seat.id}
			s.inquiries = append(s.inquiries, q)
		}
		if q.step != s.step || q.attempt != s.round.Attempt() {
			if q.step, q.attempt = s.step, s.round.Attempt(); tells {
				s.narrow(q, q == inForce)
			}
		}
	}
	for q := s.inquest(); q != nil && len(q.benched) > 0 && !slices.ContainsFunc(s.peers, s.mayOwn); q = s.inquest() {
		q.clearBenched()
	}
}

// narrow keeps the suspects that owned in the disputed attempt. Every other one is benched first, and then the rest.
func (s *stage) narrow(q *inquiry, wasInForce bool) {
	var suspects, half []uint64
	for _, owner := range s.peers {
		if owner.Served() && owner.id != q.id && (!q.narrowed || slices.Contains(q.suspects, owner.id)) {
			if suspects = append(suspects, owner.id); len(suspects)%2 == 1 {
				half = append(half, owner.id)
			}
		}
	}
	if q.narrowed && wasInForce {
		half = suspects
	}
	q.suspects, q.benched, q.narrowed = suspects, half, true
	if len(suspects) > 0 {
		s.log.Info("some owners are benched, to find who spoils a member's results", "stage", s.index, "step", s.step, "member", s.seatOf[q.id].name, "benched", len(half))
	}
}

// closeInquiries ends those whose member has disputed nothing in a step that has committed. One that is at fault stays
// so until it has been in such a step.
func (s *stage) closeInquiries(receipt *pb.Receipt) {
	if q := s.inquest(); q != nil && q.step != s.step && receipt.Aborted != "" {
		q.clearBenched()
	}
	s.inquiries = slices.DeleteFunc(s.inquiries, func(q *inquiry) bool {
		seat := s.seatOf[q.id]
		return seat == nil || (receipt.Aborted == "" && q.step != s.step && (q.isOpen() || seat.disputed == 0))
	})
}
