package rig

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

// A Verb is one of the few things that a rig can be asked.
type Verb int

// The verbs, with the fields of the Order that each reads.
const (
	// Join starts the peers Hosts with Invite.
	Join Verb = iota + 1
	// Look asks the peers that can answer for their status.
	Look
	// SaveFirst has the trainers of Hosts save first weights. Begin gives those to all, under the names Histories.
	SaveFirst
	Begin
	// CopyDisks takes the copies from which `disk: old` restarts.
	CopyDisks
	// Prepare makes the inputs of Step, and returns when they are ready. PrepareAhead does so only where there is room
	// for them beside those of the open round.
	Prepare
	PrepareAhead
	// Open has the trainers hand in Step. Some have Flaws.
	Open
	// Tally records what was sent during Step, how busy the machine was, and what the archive has.
	Tally
	// Strike applies Strike, and Undo ends it.
	Strike
	Undo
	// Finish lets the trainers get the answers that they wait for, and stops them.
	Finish
)

// An Order goes to every rig of a run, and each does the part that concerns its own hosts. It can name only hosts
// and faults of the scenario that the rig has loaded for itself: no program, path or argument.
type Order struct {
	Verb      Verb
	Step      uint64
	Hosts     []int
	Flaws     map[int]scenario.Flaw // by host
	Invite    string
	Histories map[int]string // by stage
	Strike    cast.Strike
}

// Statuses answer Look, by host.
type Statuses map[int]trainer.Status

// Obey carries out an order. It may be called concurrently.
func (r *Rig) Obey(ctx context.Context, order Order) (Statuses, error) {
	for _, host := range slices.Concat(order.Hosts, order.Strike.Hit, order.Strike.From) {
		if host < 0 || host >= len(r.Cast) {
			return nil, fmt.Errorf("the scenario has no host %d", host)
		}
	}
	switch order.Verb {
	case Join:
		if _, err := identity.ParseInvite(order.Invite); err != nil {
			return nil, err
		}
		return nil, r.join(order.Hosts, order.Invite)
	case Look:
		return r.look(ctx), nil
	case SaveFirst:
		return nil, r.saveFirst(ctx, order.Hosts)
	case Begin:
		r.begin(order.Histories)
	case CopyDisks:
		return nil, r.copyDisks()
	case Prepare:
		return nil, r.prepare(order.Step)
	case PrepareAhead:
		if r.inputs.hasRoomForTwo {
			return nil, r.prepare(order.Step)
		}
	case Open:
		r.meter.reset(order.Step)
		r.rounds.open(order.Step, order.Flaws)
	case Tally:
		r.meter.tally(order.Step)
		r.tellArchived(order.Step)
	case Strike:
		return nil, r.strike(order.Strike)
	case Undo:
		return nil, r.undo(order.Strike)
	case Finish:
		r.finish(ctx)
	default:
		return nil, errors.New("unknown order: run the same version of swarmweave on every machine")
	}
	return nil, nil
}
