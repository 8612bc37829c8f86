package crowd

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/blake3"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A scene is a schedule as one volunteer has it.
type scene struct {
	*allreduce.Schedule
	seat      int
	exchanges []exchange
	play      *play
}

// An exchange is the chunks that a neighbour reduces for this volunteer, the reverse, and those that both do for two groups.
type exchange struct{ seat, theirs, mine, shared int }

func (s *scene) findExchanges() {
	bySeat := map[int]exchange{}
	add := func(e exchange) {
		if was := bySeat[e.seat]; e.seat != s.seat && s.Works(s.seat) {
			bySeat[e.seat] = exchange{e.seat, was.theirs + e.theirs, was.mine + e.mine, was.shared + e.shared}
		}
	}
	all := slices.Concat(s.Owners...)
	for _, slice := range all {
		if slice.Group == s.GroupOf(s.seat) {
			add(exchange{seat: slice.Owner, theirs: slice.Chunks()})
		}
		if slice.Owner != s.seat {
			continue
		}
		for _, member := range s.Members[slice.Group] {
			add(exchange{seat: member, mine: slice.Chunks()})
		}
		for _, other := range all {
			if shared := min(slice.To, other.To) - max(slice.From, other.From); shared > 0 {
				add(exchange{seat: other.Owner, shared: shared})
			}
		}
	}
	s.exchanges = slices.Collect(maps.Values(bySeat))
}

// A play is what the volunteers of one process share of a schedule. A real peer would learn the outcome from its
// neighbours' bytes. Here it comes from the first volunteer to get the whole schedule.
type play struct {
	readings sync.Map // of the whole, and of the excerpts that a group shares
	outcome  atomic.Pointer[outcome]
}

func (p *play) read(script Script, message *pb.Schedule) (*allreduce.Schedule, error) {
	read := func() (*allreduce.Schedule, error) {
		s, err := allreduce.Read(message, vector.ChunkValues)
		if err == nil && message.Excerpt == nil {
			p.outcome.Store(script.outcomeOf(s))
		}
		return s, err
	}
	key := -1
	if groups := message.Excerpt.GetGroups(); len(groups) > 0 {
		if key = int(groups[0]); len(groups) > 1 || slices.ContainsFunc(message.Slices, func(s *pb.Slice) bool { return s.Group != groups[0] }) {
			return read()
		}
	}
	once, _ := p.readings.LoadOrStore(key, sync.OnceValues(read))
	return once.(func() (*allreduce.Schedule, error))()
}

// An outcome is what would come of a schedule.
type outcome struct {
	tag    uint64
	digest []byte
	deaths []time.Time // by seat
	victim int         // the member that dies first
}

func (s Script) outcomeOf(c *allreduce.Schedule) *outcome {
	o, tag := &outcome{deaths: slices.Repeat([]time.Time{s.departure()}, len(c.Seats))}, allreduce.NewTag(c.Plan, c.Step, c.Attempt)
	for _, members := range c.Members {
		groupTag := allreduce.NewTag(c.Plan, c.Step, c.Attempt)
		for _, i := range members {
			groupTag.Member(c.Seats[i].Id, contribution(c.Seats[i].Id, c.Step))
			if l, ok := lifeNamed(c.Seats[i].Name); ok {
				o.deaths[i] = s.death(l)
			}
			if o.deaths[i].Before(o.deaths[o.victim]) {
				o.victim = i
			}
		}
		if len(members) > 0 {
			tag.Group(groupTag.Sum())
		}
	}
	digest := blake3.Sum256(binary.LittleEndian.AppendUint64(nil, tag.Sum()))
	o.tag, o.digest = tag.Sum(), digest[:]
	return o
}

// sceneOf reads a schedule for the volunteer with an ID.
func (c *crowd) sceneOf(message *pb.Schedule, id uint64) (s *scene, err error) {
	key := [2]uint64{message.Epoch, message.Serial}
	shared, known := c.plays.LoadOrStore(key, &play{})
	if !known {
		time.AfterFunc(6*c.Every, func() { c.plays.Delete(key) })
	}
	s = &scene{play: shared.(*play)}
	if s.Schedule, err = s.play.read(c.Script, message); err != nil {
		return nil, fmt.Errorf("the conductor sent a %w", err)
	}
	s.seat, _ = s.Seat(id)
	s.findExchanges()
	return s, nil
}
