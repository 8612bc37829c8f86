package trainer

import (
	"errors"
	"fmt"
	"math/bits"
	"net"
	"sync"

	"github.com/commonweal/swarmweave/internal/transport/shared"
)

// A Room is some bytes of the memory that a trainer shares with its peer. The trainer lends rooms, in which the peer puts
// inputs, and answers with others. It does not touch either kind until a task gives it back, or the final reply has come.
type Room struct {
	At    int `json:"at"`
	Bytes int `json:"bytes"`
}

const (
	// MostTasksAhead is how many unanswered tasks a peer gives one trainer.
	MostTasksAhead = 12
	// Fewer bytes cross the socket as quickly.
	leastSharedBytes = 32 << 10
)

// rooms divides one request's memory. Only the rooms that have been written take any, so the last one freed is used first.
type rooms struct {
	memory *shared.Memory // nil if there is none
	isOver bool           // the peer has said that it is done with it

	mu        sync.Mutex
	isTaken   bool // by the peer
	roomBytes int  // a power of two that any input or output so far fits in
	end       int  // of the rooms so far
	spare     []int
	sizes     map[int]int  // of all that are not spare, by their places
	lent      map[int]bool // likewise
}

// resting keeps some requests' memory for later ones, as new pages are slow.
var resting = make(chan *rooms, 4)

// share offers the peer memory for a request's tasks, where the system allows that.
func share(conn net.Conn, request *Request) *rooms {
	socket, isLocal := conn.(*net.UnixConn)
	if request.Op != OpPipeline || request.Idle || !isLocal {
		return &rooms{}
	}
	r := &rooms{sizes: map[int]int{}, lent: map[int]bool{}}
	select {
	case earlier := <-resting:
		r.memory, r.roomBytes = earlier.memory, earlier.roomBytes
	default:
		r.memory, _ = shared.New() // without it, all crosses the socket
	}
	if r.memory != nil && shared.Attach(socket, r.memory.File) == nil {
		request.Shares, request.Output, request.Lent = true, fmt.Sprint("/proc/self/fd/", r.memory.File.Fd()), r.lendMore()
	}
	return r
}

// close follows the request. A peer that was hung up on may still write.
func (r *rooms) close() {
	if r.memory == nil {
		return
	}
	if r.isOver {
		select {
		case resting <- r:
			return
		default:
		}
	}
	r.memory.Close()
}

// receive takes what a task says of rooms, and returns its input if that is in one.
func (r *rooms) receive(task *Task) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isTaken = task.Shares && r.memory != nil
	for _, at := range task.Freed {
		r.release(at)
	}
	r.fit(task.Bytes)
	if task.Room == nil {
		return nil, nil
	}
	if !r.lent[task.Room.At] || task.Room.Bytes < 0 || task.Room.Bytes > r.sizes[task.Room.At] {
		return nil, errors.New("a task's input is in no room that was lent")
	}
	delete(r.lent, task.Room.At)
	return r.bytes(*task.Room), nil
}

// lend returns the rooms that an answer is to lend.
func (r *rooms) lend() []Room {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isTaken {
		return nil
	}
	return r.lendMore()
}

func (r *rooms) lendMore() (more []Room) {
	for len(r.lent) < MostTasksAhead {
		room := r.next()
		if room.Bytes == 0 {
			break
		}
		r.lent[room.At], more = true, append([]Room{room}, more...) // the peer takes the last first
	}
	return more
}

// take returns a room for an output, or an empty one.
func (r *rooms) take(count int) Room {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isTaken || count < leastSharedBytes {
		return Room{}
	}
	r.fit(count)
	return r.next()
}

func (r *rooms) free(room Room) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if room.Bytes > 0 {
		r.release(room.At)
	}
}

func (r *rooms) bytes(room Room) (data []byte) {
	if room.Bytes > 0 {
		data, _ = r.memory.At(room.At, room.Bytes)
	}
	return data
}

// fit has all later rooms hold so many bytes.
func (r *rooms) fit(count int) {
	if count >= leastSharedBytes && count > r.roomBytes {
		r.roomBytes, r.spare = 1<<bits.Len(uint(count-1)), nil
	}
}

func (r *rooms) next() (room Room) {
	switch last := len(r.spare) - 1; {
	case last >= 0:
		room, r.spare = Room{r.spare[last], r.roomBytes}, r.spare[:last]
	case r.roomBytes > 0 && r.roomBytes <= r.memory.Bytes()-r.end:
		room, r.end = Room{r.end, r.roomBytes}, r.end+r.roomBytes
	default:
		return Room{}
	}
	r.sizes[room.At] = room.Bytes
	return room
}

func (r *rooms) release(at int) {
	if size, isInUse := r.sizes[at]; isInUse && size == r.roomBytes {
		r.spare = append(r.spare, at)
	}
	delete(r.sizes, at)
	delete(r.lent, at)
}
