package registrar

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Few disks are needed for a promise, and each wears out. So the duties that write go round.

const (
	// A duty passes on once it has cost a disk this much, if another's has had less.
	turnBytes = 64e9
	// A new custodian fetches two states, and about as much again as one in results.
	handoverStates = 3
	// So much is forgiven each day. With the turn, that bounds a disk's day, if the stage has enough of them.
	dailyBytes = 200e9
)

// wear is the bytes that each key has been asked to write, less those that time has forgiven.
type wear map[uint64]float64

func (w wear) heal(passed time.Duration) {
	for id := range w {
		w[id] -= dailyBytes * passed.Hours() / 24
	}
	maps.DeleteFunc(w, func(_ uint64, bytes float64) bool { return bytes <= 0 })
}

// Turns is how many a key's disk has had. Those with the fewest are asked first. One that is out of office must have half a turn left.
func (r *Registrar) Turns(id uint64, isInOffice bool) int {
	if isInOffice {
		return int(r.wear[id] / turnBytes)
	}
	return int(r.wear[id]/turnBytes + 0.5)
}

// Custodians are the volunteers that put a stage's results on disk in any case.
func (r *Registrar) Custodians(stage int) []uint64 {
	return idsOf(those(r.stages[stage].custodians, func(p *Peer) bool { return !p.Archive }))
}

func idsOf(peers []*Peer) (ids []uint64) {
	for _, p := range peers {
		ids = append(ids, p.id())
	}
	return ids
}

// charge counts a file against the custodians, and against some others that have it too.
func (s *stage) charge(sizeBytes uint64, others []uint64) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(append(s.Custodians(int(s.index)), others...)))) {
		s.wear[id] += float64(sizeBytes)
	}
}

func keepersOf(receipt *pb.Receipt) (ids []uint64) {
	for _, m := range receipt.Members {
		if m.OnDisk {
			ids = append(ids, m.Id)
		}
	}
	return ids
}

// isLarge reports whether the stage's state is worth sparing the disks. Of a smaller one, every replica saves each announced step.
func (s *stage) isLarge() bool { return s.stateBytes() >= s.config.LargeBytes }

// mayBeLarge is also true while the first saves, which will show the size, are under way beside replicas that could be spared.
func (s *stage) mayBeLarge() bool {
	return s.isLarge() || s.stateBytes() == 0 && len(s.stayers()) > Copies
}

// appointCustodians keeps those in office for their turn, as a new one has whole states to fetch.
func (s *stage) appointCustodians() {
	fit := those(s.peers, func(p *Peer) bool { return p.Archive || (!p.Parting && !p.Full) })
	serves := func(p *Peer) bool { return find(s.custodians, p.id()) != nil }
	members := weighty(s.receipts[s.changedAt()])
	isMember := func(p *Peer) bool { _, is := members[p.id()]; return is }
	if slices.ContainsFunc(fit, isMember) { // a joiner needs its link to get in
		isIn := func(p *Peer) bool { return p.Archive || serves(p) || isMember(p) }
		lacksDisk := s.view.IsProduction && len(those(fit, isIn)) == 1 // which one without a trainer can be
		fit = those(fit, func(p *Peer) bool { return isIn(p) || lacksDisk && p.Unattended })
	}
	// A new leader hears the last one's custodians in no order, and knows them by their disks. All have the first weights.
	lacks := func(p *Peer, step uint64) int { return unless(s.view.Incomplete && Holds(p.Standing, s.fileAt(step))) }
	rank(fit, func(p *Peer) []int {
		lacked := lacks(p, s.floor) + lacks(p, s.newest().GetStep())
		return []int{unless(p.Archive), unless(!s.faults[p.id()].lapsed), unless(p.Holder.Address != ""), lacked, s.burden(p, serves(p)), unless(serves(p))}
	})
	fit = s.spread(fit)[:min(len(fit), max(Copies, len(those(fit, func(p *Peer) bool { return p.Archive }))))]
	for _, p := range those(fit, func(p *Peer) bool { return !serves(p) && !s.view.Incomplete }) {
		s.wear[p.id()] += handoverStates * float64(s.stateBytes())
	}
	s.custodians = fit
}

// burden weighs a worn disk against a slow link. The noise in a link's estimate is no reason to hand an office on.
func (s *stage) burden(p *Peer, isInOffice bool) int {
	const doubt = 0.3
	return int(s.slowness(p)-doubt*float64(unless(!isInOffice))) + 4*s.Turns(p.id(), isInOffice)
}

// slowness is under 1 for a link that moves the state well within an interval, and is not far behind the stage's best.
// A state that fills a slow line for long holds up every round meanwhile. Its size is unknown when the first is saved.
func (s *stage) slowness(p *Peer) float64 {
	const farBehind, lessThanATurn, leastResults = 4, 3, 3
	takes := moving(cmp.Or(s.stateBytes(), leastResults*s.resultBytes()), p.Up, p.Down).Seconds()
	behind := min(lessThanATurn, takes/leastPatience.Seconds(), s.bestLink/(farBehind*max(slowestLink, min(p.Up, p.Down))))
	return max(behind, 2*moving(s.stateBytes(), p.Up, p.Down).Seconds()/s.patience().Seconds())
}

func (s *stage) weighLinks() {
	s.bestLink = 0
	for _, p := range those(s.peers, func(p *Peer) bool { return !p.Archive }) {
		s.bestLink = max(s.bestLink, min(p.Up, p.Down))
	}
}

// appointSavers draws the replicas that save each step, anew after each checkpoint. Of a large state, two of them are asked for the announced step.
func (s *stage) appointSavers() {
	fit, weighs := those(s.peers, func(p *Peer) bool { return !p.Archive && p.Computes }), weighty(s.receipts[s.changedAt()])
	rank(fit, func(p *Peer) []int {
		return []int{unless(!p.Full), unless(!p.Moving), unless(weighs[p.id()]), s.faults[p.id()].count, s.burden(p, true), s.lot(s.newest().GetStep(), p)}
	})
	s.savers = fit[:min(len(fit), Copies)]
	if s.isLarge() && s.step > s.decided() {
		s.asked = idsOf(fit[:min(len(fit), 2)])
	}
}

// isSpared reports whether a volunteer need not save the appointed step.
func (s *stage) isSpared(id uint64) bool {
	if s.asked == nil {
		return s.isLarge() && !s.isDrawn(id) && find(s.savers, id) == nil
	}
	return !s.isDrawn(id) && !slices.Contains(s.asked, id)
}

// stockRate leaves a volunteer half of its downlink for the rounds, while there are any.
func (s *stage) stockRate(id uint64) float64 {
	if p := find(s.peers, id); p != nil && !p.Archive && s.isLarge() && !s.rests(s.viewedAt) {
		return max(slowestLink, p.Down) / 2
	}
	return 0
}
