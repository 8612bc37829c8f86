package forecast

import "slices"

// A round ends this many round trips after its last byte has left: a part, a result and a report travel, and the
// receipt is stored and comes back. A mean's hop between two groups is half a round trip more.
const (
	endingTrips = 2.5
	hopTrips    = 0.5
)

// Times are when a member's parts have all arrived, when they are on two machines, and when its result is whole.
type Times struct {
	Arrives, Safe, Whole float64
	// Sent is when they would have arrived if nothing but its own uplink held them up.
	Sent float64
	// Served is when an owner is done with its slices, if the members' own links do not hold it up.
	Served float64
}

// A Forecast is how a round would go under one layout, if nobody died.
type Forecast struct {
	// Members is by peer.
	Members []Times
	// Loads is by link: the seconds that it needs for all that is left. Repeats is the same for a second result.
	Loads, Repeats []float64
	// Uploaded is when the last part arrives, and End when the last member that is waited for has the receipt.
	Uploaded, End float64
	// Again is how long a second result takes to reach those members, if they have no drafts.
	Again float64
	// Lost are the members that the layout leaves out, as they are gone and it needs their parts again.
	Lost []int

	round   Round
	layout  Layout
	flows   []Flow
	retries float64 // how many second results to expect
}

// Forecast says how the round would go on under a layout.
func (r Round) Forecast(layout Layout) Forecast {
	flows := r.Route(layout)
	if lost := r.lost(flows); len(lost) > 0 {
		f := r.Without(lost...).Forecast(layout)
		f.Lost = append(lost, f.Lost...)
		return f
	}
	flows = slices.DeleteFunc(flows, func(f Flow) bool { return f.To != Nobody && r.Peers[f.To].Gone })
	for i := range flows {
		if flow := &flows[i]; r.Spared > 0 && flow.To != Nobody && flow.Means == 0 {
			flow.Replies.Left = flow.Replies.LeftBeside(r.Peers[flow.To].Drafted, r.Spared)
		}
	}
	f := Forecast{round: r, layout: layout, flows: flows, Members: make([]Times, len(r.Peers))}
	parts := r.times(flows, func(f *Flow) float64 { return f.Parts.Left })
	f.Loads = r.times(flows, func(f *Flow) float64 { return f.Parts.Left + f.Replies.Left })
	f.Repeats = r.times(flows, func(f *Flow) float64 { return f.Replies.All })
	for link, busy := range r.Busy {
		f.Loads[link] += busy
	}
	f.upload(flows, parts)
	f.download(flows)
	f.secure()
	return f
}

// Answered is when the last trainer can expect its reply. It adds what is the same for every plan: the ledger's write,
// the reading back of the result, and the round trip that some flow loses with one of its last packets.
func (f *Forecast) Answered() float64 {
	const storeAndRead = 0.15
	return f.End + storeAndRead + f.round.RoundTrip
}

// ResultsCanWait reports whether a death is likely to void any result that is sent now, and there is ample time to send it
// later. Each void one costs the owners their uplinks, and the slowest members its acknowledgements.
func (f *Forecast) ResultsCanWait() bool {
	const likely, ample, noticeS = 0.5, 2, 2
	deaths := 0.0
	for i, m := range f.Members {
		deaths += f.round.Peers[i].Hazard * m.Arrives
	}
	return deaths > likely && f.round.Spared == 0 && f.Uploaded > ample*f.Again+noticeS
}

// Floor is when the round would end if its owners' links were boundless.
func (f *Forecast) Floor() float64 { return f.round.Forecast(f.layout.Unowned()).End }

// Busy is how long the links that the round waits for need for what is left, and for all of it from the start.
func (f *Forecast) Busy() (rest, all float64) {
	r := &f.round
	whole := r.times(f.flows, func(f *Flow) float64 { return f.Parts.All + f.Replies.All })
	var room [MostCrossed]int
	for _, flow := range f.flows {
		if flow.Parts.All > 0 || !r.Peers[flow.To].Lagging {
			links := r.Crossed(&room, flow.From, flow.To)
			rest, all = max(rest, slowest(links, f.Loads)), max(all, slowest(links, whole))
		}
	}
	return rest, all
}

// times is how long each link needs for some bytes of the flows that cross it.
func (r *Round) times(flows []Flow, bytes func(*Flow) float64) []float64 {
	times := make([]float64, len(r.Rates))
	var room [MostCrossed]int
	for i := range flows {
		if f := &flows[i]; bytes(f) > 0 {
			for _, link := range r.Crossed(&room, f.From, f.To) {
				times[link] += bytes(f) / r.Rates[link]
			}
		}
	}
	return times
}

