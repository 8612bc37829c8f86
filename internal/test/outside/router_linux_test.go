package outside_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

const (
	serverIP  = "203.0.113.1"
	gatewayIP = "192.168.7.1"
	homeIP    = "192.168.7.2"
)

// isolated reports whether the test is in a network namespace of its own, from which no packet can leave.
// If not, it runs the test again in one.
func isolated(t *testing.T) bool {
	const variable = "OUTSIDE_TEST_ISOLATED"
	if os.Getenv(variable) != "" {
		return true
	}
	t.Parallel()
	again := exec.Command("/proc/self/exe", "-test.v", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	again.Env, again.SysProcAttr = append(os.Environ(), variable+"=1"), &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	printed, err := again.CombinedOutput()
	if t.Logf("%s", printed); again.ProcessState == nil || strings.Contains(string(printed), "--- SKIP") {
		t.Skip("this system gives no network namespaces:", err)
	}
	testkit.Check(t, err)
	return false
}

// inside makes sockets or processes in another namespace, on a thread that ends with the call.
func inside[T any](namespace netns.NsHandle, do func() (T, error)) (made T, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if err = netns.Set(namespace); err == nil {
			made, err = do()
		}
	}()
	<-done
	return made, err
}

// A router stands between a home and the internet, which is the test's own namespace. It translates addresses by
// taking the server's on its own side, and passing each connection on.
type router struct {
	t         *testing.T
	own, home netns.NsHandle
	asked     atomic.Int32 // packets that look for a router

	mu        sync.Mutex
	publicIP  string
	session   context.Context // ends with the public address
	hangUp    context.CancelFunc
	forwarded map[uint16]net.Listener // by the router's port
}

// newRouter speaks "NAT-PMP", "UPnP" or neither.
func newRouter(t *testing.T, speaks string, serverPorts ...int) *router {
	internet := testkit.Must(netns.Get())
	own, err := inside(internet, netns.New)
	if err != nil {
		t.Skip(err)
	}
	r := &router{t: t, own: own, home: testkit.Must(inside(internet, netns.New)), hangUp: func() {}}
	ownLinks, homeLinks := testkit.Must(netlink.NewHandleAt(r.own)), testkit.Must(netlink.NewHandleAt(r.home))
	if err := ownLinks.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "lan", TxQLen: -1}, PeerName: "eth", PeerNamespace: netlink.NsFd(r.home)}); err != nil {
		t.Skip(err)
	}
	r.address(&netlink.Handle{}, "lo", serverIP+"/32")
	r.address(ownLinks, "lo", serverIP+"/32")
	r.address(ownLinks, "lan", gatewayIP+"/24")
	r.address(homeLinks, "eth", homeIP+"/24")
	testkit.Check(t, homeLinks.RouteAdd(&netlink.Route{Gw: net.ParseIP(gatewayIP)}))
	r.move("203.0.113.8")
	for _, port := range serverPorts {
		server := fmt.Sprint(serverIP, ":", port)
		go r.pass(r.listen(server), func(publicIP string) (net.Conn, error) {
			return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(publicIP)}}).Dial("tcp", server)
		})
	}
	r.serveNATPMP(speaks == "NAT-PMP")
	r.serveUPnP(speaks == "UPnP")
	return r
}

func (r *router) address(links *netlink.Handle, name, address string) {
	link := testkit.Must(links.LinkByName(name))
	testkit.Check(r.t, errors.Join(links.AddrAdd(link, testkit.Must(netlink.ParseAddr(address))), links.LinkSetUp(link)))
}

func (r *router) listen(address string) net.Listener {
	return testkit.Must(inside(r.own, func() (net.Listener, error) { return net.Listen("tcp", address) }))
}

func (r *router) startAtHome(cmd *exec.Cmd) error {
	_, err := inside(r.home, func() (any, error) { return nil, cmd.Start() })
	return err
}

// move gives the home a new public address, and loses its connections and forwarded ports.
func (r *router) move(publicIP string) {
	r.address(&netlink.Handle{}, "lo", publicIP+"/32")
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hangUp()
	for _, listener := range r.forwarded {
		listener.Close()
	}
	r.session, r.hangUp = context.WithCancel(r.t.Context())
	r.publicIP, r.forwarded = publicIP, map[uint16]net.Listener{}
}

