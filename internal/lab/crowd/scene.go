package crowd

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/zeebo/blake3"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A scene is a schedule, and what would come of it.
type scene struct {
	*allreduce.Schedule
	owned  []int // chunks, by seat
	tag    uint64
	digest []byte
	// The member that dies first.
	victim   int
	victimAt time.Time
}

func (s Script) newScene(message *pb.Schedule) (*scene, error) {
	schedule, err := allreduce.Read(message, vector.ChunkValues)
	if err != nil {
		return nil, fmt.Errorf("the conductor sent a %w", err)
	}
	c := &scene{Schedule: schedule, owned: make([]int, len(message.Seats)), victimAt: s.end()}
	tag := allreduce.NewTag(c.Plan, c.Step, c.Attempt)
	for group, members := range c.Members {
		groupTag := allreduce.NewTag(c.Plan, c.Step, c.Attempt)
		for _, i := range members {
			groupTag.Member(c.Seats[i].Id, contribution(c.Seats[i].Id, c.Step))
			if l, ok := lifeNamed(c.Seats[i].Name); ok && s.death(l).Before(c.victimAt) {
				c.victim, c.victimAt = i, s.death(l)
			}
		}
		if len(members) > 0 {
			tag.Group(groupTag.Sum())
		}
		for _, slice := range c.Owners[group] {
			c.owned[slice.Owner] += slice.To - slice.From
		}
	}
	c.tag = tag.Sum()
	digest := blake3.Sum256(binary.LittleEndian.AppendUint64(nil, c.tag))
	c.digest = digest[:]
	return c, nil
}

// scenes lets the volunteers of a process share the work of reading a schedule.
type scenes struct{ recent sync.Map }

func (s *scenes) of(script Script, message *pb.Schedule) (*scene, error) {
	type reading = func() (*scene, error)
	key := [3]uint64{message.Epoch, uint64(message.Stage), message.Serial}
	read, known := s.recent.LoadOrStore(key, sync.OnceValues(func() (*scene, error) { return script.newScene(message) }))
	if !known {
		time.AfterFunc(script.Every, func() { s.recent.Delete(key) })
	}
	return read.(reading)()
}
