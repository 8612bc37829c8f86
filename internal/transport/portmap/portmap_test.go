package portmap

import (
	"context"
	"net"
	"slices"
	"testing"

	"github.com/huin/goupnp/soap"
)

// A stubbornRouter grants no lease but a permanent one.
type stubbornRouter struct{ open []uint16 }

func (r *stubbornRouter) AddPortMappingCtx(_ context.Context, _ string, outer uint16, _ string, _ uint16, _ string, _ bool, _ string, leaseS uint32) error {
	if leaseS != 0 {
		fault := &soap.SOAPFaultError{}
		fault.Detail.UPnPError.Errorcode = 725
		return fault
	}
	r.open = append(r.open, outer)
	return nil
}

func (r *stubbornRouter) DeletePortMappingCtx(_ context.Context, _ string, outer uint16, _ string) error {
	r.open = slices.DeleteFunc(r.open, func(port uint16) bool { return port == outer })
	return nil
}

func (*stubbornRouter) GetExternalIPAddressCtx(context.Context) (string, error) {
	return "203.0.113.7", nil
}

func TestAPermanentLeaseIsTakenAndGivenBack(t *testing.T) {
	router := &stubbornRouter{}
	m := &Mapping{Outer: 7400, inner: 7400, router: upnp{router, net.IPv4(192, 168, 1, 5)}}
	if err := m.Renew(t.Context()); err != nil || !slices.Equal(router.open, []uint16{7400}) {
		t.Fatalf("open: %v (%v)", router.open, err)
	}
	if at, err := m.Outside(t.Context()); at.String() != "203.0.113.7:7400" {
		t.Errorf("the port is at %v (%v)", at, err)
	}
	if m.Close(); len(router.open) > 0 {
		t.Errorf("%v is still open", router.open)
	}
}