func (r *router) pass(listener net.Listener, dial func(publicIP string) (net.Conn, error)) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		r.mu.Lock()
		publicIP := r.publicIP
		ctx, end := context.WithCancel(r.session)
		r.mu.Unlock()
		far, err := dial(publicIP)
		if context.AfterFunc(ctx, func() { near.Close() }); err != nil {
			end()
			continue
		}
		context.AfterFunc(ctx, func() { far.Close() })
		pour := func(to, from net.Conn) {
			defer end()
			_, _ = io.Copy(to, from) // however it ends, so does the connection
		}
		go pour(near, far)
		go pour(far, near)
	}
}

func (r *router) forward(outer uint16, to string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.forwarded[outer] == nil {
		r.forwarded[outer] = testkit.Must(net.Listen("tcp", fmt.Sprint(r.publicIP, ":", outer)))
		go r.pass(r.forwarded[outer], func(string) (net.Conn, error) {
			return inside(r.own, func() (net.Conn, error) { return net.Dial("tcp", to) })
		})
	}
}

func (r *router) release(outer uint16) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if listener := r.forwarded[outer]; listener != nil {
		listener.Close()
		delete(r.forwarded, outer)
	}
}

func (r *router) openPorts() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.forwarded)
}

func (r *router) answer(conn *net.UDPConn, speaks bool, reply func(request []byte, from *net.UDPAddr) []byte) {
	for buffer := make([]byte, 2048); ; {
		n, from, err := conn.ReadFromUDP(buffer)
		if err != nil {
			return
		}
		if r.asked.Add(1); speaks {
			_, _ = conn.WriteToUDP(reply(buffer[:n], from), from) // a lost answer is asked for again
		}
	}
}

// serveNATPMP follows RFC 6886, and grants another port than is asked for.
func (r *router) serveNATPMP(speaks bool) {
	conn := testkit.Must(inside(r.own, func() (*net.UDPConn, error) {
		return net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP(gatewayIP), Port: 5351})
	}))
	go r.answer(conn, speaks, func(request []byte, from *net.UDPAddr) []byte {
		inner, leaseS := binary.BigEndian.Uint16(request[4:]), binary.BigEndian.Uint32(request[8:])
		if leaseS == 0 {
			r.release(inner + 1000)
		} else {
			r.forward(inner+1000, fmt.Sprint(from.IP, ":", inner))
		}
		return testkit.Must(binary.Append([]byte{0, 128 + request[1], 0, 0, 0, 0, 0, 1}, binary.BigEndian, []uint16{inner, inner + 1000, 0, uint16(leaseS)}))
	})
}

// serveUPnP is a gateway device of the first version, whose port 7400 is taken.
func (r *router) serveUPnP(speaks bool) {
	const device, service = "urn:schemas-upnp-org:device:InternetGatewayDevice:1", "urn:schemas-upnp-org:service:WANIPConnection:1"
	conn := testkit.Must(inside(r.own, func() (*net.UDPConn, error) {
		return net.ListenMulticastUDP("udp4", testkit.Must(net.InterfaceByName("lan")), &net.UDPAddr{IP: net.IPv4(239, 255, 255, 250), Port: 1900})
	}))
	go r.answer(conn, speaks, func([]byte, *net.UDPAddr) []byte {
		return fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nST: %s\r\nUSN: uuid:1\r\nLOCATION: http://%s:5000/\r\n\r\n", device, gatewayIP)
	})
	serve := func(w http.ResponseWriter, request *http.Request) {
		var call struct {
			Outer    uint16 `xml:"Body>AddPortMapping>NewExternalPort"`
			Inner    uint16 `xml:"Body>AddPortMapping>NewInternalPort"`
			To       string `xml:"Body>AddPortMapping>NewInternalClient"`
			Released uint16 `xml:"Body>DeletePortMapping>NewExternalPort"`
		}
		switch err := xml.NewDecoder(request.Body).Decode(&call); {
		case request.Method == http.MethodGet:
			fmt.Fprintf(w, `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><deviceType>%s</deviceType><serviceList><service>`+
				`<serviceType>%s</serviceType><controlURL>/</controlURL></service></serviceList></device></root>`, device, service)
			return
		case err != nil || cmp.Or(call.Outer, call.Released) == 7400:
			w.WriteHeader(http.StatusInternalServerError)
		case call.Outer != 0:
			r.forward(call.Outer, fmt.Sprint(call.To, ":", call.Inner))
		default:
			r.release(call.Released)
		}
		fmt.Fprint(w, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body/></s:Envelope>`)
	}
	go func() { _ = http.Serve(r.listen(gatewayIP+":5000"), http.HandlerFunc(serve)) }() // it ends with the process
}
