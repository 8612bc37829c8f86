package steptime

import (
	"math"
	"slices"
	"sort"

	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// A downlink's buffer holds so much, and an upload has the uplink for at least so long at a time.
const bufferS, sliceS = 0.1, 0.02

// An upload through a line that has fallen is cut to fit, as a round would recode it or have it redone.
const leastUploadShare, longestUploadS = 0.43, 2

// A line loses nothing. Its uplink sends the oldest parcel whose path and receiver have room, and gives an upload half of its time,
// or with overlap at most what its rate leaves. A later contribution is folded into the one before, and the upload begins anew.
type line struct {
	outbox  []posted
	upload  *upload
	readyAt map[*node]float64 // by the path's cap

	// share is what parcels have of it just now.
	share float64

	isSending          bool
	owedS              float64 // to the upload
	wakeAt, downFreeAt float64
}

type posted struct {
	worker.Parcel
	to *node
}

type upload struct {
	key            step.Key
	contributions  []step.Contribution
	bytes, readyAt float64
}

// roughen draws a line's share anew, every 1 to 4 s.
func (n *node) roughen() {
	if n.share = 1; n.w.Roughness > 0 && !n.isDead {
		n.share -= n.w.Roughness * n.w.chance.Float64()
		n.w.after(1+3*n.w.chance.Float64(), n.roughen)
	}
}

// oneWayS has a detour for two peers behind NAT.
func (n *node) oneWayS(to *node) float64 {
	const detourS = 0.02
	s := (n.w.Network.RTTMs[n.site][to.site] + n.AccessMs + to.AccessMs) / 2000
	if !n.Reachable && !to.Reachable {
		s += detourS
	}
	return s
}

func (n *node) post() {
	requests, parcels := n.core.Outbox()
	for _, request := range requests {
		to := n.w.byID[request.To.Worker]
		n.w.after(n.oneWayS(to), func() { to.do(func() { to.core.Request(request) }) })
	}
	for _, p := range parcels {
		i := sort.Search(len(n.outbox), func(i int) bool { return p.Precedes(n.outbox[i].Parcel) })
		if i > 0 && p.Repeats(n.outbox[i-1].Parcel) {
			n.outbox[i-1].Parcel = p
		} else {
			n.outbox = slices.Insert(n.outbox, i, posted{p, n.meet(p.To.Worker)})
		}
	}
	n.pump()
}

// meet has a new neighbour on rough lines wait for its connection and its grant.
func (n *node) meet(id step.Worker) *node {
	const meetingS, keptS = 1.5, 20
	w, to := n.w, n.w.byID[id]
	if w.Roughness > 0 && n.readyAt[to] < w.now-keptS {
		n.readyAt[to] = w.now + meetingS
	}
	return to
}

func (n *node) beginUpload(key step.Key, c step.Contribution) {
	if n.upload == nil || n.upload.key != key {
		n.upload = &upload{key: key}
	}
	n.upload.contributions, n.upload.bytes = append(n.upload.contributions, c), n.w.partBytes(n.believed.up)
	n.pump()
}

func (n *node) roomAt(to *node) float64 {
	return max(n.readyAt[to], to.downFreeAt-bufferS, to.pausedUntil)
}

func (n *node) pump() {
	w := n.w
	if n.isSending || !n.isRunning() {
		return
	}
	next, soonest := -1, math.Inf(1)
	for i, p := range n.outbox {
		at := n.roomAt(p.to)
		if at <= w.now {
			next = i
			break
		}
		soonest = min(soonest, at)
	}
	if n.upload != nil {
		soonest = min(soonest, n.upload.readyAt)
	}
	switch {
	case n.upload != nil && n.upload.readyAt <= w.now && (next < 0 || n.owedS >= sliceS):
		n.sendSlice()
	case next >= 0:
		n.sendParcel(next)
	case !math.IsInf(soonest, 1) && (n.wakeAt <= w.now || soonest < n.wakeAt):
		n.wakeAt = soonest
		w.after(soonest-w.now+1e-6*(1+w.chance.Float64()), n.pump)
	}
}

func (n *node) occupy(seconds float64, then func()) {
	n.isSending = true
	n.w.after(seconds, func() {
		n.do(func() {
			n.isSending = false
			then()
		})
	})
}

func (n *node) sendSlice() {
	w, u, share := n.w, n.upload, 1.0
	if w.Depth > 1 {
		share = max(leastUploadShare, 1-float64(n.work.Rate)*w.lineS(n.believed))
	}
	u.bytes = min(u.bytes, max(longestUploadS*n.up, w.partBytes(n.believed.up)*n.up/n.believed.up))
	bytes := min(u.bytes, max(sliceS, n.owedS)*n.up)
	u.bytes, u.readyAt, n.owedS = u.bytes-bytes, w.now+bytes/n.up/share, 0
	if u.bytes > 0 {
		n.occupy(bytes/n.up, func() {})
		return
	}
	n.upload = nil
	n.occupy(bytes/n.up, func() { n.deliver(u.key, u.contributions) })
}

func (n *node) sendParcel(i int) {
	w, p := n.w, n.outbox[i]
	n.outbox = slices.Delete(n.outbox, i, i+1)
	bytes, to := w.parcelBytes(p.IsGradient), p.to
	tookS, pathS := bytes/n.up/n.share, 0.0
	if caps := w.Network.PathMbit; caps != nil && caps[n.site][to.site] > 0 {
		pathS = bytes / bytesOf(caps[n.site][to.site]) / to.share
	}
	if n.upload != nil {
		n.owedS += tookS
	}
	n.readyAt[to], to.downFreeAt = w.now+pathS, max(w.now, to.downFreeAt)+bytes/to.down/to.share
	lateS := max(0, pathS-tookS, to.downFreeAt-w.now-tookS)
	n.occupy(tookS, func() {
		if !n.isComputing {
			n.moves++
		}
		w.after(lateS+n.oneWayS(to), func() { to.do(func() { to.core.Receive(p.Parcel) }) })
	})
}

// queued counts a step's parcels that wait for this line, either way.
func (n *node) queued(key step.Key) (count int) {
	for _, p := range n.outbox {
		if p.Key == key && n.roomAt(p.to) <= n.w.now {
			count++
		}
	}
	if n.downFreeAt > n.w.now+bufferS/2 {
		count++
	}
	return count
}
