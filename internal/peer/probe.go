package peer

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/archive"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
	"github.com/commonweal/swarmweave/internal/storage/likeness"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A saver may never answer. An archive gives it this long, and the time to read its file for as many as may ask it,
// before it counts on the file. A trainer's peer waits on, as a forgery would be trained on.
const (
	probePatience       = 20 * time.Second
	probeBytesPerSecond = 200e6 / checkpoint.MostProbes
)

var errUncompared = errors.New("the archive stopped before it had compared this state with what others have saved, so it fetches one again")

// probing is a peer's part in comparing one key's bytes with what others have saved: see package checkpoint.
type probing struct {
	own       []*ownProbe
	findings  []*pb.Probe
	forgers   []uint64
	asked     []*pb.Probe
	answers   []*pb.Probe
	answering bool
	named     map[int]uint64 // the last key that each standing has passed over
}

type ownProbe struct {
	snapshot *pb.Snapshot
	seed     uint64
	sketch   *pb.Sketch // nil while it is being made
	since    time.Time
}

func sketchFile(file *checkpointstore.File, seed uint64) *pb.Sketch {
	return likeness.Sketch(file, int64(file.Snapshot.SizeBytes), seed)
}

func (a *archivist) compare(c *call, item *archive.Item) (final *pb.Probe, open *ownProbe, err error) {
	if item.Kind != archive.Snapshot || !item.Compare {
		return nil, nil, nil
	}
	own := c.beginProbe(item.File.(archivedFile).File)
	finding, err := c.awaitFinding(own, func(now time.Time, provisional *pb.Probe) bool { return provisional != nil || own.isLate(now) })
	if finding == nil && err == nil {
		return nil, own, nil
	}
	c.endProbe(own, finding)
	return finding, nil, err
}

// compareOn waits for the savers for as long as an item is its stage's newest state or a backup's, and sets it aside if it is forged.
func (a *archivist) compareOn(c *call, item *archive.Item, own *ownProbe) {
	finding, _ := c.awaitFinding(own, func(time.Time, *pb.Probe) bool { return !a.copies.CountsOn(item) })
	defer c.endProbe(own, finding) // last, so that no report lets the savers' files go
	a.mu.Lock()
	defer a.mu.Unlock()
	if finding.GetForged() {
		a.copies.Expel(item)
	} else if finding.GetAlike() {
		a.copies.NoteAlike(item)
	}
}

// try compares a state that newcomers have replayed with what the others have saved.
func (a *archivist) try(c *call, item *archive.Item) {
	own := c.beginProbe(item.File.(archivedFile).File)
	finding, _ := c.awaitFinding(own, func(time.Time, *pb.Probe) bool { return !a.copies.IsOnTrial(item) })
	c.endProbe(own, finding)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.copies.EndTrial(item, finding)
	a.announce()
}

// compareAgain is for the states of an earlier life, which may have ended before their comparisons did.
func (a *archivist) compareAgain(ctx context.Context) {
	a.mu.Lock()
	defer a.mu.Unlock()
	items := a.copies.Uncompared()
	slices.SortFunc(items, func(a, b *archive.Item) int { return cmp.Compare(a.Step, b.Step) }) // so that the newest is shown first
	for _, item := range items {
		own := a.addProbe(item.File.(archivedFile).Snapshot)
		a.running.Go(func() {
			a.sketchProbe(own, item.File.(archivedFile).File)
			a.compareOn(&call{Peer: a.Peer, ctx: ctx, began: time.Now()}, item, own)
		})
	}
}

func (o *ownProbe) isLate(now time.Time) bool {
	return now.Sub(o.since) > probePatience+time.Duration(float64(o.snapshot.SizeBytes)/probeBytesPerSecond*float64(time.Second))
}

func (p *Peer) beginProbe(file *checkpointstore.File) *ownProbe {
	p.mu.Lock()
	own := p.addProbe(file.Snapshot)
	p.mu.Unlock()
	p.sketchProbe(own, file)
	return own
}

// addProbe needs the lock.
func (p *Peer) addProbe(at *pb.Snapshot) *ownProbe {
	var seed [8]byte
	rand.Read(seed[:])
	own := &ownProbe{snapshot: checkpoint.Compared(at), seed: binary.LittleEndian.Uint64(seed[:])}
	p.probing.own = append(p.probing.own, own)
	return own
}

