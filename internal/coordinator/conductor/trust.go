package conductor

import "github.com/commonweal/swarmweave/internal/pb"

// noteTrust has a receipt pass on what is known of the stage's replicas.
func (s *stage) noteTrust(receipt *pb.Receipt) {
	tie := s.tie()
	if receipt.DisputedStep = s.last.GetDisputedStep(); len(tie) > 0 {
		receipt.DisputedStep = s.step
	}
	if receipt.Aborted != "" {
		receipt.Tie = tie
	}
}
