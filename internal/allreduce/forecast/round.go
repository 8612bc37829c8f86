// Package forecast prices averaging. From the links, the slices and the progress so far, it says when each member's
// parts arrive and are safe, when its result is whole, and what a death would add.
//
// It has no clock and no messages. Times are seconds from now, and rates are bytes a second. Bytes flow like a fluid,
// and on every link parts go before replies, as the pacers send them.
package forecast

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

// A Peer has up to three roles. It sends a contribution, it receives the result, and a layout may make it an owner.
type Peer struct {
	Group           int
	Sends, Receives bool
	// Gone moves no more bytes. What it has sent still counts, unless an owner lacks some of it.
	Gone bool
	// Lagging gets the result too slowly for the round to wait for it.
	Lagging bool
	// Copied has its parts passed on from their owners to the mirrors.
	Copied bool
	// ReadyIn is when it hands in.
	ReadyIn float64
	// Hazard is its chance of dying in one second.
	Hazard float64
	// PartBytes is the mean size of its parts, or 0 for that of the results.
	PartBytes float64
	// Drafted is the share of the result that it has had in some attempt.
	Drafted float64
}

// A Round is all that a forecast is made from.
type Round struct {
	Peers []Peer
	Network
	// The vector has so many chunks, and the result of each has ChunkBytes.
	Chunks     int
	ChunkBytes float64
	// Spared is the share of a result's bytes that need not travel to a member which has a draft of it.
	Spared float64
	// Notice is how long a death goes unrepaired.
	Notice float64

	// Layout is the one that the peers follow, and Flows is how far they have come with it. Both are nil before the round.
	Layout Layout
	Flows  []Flow
	// Retrying says that the means and results so far are void, as the membership has changed.
	Retrying bool
}

// Change returns a copy of the round in which some peers differ.
func (r Round) Change(peers []int, change func(*Peer)) Round {
	r.Peers = slices.Clone(r.Peers)
	for _, i := range peers {
		change(&r.Peers[i])
	}
	return r
}

// Without returns the round after some members have been dropped.
func (r Round) Without(members ...int) Round {
	r.Retrying = true
	return r.Change(members, func(p *Peer) { p.Sends, p.Receives = false, false })
}

// Groups lists, for each group, the peers that send or receive in it.
func (r Round) Groups() (groups [][]int) {
	for i, p := range r.Peers {
		if p.Sends || p.Receives {
			for len(groups) <= p.Group {
				groups = append(groups, nil)
			}
			groups[p.Group] = append(groups[p.Group], i)
		}
	}
	return groups
}

// PartBytes is the mean size of a peer's parts.
func (r *Round) PartBytes(peer int) float64 { return cmp.Or(r.Peers[peer].PartBytes, r.ChunkBytes) }

func (r *Round) resultBytes(slice allreduce.Slice) float64 {
	return float64(slice.Chunks()) * r.ChunkBytes
}