func (p *Peer) sketchProbe(own *ownProbe, file *checkpointstore.File) {
	sketch := sketchFile(file, own.seed)
	p.mu.Lock()
	defer p.mu.Unlock()
	own.sketch, own.since = sketch, time.Now()
	ring(p.reportBell)
}

// awaitFinding returns one that is final, or nil once it has had enough. That is asked under the lock, with any provisional one.
func (c *call) awaitFinding(own *ownProbe, hasEnough func(now time.Time, provisional *pb.Probe) bool) (final *pb.Probe, err error) {
	err = c.await(func(now time.Time) (bool, error) {
		var finding *pb.Probe
		if i := slices.IndexFunc(c.probing.findings, func(o *pb.Probe) bool { return o.Seed == own.seed }); i >= 0 {
			finding = c.probing.findings[i]
		}
		if !finding.GetProvisional() {
			final = finding
		}
		return final != nil || hasEnough(now, finding), nil
	})
	return final, err
}

// endProbe takes the finding, or nil.
func (p *Peer) endProbe(own *ownProbe, finding *pb.Probe) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at, s := own.snapshot, &p.probing
	if s.own = slices.DeleteFunc(s.own, func(o *ownProbe) bool { return o == own }); finding.GetForged() {
		p.log.Error("a volunteer has given a state that is not what two others have saved of that step, so theirs is taken; have the organiser revoke it",
			"volunteer", identity.FormatID(at.GivenBy), "stage", at.Stage, "step", at.Step)
		if !slices.Contains(s.forgers, at.GivenBy) {
			s.forgers = slices.Concat(s.forgers[max(0, len(s.forgers)+1-checkpoint.MostProbes):], []uint64{at.GivenBy})
		}
		ring(p.reportBell)
	} else if finding.GetUndecided() {
		p.log.Warn("no other volunteer's save bears a fetched state out, so a later one is taken; if that recurs, check the training loops",
			"stage", at.Stage, "step", at.Step)
	}
}

// showProbes adds them to a report. While a file is compared, it counts as being fetched, so that the others keep theirs.
// A stage's probe is the last to have begun, as nobody may ever answer an earlier one. The conductor has that step kept too.
func (p *Peer) showProbes(now time.Time, report *pb.Report) {
	for i, standing := range append([]*pb.Standing{report.Standing}, report.Archive.GetStages()...) {
		if standing == nil {
			continue
		}
		standing.Answers, standing.Forgers = p.probing.answers, p.probing.forgers
		p.nameWithholder(i, standing.PassedOver)
		isFetching := standing.Fetching != nil
		for _, own := range p.probing.own {
			if i > 0 && int(own.snapshot.Stage) != i-1 {
				continue
			}
			if standing.Fetching == nil || (!isFetching && own.sketch == nil) {
				standing.Fetching, standing.FetchedBytes = own.snapshot, own.snapshot.SizeBytes
			}
			if own.sketch != nil {
				standing.Probe = &pb.Probe{Snapshot: own.snapshot, Seed: own.seed, Sketch: own.sketch, AgeMs: uint64(now.Sub(own.since).Milliseconds())}
			}
		}
	}
}

func (p *Peer) nameWithholder(standing int, id uint64) {
	if id == 0 || p.probing.named[standing] == id {
		return
	}
	if p.probing.named == nil {
		p.probing.named = map[int]uint64{}
	}
	p.probing.named[standing] = id
	p.log.Warn("a volunteer's state does not come, or does not fit, so any other of that step is taken; if many peers say so, have the organiser revoke it",
		"volunteer", identity.FormatID(id))
}

// heedProbes takes the findings, and answers the probe that has waited longest.
func (p *Peer) heedProbes(order *pb.Order) {
	s := &p.probing
	if s.findings = order.Findings; len(s.findings) > 0 {
		p.announce()
	}
	place := func(among []*pb.Probe, probe *pb.Probe) int {
		return slices.IndexFunc(among, func(o *pb.Probe) bool { return o.Seed == probe.Seed && checkpoint.Same(o.Snapshot, probe.Snapshot) })
	}
	s.asked = slices.SortedStableFunc(slices.Values(order.Probes), func(a, b *pb.Probe) int {
		return cmp.Compare(uint(place(s.asked, a)), uint(place(s.asked, b))) // a new one comes last
	})
	s.answers = slices.DeleteFunc(slices.Clone(s.answers), func(answer *pb.Probe) bool { return place(s.asked, answer) < 0 })
}
