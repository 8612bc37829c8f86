package peer

import (
	"path/filepath"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
)

// obey takes an order from the conductor.
func (p *Peer) obey(order *pb.Order) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.core.Obey(time.Now(), order)
}

// A shell is the peer as its core sees it: core.Host and core.Lines here, and core.Links in mesh.go. The lock is held in each method.
type shell struct{ *Peer }

func (p shell) LastOrderAt() time.Time { return p.lines.LastOrderAt() }
func (p shell) LastHeardAt() time.Time { return p.lines.LastHeardAt() }
func (p shell) IsLedgerOld() bool      { return p.lines.News().LedgerIsOld }

func (p shell) Wake(signal core.Signal) {
	switch signal {
	case core.ReportDue:
		ring(p.reportBell)
	case core.PumpDue:
		ring(p.pumpBell)
	case core.JobsDue:
		ring(p.jobBell)
	case core.CallsDue:
		p.announce()
	case core.TasksDue:
		for _, tasks := range p.taskBells {
			ring(tasks)
		}
	case core.StationDue:
		ring(p.clockBell)
	}
}

func (p shell) Obeying(order *pb.Order) {
	p.dossier.note(order.Testimony)
	if given := p.state.accepted; order.Epoch != p.core.Epoch() && given.GetEdition() > 0 {
		p.running.Go(func() { p.confirmRecipe(given) })
	}
	if p.archivist != nil {
		p.archivist.noteTerms(order)
	}
	p.checkRoom(order.Advice.GetNeededBytes())
	p.spareUndone(order.Advice)
}

// spareUndone has the results of steps that were given up set aside, and not removed.
func (p *Peer) spareUndone(advice *pb.Advice) {
	rollbacks := checkpoint.Rollbacks(slices.Clip(advice.GetRollbacks()))
	for _, span := range advice.GetGivenUp() { // a result's file does not name its stage
		if slices.ContainsFunc(p.state.Shelf.States(), func(item *shelf.Item) bool { return item.Stage == span.Stage }) || !p.state.IsChecked {
			rollbacks = append(rollbacks, &pb.Rollback{ToStep: span.FromStep, AtStep: span.ToStep})
		}
	}
	if len(rollbacks) > 0 {
		p.results.Spare(resultstore.Undone{Has: rollbacks.Undid, Dir: filepath.Join(p.config.Dir, asideFolder+"-results")})
	}
}

func (p shell) Followed(*allreduce.Schedule) {
	const mostAddresses = 4096
	s := p.member.Schedule()
	p.checkDisk(s.Layout)
	if len(p.addresses) > mostAddresses {
		clear(p.addresses)
	}
	for _, seat := range s.Listed() {
		p.addresses[seat.Id] = seat.Address
	}
	for step, inputs := range p.inputs {
		if step < s.Step {
			for _, input := range inputs {
				go input.Close() // the last close of a large file is slow
			}
			delete(p.inputs, step)
		}
	}
}

func (p shell) Witness(receipt *pb.Receipt) { p.witness(receipt) }

func (p shell) Sync(result *member.Result) { p.running.Go(func() { p.keep(result) }) }

func (p shell) Check(check *member.Check) {
	p.running.Go(func() {
		defer quick.Hurry()()
		passed := check.Run()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.core.Checked(time.Now(), check, passed)
	})
}

func (p shell) HasUnread() bool { return p.unread.Load() > 0 }

func (p shell) NoRoom() error {
	if refusal := p.results.Quota.Refused(); refusal != nil {
		return refusal.Err
	}
	return nil
}
