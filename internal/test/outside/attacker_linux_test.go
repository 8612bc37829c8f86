package outside_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

// A siege is a running swarm in which mallory's peer behaves, while the test does mischief with mallory's key.
// She owns no slice. Her trainer's vector never changes, so neither does the name of her hand-in.
type siege struct {
	*swarm
	ada, ben, mallory *volunteer
	pin               identity.Pin
	key               *identity.Credentials
	last              *trainer.Receipt
}

func newSiege(t *testing.T) *siege {
	t.Parallel()
	return besiege(newSwarm(t, testkit.CoordinatorAddress(t), "--max-weight=4", "--max-norm=2000"))
}

func besiege(w *swarm) *siege {
	s := &siege{swarm: w}
	s.ada, s.ben, s.mallory = s.join("ada", 1), s.join("ben", 2), s.join("mallory", 6, "--declared-mbit=0")
	s.pin = testkit.Must(identity.ParseInvite(s.invite)).Pin
	s.key = testkit.Must(identity.LoadOrCreate(filepath.Join(s.dir, "mallory"), s.pin))
	s.admit(s.ada, s.ben, s.mallory)
	s.wantAllToCommit()
	return s
}

func (s *siege) wantAllToCommit() {
	s.Helper()
	s.last = s.wantCommit(s.ada, s.ben, s.mallory)
}

func number(hex string) uint64 { return testkit.Must(strconv.ParseUint(hex, 16, 64)) }

func (s *siege) handInOf(v *volunteer) uint64 {
	for _, member := range s.last.Members {
		if member.ID == v.id {
			return number(member.HandIn)
		}
	}
	panic("not a member")
}

// tag is the one that a step's first attempt has, if all hand in as they did in the last.
func (s *siege) tag(step uint64) (group, stage uint64) {
	ofGroup, ofStage := allreduce.NewTag(s.last.Plan, step, 1), allreduce.NewTag(s.last.Plan, step, 1)
	for _, member := range s.last.Members {
		ofGroup.Member(number(member.ID), allreduce.Contribution{HandIn: number(member.HandIn), Weight: member.Weight})
	}
	ofStage.Group(ofGroup.Sum())
	return ofGroup.Sum(), ofStage.Sum()
}

// forge makes a frame for each chunk of a vector that is all one value, as a lane carries them.
func (s *siege) forge(kind wire.Kind, step, name uint64, weight float64, value float32) (frames []byte) {
	for chunk := range uint32(chunks) {
		frames = append(frames, onLane(wire.Frame{
			Kind: kind, Plan: s.last.Plan, Step: step, Attempt: 1, Chunk: chunk, Name: name, Weight: weight, Payload: filled(value, vector.ChunkValues),
		})...)
	}
	return frames
}

const dataFrame, pingFrame, pongFrame = 0, 1, 2

func header(kind byte, size int) []byte {
	const noEcho = math.MaxUint32
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, uint64(kind)|uint64(size)<<8), noEcho)
}

func onLane(f wire.Frame) []byte {
	f.Checksum = vector.Checksum(f.Payload)
	body := append(f.AppendHead(nil), f.Payload...)
	return append(header(dataFrame, len(body)), body...)
}

// A tap is a connection that remembers what was written to it.
type tap struct {
	net.Conn
	written bytes.Buffer
}

func (t *tap) Write(b []byte) (int, error) {
	t.written.Write(b)
	return t.Conn.Write(b)
}

func (s *siege) dial(address string) *tap {
	conn := testkit.Must(net.Dial("tcp", address))
	conn.SetDeadline(time.Now().Add(testkit.Patience))
	s.Cleanup(func() { conn.Close() })
	return &tap{Conn: conn}
}

func (s *siege) lane(to *volunteer, as *identity.Credentials) *tls.Conn {
	return tls.Client(s.dial(to.address), as.DialPeer(number(to.id)))
}

// deliver reports whether the other end has taken all the frames, as it shows by answering a ping after them.
func deliver(lane net.Conn, frames []byte) bool {
	_, err := lane.Write(append(frames, header(pingFrame, 0)...))
	for head := make([]byte, len(header(0, 0))); err == nil; {
		if _, err = io.ReadFull(lane, head); err == nil && head[0] == pongFrame {
			return true
		} else if err == nil {
			_, err = io.CopyN(io.Discard, lane, int64(binary.LittleEndian.Uint32(head)>>8))
		}
	}
	return false
}

// inject delivers frames to both honest peers, under mallory's key.
func (s *siege) inject(frames []byte) {
	s.Helper()
	for _, to := range []*volunteer{s.ada, s.ben} {
		s.await(to, "at the next step", func(status trainer.Status) bool { return status.Step > s.step })
		lane := s.lane(to, s.key)
		if !deliver(lane, frames) {
			s.Fatalf("%s did not hear a member out", to.name)
		}
		lane.Close()
	}
}

func (s *siege) wantHangUp(conn net.Conn, after []byte) {
	s.Helper()
	_, _ = conn.Write(after) // it may have hung up already
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		s.Error("the other end kept the connection")
	}
}

func (s *siege) call(config *tls.Config) pb.CoordinatorClient {
	conn := testkit.Must(control.Dial(s.address, config))
	s.Cleanup(func() { conn.Close() })
	return pb.NewCoordinatorClient(conn)
}

// enrol gets another key with the invite, for which no real peer runs.
func (s *siege) enrol(name string) *identity.Credentials {
	stranger := testkit.Must(identity.NewStranger(s.pin))
	request := &pb.EnrolRequest{Ticket: testkit.Must(identity.ParseInvite(s.invite)).Ticket, Name: name}
	return testkit.Must(stranger.Enrolled(testkit.Must(s.call(stranger.DialCoordinator()).Enrol(s.ctx, request)).Certificate))
}

// attend sends one report, and returns the error with which the coordinator ends the line.
func (s *siege) attend(client pb.CoordinatorClient, report *pb.Report) error {
	stream, err := client.Attend(s.ctx)
	if err == nil {
		_ = stream.Send(report) // Recv reports the same failure
	}
	for err == nil {
		_, err = stream.Recv()
	}
	return err
}
