package rig

import (
	"errors"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

func (r *Rig) strike(strike cast.Strike) (err error) {
	r.mu.Lock()
	r.strikes = r.strikes.With(strike)
	r.mu.Unlock()

	processes := r.processesOf(strike.Hit)
	switch strike.Fault.Do {
	case scenario.Kill, scenario.Leave, scenario.Yield:
		for _, p := range processes {
			r.stop(p, strike.Fault)
		}
	case scenario.Pause:
		for _, p := range processes {
			p.signal(pauseSignal)
		}
	case scenario.Cut:
		r.cut(strike)
	case scenario.Throttle:
		r.throttle(strike.Hit)
	case scenario.Compete:
		for _, p := range processes {
			err = errors.Join(err, r.compete(strike, p))
		}
	case scenario.Reroute:
		r.onUndo(strike, r.network.Reroute(strike.Hit, scenario.Seconds(strike.Fault.AddMs/1000)))
	case scenario.Renumber:
		for _, host := range strike.Hit {
			r.network.Renumber(host)
		}
	case scenario.Skip:
		for _, p := range processes {
			if p.trainee != nil { // a site has coordinators too
				p.trainee.model.skipsNext.Store(true)
			}
		}
	case scenario.Misbehave: // a trainer looks up its conduct as it works
		return r.tellLiars(strike.Hit)
	case scenario.Slow, scenario.Freeze, scenario.Poison: // a trainer looks up its pace as it works, and a NaN comes with the round's opening
	}
	return err
}

func (r *Rig) undo(strike cast.Strike) error {
	r.mu.Lock()
	r.strikes = r.strikes.Without(strike.ID)
	heals := r.heals[strike.ID]
	delete(r.heals, strike.ID)
	r.mu.Unlock()

	var err error
	switch strike.Fault.Do {
	case scenario.Kill:
		for _, p := range r.processesOf(strike.Hit) {
			err = errors.Join(err, r.restart(p, strike.Fault.Disk))
		}
	case scenario.Yield:
		return r.giveAgain(r.processesOf(strike.Hit))
	case scenario.Pause:
		for _, p := range r.processesOf(strike.Hit) {
			if !r.inForce().Paused(p.host) {
				p.signal(resumeSignal)
			}
		}
	case scenario.Throttle:
		r.throttle(strike.Hit)
	case scenario.Misbehave:
		return r.tellLiars(strike.Hit)
	default:
		for _, heal := range heals {
			heal()
		}
	}
	return err
}

func (r *Rig) restart(killed *process, disk scenario.Disk) error {
	<-killed.exited
	if err := r.swapDisk(killed.host, disk); err != nil {
		return err
	}
	if err := r.network.PowerOn(killed.host); err != nil {
		return err
	}
	if err := r.start(killed.host); err != nil {
		return err
	}
	return r.competeAgain(killed.host)
}

func (r *Rig) cut(strike cast.Strike) {
	others := strike.From
	if strike.Fault.From == "" {
		others = r.Cast.Where(func(cast.Host) bool { return true })
	}
	r.onUndo(strike, r.network.Cut(strike.Hit, cast.Without(others, strike.Hit), strike.Fault.OneWay))
}

func (r *Rig) onUndo(strike cast.Strike, heal func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heals[strike.ID] = append(r.heals[strike.ID], heal)
}

func (r *Rig) throttle(hosts []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, host := range hosts {
		upMbit, downMbit := r.strikes.LinkMbit(r.Cast, host)
		r.network.Throttle(host, upMbit, downMbit)
	}
}
