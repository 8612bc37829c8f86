package endtoend_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/internal/transport/shared"
	"github.com/commonweal/swarmweave/internal/volunteer/gatehouse"
	"github.com/commonweal/swarmweave/trainer"
)

// cargo is of many sizes, so that some outgrow the rooms that were lent, and some are too small for one.
func cargo(task trainer.Task) []byte {
	return bytes.Repeat([]byte{byte(task.Microbatch), byte(task.Step)}, 1<<(12+task.Microbatch%7))
}

// The middle stage answers with its very input, and every trainer is behind a sandbox's gatehouse.
func TestActivationsCrossInSharedMemory(t *testing.T) {
	s := newSwarm(t, oneGroup, func(s *pb.Settings) {
		s.Stages, s.Pipeline = 3, &pb.Pipeline{Microbatches: microbatches, ActivationBytes: 1 << 19}
	})
	s.add(3)
	s.awaitStages(3)
	var trainers sync.WaitGroup
	for _, v := range s.volunteers {
		gate := testkit.Must(gatehouse.Open(v.config.Dir, t.TempDir(), t.TempDir(), nil))
		defer gate.Close()
		client, inRooms := trainer.Client{Socket: gate.Socket, Device: new(sync.Mutex)}, 0
		pass := func(event string, task trainer.Task, input []byte) []byte {
			time.Sleep(time.Millisecond)
			isFirst := task.Stage == map[string]int{trainer.EventForward: 0, trainer.EventBackward: 2}[event]
			if !isFirst && !bytes.Equal(input, cargo(task)) {
				t.Errorf("stage %d has a wrong input for the %s pass of microbatch %d", task.Stage, event, task.Microbatch)
			}
			if task.Room != nil {
				inRooms++
			}
			if task.Stage == 1 {
				return input
			}
			return append(task.Output(len(cargo(task)))[:0], cargo(task)...)
		}
		trainers.Go(func() {
			for step := uint64(1); step <= 2; step++ {
				tally, err := client.Pipeline(s.ctx, step, pass)
				if err != nil || tally.Finished != microbatches {
					t.Errorf("%s: %+v, %v", v.config.Name, tally, err)
				}
				<-s.handIn(v, step, gradient(), float64(tally.Finished)).answered
			}
			if inRooms < microbatches {
				t.Errorf("%s had only %d inputs in shared memory", v.config.Name, inRooms)
			}
		})
	}
	trainers.Wait()
}

func TestAPeerTouchesOnlyMemoryThatItCanTrust(t *testing.T) {
	s := newSwarm(t, oneGroup, func(s *pb.Settings) { s.Pipeline = &pb.Pipeline{Microbatches: 1, ActivationBytes: 100} })
	v := s.add(1)[0]
	s.settle()
	sealed := testkit.Must(shared.New())
	defer sealed.Close()
	shrinkable := os.NewFile(uintptr(testkit.Must(unix.MemfdCreate("", unix.MFD_CLOEXEC))), "")
	defer shrinkable.Close()
	testkit.Check(t, shrinkable.Truncate(1<<20))

	for file, room := range map[*os.File]trainer.Room{shrinkable: {Bytes: 8}, sealed.File: {At: sealed.Bytes() - 4, Bytes: 8}} {
		conn := testkit.Must(net.Dial("unix", v.Socket))
		defer conn.Close()
		testkit.Check(t, caller.Ask(conn, trainer.Request{Op: trainer.OpPipeline, Step: 1, Shares: true, Output: "/memory"}, file))
		var reply trainer.Reply
		for lines := bufio.NewReader(conn); reply.Error == nil; {
			reply = trainer.Reply{}
			if testkit.Check(t, json.Unmarshal(testkit.Must(lines.ReadBytes('\n')), &reply)); reply.Task == nil {
				continue
			}
			if reply.Task.Shares != (file == sealed.File) {
				t.Errorf("of the file %q, a task says that it is shared: %v", file.Name(), reply.Task.Shares)
			}
			testkit.Check(t, json.NewEncoder(conn).Encode(trainer.Answer{Room: &room}))
		}
		s.wantAdvice(reply.Error, "its room must", "docs/local-api.md")
	}
}
