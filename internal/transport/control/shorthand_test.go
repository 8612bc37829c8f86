package control

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestShorthandIsShortAndLosesNothing(t *testing.T) {
	var seats []*pb.Seat
	for i := range 2000 {
		seats = append(seats, &pb.Seat{Id: rand.Uint64(), Name: fmt.Sprint("peer-", i)})
	}
	first, second := &pb.Schedule{Serial: 1, Seats: seats}, &pb.Schedule{Serial: 2, Seats: seats[1:]}
	pace := &pb.Pace{Serial: 1}
	orders := []*pb.Order{{Receipt: &pb.Receipt{}}, {Schedule: first, Pace: pace}, {Epoch: 1}, {Receipt: &pb.Receipt{Step: 1}, Schedule: second, Pace: pace}}
	scribe := Scribe{Authority: identity.NewAuthority()}
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(shorthandHeader, "1"))
	for _, stream := range [][]*pb.Order{orders[3:], orders} { // They share a message, but not what went before.
		var r reader
		var sent *pb.Order
		send := scribe.Sender(ctx, func(order *pb.Order) error { sent = order; return nil })
		for i, order := range stream {
			testkit.Check(t, send(&pb.Order{Epoch: order.Epoch, Receipt: order.Receipt, Schedule: order.Schedule, Pace: order.Pace}))
			if i == 3 && proto.Size(sent) > proto.Size(order)/50 {
				t.Errorf("%d bytes became %d", proto.Size(order), proto.Size(sent))
			}
			if testkit.Check(t, r.spellOut(sent)); sent.Schedule != nil {
				if !proto.Equal(testkit.Must(OpenSchedule(scribe.Authority, sent.Schedule.Sealed)), order.Schedule) {
					t.Errorf("order %d has another schedule sealed", i)
				}
				sent.Schedule.Sealed = nil
			}
			if !proto.Equal(sent, order) {
				t.Errorf("order %d has changed", i)
			}
		}
	}
}

func FuzzShorthand(f *testing.F) {
	dictionary := []byte("what went before")
	f.Add(newDraft(sealSchedule(identity.NewAuthority(), testkit.Must(proto.Marshal(&pb.Schedule{Serial: 1}))), dictionary).short)
	f.Fuzz(func(_ *testing.T, short []byte) {
		_ = (&reader{lastSchedule: dictionary}).spellOut(&pb.Order{ShortReceipt: short, ShortSchedule: short})
	})
}
