// Package portmap asks a home router to forward a TCP port, by NAT-PMP or else by UPnP.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
	natpmp "github.com/jackpal/go-nat-pmp"
	"github.com/libp2p/go-netroute"
)

const (
	// lease is short, so that the port closes by itself if the peer dies. Renew well within it.
	lease    = 10 * time.Minute
	patience = time.Second
)

// A Mapping is one forwarded port. It is not safe for concurrent use.
type Mapping struct {
	// Outer is the router's port. A renewal may change it.
	Outer  uint16
	inner  uint16
	router router
}

type router interface {
	fmt.Stringer
	forward(ctx context.Context, inner, outer uint16) (granted uint16, err error)
	release(ctx context.Context, inner, outer uint16) error
	outside(ctx context.Context) (netip.Addr, error)
}

// Open has the router through which this machine reaches an address forward a port to it.
func Open(ctx context.Context, toward net.IP, port uint16) (*Mapping, error) {
	table, err := netroute.New()
	if err != nil {
		return nil, err
	}
	_, gateway, own, err := table.Route(toward)
	if err != nil || gateway.To4() == nil {
		return nil, errors.Join(fmt.Errorf("there is no IPv4 router on the way to %v", toward), err)
	}
	m := &Mapping{Outer: port, inner: port, router: pmp{natpmp.NewClientWithTimeout(gateway, patience)}}
	refusal := m.Renew(ctx)
	if refusal == nil {
		return m, nil
	}
	if m.router, err = findUPnP(ctx, gateway, own); err == nil {
		err = m.Renew(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("the router at %v forwards no port (NAT-PMP: %w; UPnP: %w)", gateway, refusal, err)
	}
	return m, nil
}

// Renew starts the lease anew.
func (m *Mapping) Renew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*patience)
	defer cancel()
	granted, err := m.router.forward(ctx, m.inner, m.Outer)
	if err == nil {
		m.Outer = granted
	}
	return err
}

// Outside asks the router where the world finds the port.
func (m *Mapping) Outside(ctx context.Context) (netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	ip, err := m.router.outside(ctx)
	return netip.AddrPortFrom(ip, m.Outer), err
}

// Close gives the port back, if there is a mapping.
func (m *Mapping) Close() {
	if m != nil {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		_ = m.router.release(ctx, m.inner, m.Outer) // or else the lease runs out
	}
}

func (m *Mapping) String() string { return fmt.Sprintf("port %d, by %v", m.Outer, m.router) }

type pmp struct{ *natpmp.Client }

func (pmp) String() string { return "NAT-PMP" }

func (r pmp) forward(_ context.Context, inner, outer uint16) (uint16, error) {
	granted, err := r.AddPortMapping("tcp", int(inner), int(outer), int(lease.Seconds()))
	if err != nil {
		return 0, err
	}
	return granted.MappedExternalPort, nil
}

func (r pmp) release(_ context.Context, inner, _ uint16) error {
	_, err := r.AddPortMapping("tcp", int(inner), 0, 0)
	return err
}

func (r pmp) outside(context.Context) (netip.Addr, error) {
	told, err := r.GetExternalAddress()
	if err != nil {
		return netip.Addr{}, err
	}
	return netip.AddrFrom4(told.ExternalIPAddress), nil
}

type upnp struct {
	service interface {
		AddPortMappingCtx(ctx context.Context, from string, outer uint16, protocol string, inner uint16, to string, enabled bool, label string, leaseS uint32) error
		DeletePortMappingCtx(ctx context.Context, from string, outer uint16, protocol string) error
		GetExternalIPAddressCtx(ctx context.Context) (string, error)
	}
	own net.IP
}

// findUPnP believes only the gateway: any machine in the home may answer a search.
func findUPnP(ctx context.Context, gateway, own net.IP) (router, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*patience)
	defer cancel()
	// A router of the second version answers for the first too.
	found, err := goupnp.DiscoverDevicesCtx(ctx, "urn:schemas-upnp-org:device:InternetGatewayDevice:1")
	for _, device := range found {
		if device.Err != nil || device.Location.Hostname() != gateway.String() {
			continue
		}
		if all, _ := igd.NewWANIPConnection2ClientsFromRootDevice(device.Root, device.Location); len(all) > 0 {
			return upnp{all[0], own}, nil
		}
		if all, _ := igd.NewWANIPConnection1ClientsFromRootDevice(device.Root, device.Location); len(all) > 0 {
			return upnp{all[0], own}, nil
		}
		if all, _ := igd.NewWANPPPConnection1ClientsFromRootDevice(device.Root, device.Location); len(all) > 0 {
			return upnp{all[0], own}, nil
		}
	}
	return nil, errors.Join(errors.New("no answer"), err)
}

func (upnp) String() string { return "UPnP" }

// forward tries other ports if need be: another volunteer in the home may have this one.
func (r upnp) forward(ctx context.Context, inner, outer uint16) (_ uint16, err error) {
	for range 3 {
		if err = r.add(ctx, inner, outer, lease); grantsOnlyForGood(err) {
			err = r.add(ctx, inner, outer, 0)
		}
		if err == nil {
			break
		}
		outer = uint16(20000 + rand.IntN(40000))
	}
	return outer, err
}

func (r upnp) add(ctx context.Context, inner, outer uint16, lease time.Duration) error {
	return r.service.AddPortMappingCtx(ctx, "", outer, "TCP", inner, r.own.String(), true, "swarmweave", uint32(lease.Seconds()))
}

func grantsOnlyForGood(err error) bool {
	const onlyPermanentLeasesSupported = 725
	fault, ok := errors.AsType[*soap.SOAPFaultError](err)
	return ok && fault.Detail.UPnPError.Errorcode == onlyPermanentLeasesSupported
}

func (r upnp) outside(ctx context.Context) (netip.Addr, error) {
	told, err := r.service.GetExternalIPAddressCtx(ctx)
	if err != nil {
		return netip.Addr{}, err
	}
	return netip.ParseAddr(told)
}

func (r upnp) release(ctx context.Context, _, outer uint16) error {
	return r.service.DeletePortMappingCtx(ctx, "", outer, "TCP")
}
