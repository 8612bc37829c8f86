// Package forecast prices averaging. From the links, the slices and the progress so far, it says when each member's
// parts arrive and are safe, when its result is whole, and what a death would add.
//
// It has no clock and no messages. Times are seconds from now, and rates are bytes a second. Bytes flow like a fluid,
// and on every link parts go before replies, as the pacers send them.
package forecast

import (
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
	Coding Coding
}

// A Coding says which ranges of a vector travel with other than the run's bits a value. The ranges do not overlap.
type Coding []struct {
	From, To int
	Bits     float64
}

// A Round is all that a forecast is made from.
type Round struct {
	Peers []Peer
	Network
	// The vector has so many chunks, each of ChunkBytes at the run's Bits a value.
	Chunks           int
	ChunkBytes, Bits float64
	Result           Coding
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

// bytes is the size of a slice in some coding.
func (r *Round) bytes(coding Coding, slice allreduce.Slice) float64 {
	chunks := float64(slice.Chunks())
	for _, c := range coding {
		chunks += float64(max(0, min(c.To, slice.To)-max(c.From, slice.From))) * (c.Bits/r.Bits - 1)
	}
	return chunks * r.ChunkBytes
}
