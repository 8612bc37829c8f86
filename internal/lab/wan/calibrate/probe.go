package calibrate

import (
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/wan"
)

const udpHeaderBytes = 28

// A stream is evenly spaced UDP packets. Unlike TCP it does not answer to what the line does, so it shows all of it.
type stream struct {
	from, to    int
	packetBytes int
	every       time.Duration
	length      time.Duration
}

// A probe is one packet of a stream. Its times count from the network's epoch.
type probe struct {
	sent, arrived time.Duration
	lost          bool
	// overtook is true if it arrived before a packet that was sent earlier.
	overtook bool
}

// A recording has a stream's packets in the order of their sending.
type recording []probe

// record sends the stream, and waits for what is still in a queue.
func (s stream) record(n *wan.Network) (recording, error) {
	var in, out *net.UDPConn
	address := &net.UDPAddr{IP: n.Addr(s.to).AsSlice(), Port: 9}
	if err := n.Do(s.to, func() (err error) { in, err = net.ListenUDP("udp4", address); return err }); err != nil {
		return nil, err
	}
	defer in.Close()
	if err := n.Do(s.from, func() (err error) { out, err = net.DialUDP("udp4", nil, address); return err }); err != nil {
		return nil, err
	}
	defer out.Close()

	const drainTime = time.Second
	probes := slices.Repeat(recording{{lost: true}}, int(s.length/s.every))
	failure := errors.Join(in.SetReadBuffer(4<<20), in.SetReadDeadline(time.Now().Add(s.length+drainTime)))
	received := make(chan struct{})
	go func() {
		defer close(received)
		probes.receive(in, n.Epoch())
	}()
	packet, began := make([]byte, s.packetBytes-udpHeaderBytes), time.Now()
	for i := 0; i < len(probes) && failure == nil; i++ {
		time.Sleep(time.Until(began.Add(time.Duration(i) * s.every)))
		binary.BigEndian.PutUint32(packet, uint32(i))
		probes[i].sent = time.Since(n.Epoch())
		_, failure = out.Write(packet)
	}
	<-received
	return probes, failure
}

func (r recording) receive(in *net.UDPConn, epoch time.Time) {
	packet, latest := make([]byte, mtu), 0
	for _, err := in.Read(packet); err == nil; _, err = in.Read(packet) {
		i := int(binary.BigEndian.Uint32(packet))
		r[i].arrived, r[i].lost = time.Since(epoch), false
		r[latest].overtook = r[latest].overtook || i < latest
		latest = max(latest, i)
	}
}

// extraMs is how much longer than the bare path a probe took.
func (p probe) extraMs() float64 { return milliseconds(p.arrived-p.sent) - lineRoundTripMs/2 }

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1e3 }

// extrasMs has the extra delays of the probes that arrived, shortest first.
func (r recording) extrasMs() (extras []float64) {
	for _, p := range r {
		if !p.lost {
			extras = append(extras, p.extraMs())
		}
	}
	slices.Sort(extras)
	return extras
}

// percent is the share of the probes that match.
func (r recording) percent(match func(probe) bool) float64 {
	others := slices.DeleteFunc(slices.Clone(r), match)
	return 100 * float64(len(r)-len(others)) / float64(len(r))
}

// settled is the time in which a stream that is faster than the line keeps it busy.
func (r recording) settled() (from, to time.Duration) { return r[0].sent + warmUp, r[len(r)-1].sent }

// mbit is the rate at which full packets arrived in that time.
func (r recording) mbit() float64 {
	from, to := r.settled()
	packets := r.percent(func(p probe) bool { return !p.lost && from <= p.arrived && p.arrived < to }) / 100 * float64(len(r))
	return packets * mtu * 8 / 1e6 / (to - from).Seconds()
}

// gapsMs has the lengths of the runs of lost probes, shortest first.
func (r recording) gapsMs() (gaps []float64) {
	first := 0
	for i, p := range r {
		if p.lost {
			continue
		}
		if first < i {
			gaps = append(gaps, milliseconds(p.sent-r[first].sent))
		}
		first = i + 1
	}
	slices.Sort(gaps)
	return gaps
}