// upload finds when the parts arrive. All that cross a link share it, and so end together.
func (f *Forecast) upload(flows []Flow, parts []float64) {
	var room [MostCrossed]int
	for _, flow := range flows {
		if flow.Parts.Left > 0 {
			links, m := f.round.Crossed(&room, flow.From, flow.To), &f.Members[flow.From]
			m.Sent = f.round.Peers[flow.From].ReadyIn + parts[Uplink(flow.From)]
			m.Arrives = max(m.Arrives, m.Sent, slowest(links, parts))
			f.Uploaded = max(f.Uploaded, m.Arrives)
			f.serve(flow.To, links, Uplink(flow.From))
		}
	}
}

// download finds when the results are whole. They stream back while the parts arrive, but not before the last hand-in.
func (f *Forecast) download(flows []Flow) {
	r, begins, trips := &f.round, 0.0, endingTrips
	for _, p := range r.Peers {
		if p.Sends {
			begins = max(begins, p.ReadyIn)
		}
	}
	var room [MostCrossed]int
	for _, flow := range flows {
		if flow.Replies.All == 0 || flow.To == Nobody {
			continue
		}
		links, m := r.Crossed(&room, flow.From, flow.To), &f.Members[flow.To]
		again := slowest(links, f.Repeats)
		if flow.Replies.Left > 0 {
			m.Whole = max(m.Whole, slowest(links, f.Loads))
			f.serve(flow.From, links, Downlink(flow.To))
		}
		if begins > 0 {
			m.Whole = max(m.Whole, begins+again)
		}
		if !r.Peers[flow.To].Lagging {
			f.End, f.Again = max(f.End, m.Whole), max(f.Again, again)
		}
	}
	if f.layout.hasHop() {
		trips += hopTrips
	}
	for i := range f.Members {
		f.Members[i].Whole = max(f.Members[i].Whole, f.Uploaded)
	}
	f.End = max(f.End, f.Uploaded) + trips*r.RoundTrip
}

// serve holds an owner to the links of one of its flows, but for the member's own.
func (f *Forecast) serve(owner int, links []int, members int) {
	for _, link := range links {
		if link != members {
			f.Members[owner].Served = max(f.Members[owner].Served, f.Loads[link])
		}
	}
}

// secure finds when the contributions are safe. While its sender lives, a part that has arrived is on two machines.
// But an owner's own parts leave it only for a mirror, or else as results.
func (f *Forecast) secure() {
	for i := range f.Members {
		f.Members[i].Safe = f.Members[i].Arrives
	}
	for _, piece := range f.layout {
		if piece.Owner != Nobody && piece.Mirror == Nobody && f.round.Peers[piece.Owner].Group == piece.Group {
			f.Members[piece.Owner].Safe = f.End
		}
	}
	for i, p := range f.round.Peers {
		if p.Sends && !p.Gone {
			f.retries += p.Hazard * f.Members[i].Safe
		}
	}
}

// hasHop reports whether some chunk has different owners in two groups.
func (l Layout) hasHop() bool {
	for _, piece := range l {
		first := piece.Slice
		first.Group = l[0].Group
		for other := range l.within(first) {
			if other.Owner != piece.Owner {
				return true
			}
		}
	}
	return false
}

// A Charge is the seconds that one chunk adds to a link.
type Charge struct {
	Link    int
	Seconds float64
}

// Charges says what it costs the links if a peer, rather than Nobody, owns one chunk for some groups.
// The other members' own links are left out, as they carry the chunk whoever owns it.
func (r *Round) Charges(owner int, members []int, otherGroups int) []Charge {
	hops := float64(otherGroups) * r.ChunkBytes
	charges := []Charge{{Uplink(owner), r.takes(Uplink(owner), hops)}, {Downlink(owner), r.takes(Downlink(owner), hops)}}
	var room [MostCrossed]int
	charge := func(from, to int, chunks float64) {
		for _, link := range r.Crossed(&room, from, to) {
			i := slices.IndexFunc(charges, func(c Charge) bool { return c.Link == link })
			if i < 0 && link >= Uplink(len(r.Peers)) {
				i, charges = len(charges), append(charges, Charge{Link: link})
			}
			if i >= 0 {
				charges[i].Seconds += r.takes(link, chunks*r.ChunkBytes)
			}
		}
	}
	for _, m := range members {
		other, chunks := owner, 1.0
		if m == owner {
			other, chunks = Nobody, -1 // it is spared the trip
		}
		if p := r.Peers[m]; p.Sends && !p.Gone {
			charge(m, other, chunks*r.PartBytes(m)/r.ChunkBytes)
		}
		if p := r.Peers[m]; p.Receives && !p.Gone && !p.Lagging {
			charge(other, m, chunks)
		}
	}
	return charges
}
