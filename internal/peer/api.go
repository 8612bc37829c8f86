package peer

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/local"
	"github.com/commonweal/swarmweave/trainer"
)

const (
	largestRequestBytes = 256 << 10 // enough for a model of some thousand tensors
	outOfTouchAfter     = 5 * time.Second
)

func listenLocally(dir string) (net.Listener, error) {
	listener, err := local.Listen(filepath.Join(dir, trainer.SocketName))
	if errors.Is(err, os.ErrExist) {
		return nil, fmt.Errorf("a peer already runs in %s: stop it, or give this one a folder of its own with --dir", dir)
	}
	return listener, err
}

// serve answers trainers until ctx ends.
func (p *Peer) serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			p.running.Go(func() { p.answer(ctx, conn) })
		} else {
			sleep(ctx, reportBusy)
		}
	}
}

func (p *Peer) answer(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { conn.Close() })
	request, err := readRequest(conn)
	stopClosing()
	// A trainer that has gone cannot be told so.
	emit := func(reply trainer.Reply) { _ = json.NewEncoder(conn).Encode(reply) }
	if err == nil && (request.Op == trainer.OpTrial || request.Op == trainer.OpPipeline) {
		emit((&call{Peer: p, ctx: ctx, Request: request, emit: emit}).work(conn, cancel))
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, conn)
		cancel() // the trainer has hung up; its hand-in stands
	}()
	switch {
	case err != nil:
		emit(failure(trainer.CodeBadRequest, "%v: see docs/local-api.md", err))
	case request.Op == trainer.OpStatus:
		emit(trainer.Reply{Status: p.status()})
	default:
		emit((&call{Peer: p, ctx: ctx, Request: request, emit: emit}).run())
	}
}

func readRequest(r io.Reader) (request trainer.Request, err error) {
	line, err := bufio.NewReader(io.LimitReader(r, largestRequestBytes)).ReadBytes('\n')
	if err != nil {
		return request, fmt.Errorf("a request is one line of at most %d bytes", largestRequestBytes)
	}
	if err := json.Unmarshal(line, &request); err != nil {
		return request, fmt.Errorf("the request is not valid JSON (%w)", err)
	}
	switch {
	case request.State != nil && request.State.Stage < 0:
		return request, errors.New("stages count from 0")
	case request.Op == trainer.OpModel:
		if request.Model == nil {
			return request, errors.New("the request has no model")
		}
	case request.Op == trainer.OpSave && request.State == nil:
		return request, errors.New("a save must say which state it is")
	case (request.Op == trainer.OpAverage || request.Op == trainer.OpPipeline) && request.State != nil && request.State.Step+1 != request.Step:
		return request, fmt.Errorf("step %d cannot be computed on the state after step %d: catch up first", request.Step, request.State.Step)
	case request.Op == trainer.OpStatus, request.Op == trainer.OpSave, request.Op == trainer.OpCatchUp, request.Op == trainer.OpTrial:
	case request.Op != trainer.OpAverage && request.Op != trainer.OpResult && request.Op != trainer.OpPipeline:
		return request, fmt.Errorf("there is no op %q", request.Op)
	case request.Step == 0:
		return request, errors.New("steps count from 1")
	}
	return request, nil
}

func failure(code, format string, args ...any) trainer.Reply {
	return trainer.Reply{Error: &trainer.Error{Code: code, Message: fmt.Sprintf(format, args...)}}
}

func (p *Peer) status() *trainer.Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	status := &trainer.Status{ID: identity.FormatID(p.credentials.ID), Name: p.credentials.Name, Reachable: p.address != ""}
	status.Connected = time.Since(p.lines.LastOrderAt()) < outOfTouchAfter
	if p.stranded {
		status.Dropped = errStranded.Message
	}
	s := p.member.Schedule()
	if s == nil || p.stranded {
		return status
	}
	status.Joined, status.Ready = true, p.pace.GetReady() && p.pace.Serial == s.Serial
	status.Plan, status.Stage, status.StagePeers, status.Step, status.Values = s.Plan, int(s.Stage), len(s.Seats), s.Step, s.Values
	status.Codec = s.Layout.Codec.String()
	if p.member.IsPast(s.Step) {
		status.Step++
	} else {
		mine, _ := s.Seat(p.credentials.ID)
		status.HandedIn, status.Progress, status.Dropped = p.member.HandedIn(s.Step) != 0, p.member.Arrived(), s.Seats[mine].Drop.GetDetail()
	}
	status.UpMbit, status.DownMbit = inMbit(p.pace.GetEstimate().GetUp()), inMbit(p.pace.GetEstimate().GetDown())
	for _, slice := range s.Slices {
		if slice.Owner == p.credentials.ID {
			status.Share += float64(slice.To-slice.From) / float64(s.Layout.Chunks())
		}
	}
	return status
}

// inMbit converts bytes a second. What JSON cannot carry counts as unknown.
func inMbit(rate float32) float64 {
	if rate > 0 && rate <= math.MaxFloat32 {
		return float64(rate) * 8 / 1e6
	}
	return 0
}
