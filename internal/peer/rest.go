package peer

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

const whyIdled = "this peer rests, as steps are faster without its link, or that has yet to be measured. " +
	"It is put to work as soon as that pays, or its stage needs it"

// A sleeper's trainer hears this often that it is not forgotten, or it would time out.
const remindEvery = 5 * time.Second

// noteRest takes the word of a conductor, but not a mere heartbeat or greeting.
func (p *Peer) noteRest(now time.Time, order *pb.Order) {
	if order.Epoch == 0 || order.Introduce {
		return
	}
	if order.Rest != nil && p.rest == nil {
		p.log.Info(whyIdled)
	} else if order.Rest == nil && p.rest != nil {
		p.log.Info("its rest is over")
	}
	if p.rest = order.Rest; p.rest != nil {
		p.pacedAt = now // a sleeper gets few paces, but it has its place
	}
}

// sleep is a catch-up's wait while its peer sleeps. It is done when the trainer is due a notice.
func (c *call) sleep(now time.Time) (done bool, _ error) {
	if now.Sub(c.remindedAt) < remindEvery {
		return false, nil
	}
	c.notice, c.remindedAt = whyIdled, now
	return true, nil
}

// checkRunIsOn ends the wait of a resting peer's trainer once nobody will have a use for it.
func (c *call) checkRunIsOn() error {
	if c.rest.GetRunIsOver() && !c.Last {
		return failure(trainer.CodeStopped, "the run has ended while this peer rested. This trainer does not have the last step's model, so get it from the organiser")
	}
	return nil
}
