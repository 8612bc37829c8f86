package peer

import (
	"errors"
	"os"
	"sync"

	"github.com/commonweal/swarmweave/internal/transport/shared"
	"github.com/commonweal/swarmweave/trainer"
)

// rooms is the peer's side of the memory that a trainer shares for one request's tasks: see trainer.Room.
type rooms struct {
	using  sync.RWMutex
	memory *shared.Memory // nil if there is none, or no longer

	mu    sync.Mutex
	lent  []trainer.Room
	freed []int
}

// openRooms does without memory that will not do, as the trainer learns from its tasks. The file may be nil.
func (c *call) openRooms(file *os.File) *rooms {
	r := &rooms{}
	if !c.Shares || file == nil {
		return r
	}
	var err error
	if r.memory, err = shared.Map(file); err != nil {
		c.log.Warn("the trainer's memory cannot be shared, so its tasks cross the socket", "error", err)
	}
	r.borrow(c.Lent)
	return r
}

func (r *rooms) close() {
	r.using.Lock()
	defer r.using.Unlock()
	if r.memory != nil {
		r.memory.Close()
		r.memory = nil
	}
}

func (r *rooms) borrow(lent []trainer.Room) {
	const mostLent = 256
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lent = append(r.lent, lent[:min(len(lent), mostLent-len(r.lent))]...)
}

// fill has decode make a task's input in a room, or elsewhere if it is given nil or too little. It returns the input unless that is in the room.
func (r *rooms) fill(task *trainer.Task, hasInput bool, decode func(room []byte) []byte) []byte {
	r.using.RLock()
	defer r.using.RUnlock()
	if r.memory == nil {
		return decode(nil)
	}
	r.mu.Lock()
	task.Shares, task.Freed, r.freed = true, r.freed, nil
	var lent trainer.Room
	if last := len(r.lent) - 1; hasInput && last >= 0 {
		lent, r.lent = r.lent[last], r.lent[:last]
	}
	r.mu.Unlock()
	room, err := r.at(lent)
	if err != nil {
		return decode(nil)
	}
	input := decode(room)
	if len(input) > 0 && &input[0] == &room[0] {
		task.Room = &trainer.Room{At: lent.At, Bytes: len(input)}
		return nil
	}
	task.Freed = append(task.Freed, lent.At)
	return input
}

// read lends an output to use, and has the next task give its room back.
func (r *rooms) read(room trainer.Room, use func([]byte) error) error {
	r.using.RLock()
	defer r.using.RUnlock()
	output, err := r.at(room)
	if err != nil {
		return err
	}
	err = use(output)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.freed = append(r.freed, room.At)
	return err
}

func (r *rooms) at(room trainer.Room) ([]byte, error) {
	if r.memory != nil && room.At%4 == 0 && room.Bytes > 0 {
		if data, exists := r.memory.At(room.At, room.Bytes); exists {
			return data, nil
		}
	}
	return nil, errors.New("its room must have some bytes, and lie in memory that the peer has taken, at a multiple of 4")
}
