package member

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A duty that the orders no longer name is kept for this long, as a new conductor may only have yet to hear of it.
const dutyLease = 5 * time.Second

// A guest is this peer as an owner and a mirror in another stage. Owning needs a link, not a model. It is a member of
// its own, with no hand-in, so it follows that stage's plans and steps, and shares no bytes with the peer's own round.
type guest struct {
	*Member
	unnamedAt time.Time // since when the orders have left it out, or zero
}

// scratchStorage keeps a guest's results where no later life can take them for its own stage's.
type scratchStorage struct{ Storage }

func (s scratchStorage) NewFile(_ uint64, layout vector.Layout) (File, error) {
	return s.NewScratch(layout.Bytes())
}

// Serve takes all the duties in a conductor's order, and reports whether it follows some new schedule.
func (m *Member) Serve(now time.Time, epoch uint64, duties []*pb.Duty) (followed bool) {
	for _, g := range m.guests {
		g.pace, g.unnamedAt = nil, cmp.Or(g.unnamedAt, now) // unless the order names it
	}
	for _, duty := range duties {
		followed = (duty.GetSchedule() != nil && m.visit(now, duty.Schedule)) || followed
		if g := m.guestIn(duty.GetStage()); g != nil {
			g.unnamedAt = (time.Time{})
			if epoch == g.step.Epoch && duty.GetPace().GetSerial() == g.step.Serial {
				g.Heed(now, duty.Pace)
			}
		}
	}
	m.guests = slices.DeleteFunc(m.guests, func(g *guest) bool {
		over := !g.unnamedAt.IsZero() && now.Sub(g.unnamedAt) > dutyLease
		if over {
			g.leaveStep()
			g.forgetResults()
		}
		return over
	})
	if followed {
		m.receiveEarly(now)
	}
	return followed
}

func (m *Member) visit(now time.Time, schedule *pb.Schedule) bool {
	if !slices.ContainsFunc(schedule.Seats, func(seat *pb.Seat) bool { return seat.GetId() == m.id && seat.Guest }) {
		return false
	}
	if g := m.guestIn(schedule.Stage); g != nil {
		defer g.forgetResults()
		return g.Follow(now, schedule)
	}
	g := &guest{Member: New(m.id, m.chunkValues, scratchStorage{m.storage})}
	g.host = m
	if !g.Follow(now, schedule) {
		return false
	}
	m.guests = append(m.guests, g)
	return true
}

// forgetResults removes those of past attempts and steps. Nobody fetches from a guest.
func (g *guest) forgetResults() { g.cache.remove(func(*Result) bool { return true }) }

func (m *Member) guestIn(stage uint32) *guest {
	if i := slices.IndexFunc(m.guests, func(g *guest) bool { return g.step.Stage == stage }); i >= 0 {
		return m.guests[i]
	}
	return nil
}

// Schedules lists those that the member follows: its own first, and then any as a guest.
func (m *Member) Schedules() (all []*allreduce.Schedule) {
	if m.step != nil {
		all = append(all, m.Schedule())
	}
	for _, g := range m.guests {
		all = append(all, g.Schedule())
	}
	return all
}

// Paces yields the paces that the member heeds, its own first, each with the schedule whose seats it names.
func (m *Member) Paces() iter.Seq2[*allreduce.Schedule, *pb.Pace] {
	return func(yield func(*allreduce.Schedule, *pb.Pace) bool) {
		if m.pace != nil && !yield(m.paced, m.pace) {
			return
		}
		for _, g := range m.guests {
			if g.pace != nil && !yield(g.paced, g.pace) {
				return
			}
		}
	}
}

// IsBusy reports whether bytes are moving in any stage in which the member has flows.
func (m *Member) IsBusy() bool {
	return m.pace.GetBusy() || slices.ContainsFunc(m.guests, (*guest).IsBusy)
}
