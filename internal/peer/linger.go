package peer

import (
	"os"
	"time"
)

var commitsEarly = os.Getenv("TRIAL_COMMIT") == "early"

// linger puts off a receipt that has overtaken the step's last frames. After a second, the peer fetches them instead.
func (p *Peer) linger(step uint64) {
	isDone := func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		s := p.member.Schedule()
		if s == nil || s.Step != step || p.member.IsPast(step) || p.member.HandedIn(step) == 0 {
			return true
		}
		for _, seat := range s.Seats {
			if p.member.Owes(seat.Id) {
				return false
			}
		}
		return p.member.Holding() != nil
	}
	for began := time.Now(); commitsEarly && !isDone() && time.Since(began) < time.Second; {
		time.Sleep(2 * time.Millisecond)
	}
}
