// Package jury compares what trainers make of one question, so that one whose gradients are bent does not work. It is pure.
//
// Trainers repeat their answers to a new leader. Only the precedents are stored, so that it does not matter who comes
// first. See journal/741-a-known-answer.md, journal/906-a-precedent.md and journal/1060-a-model-may-follow-the-step.md.
package jury

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

const (
	// Lasts is how long an answer counts after its trainer was last heard.
	Lasts = time.Minute
	// Only so many of the oldest answers are held against another.
	mostJurors = 31
	// A peer has one for each of its GPUs, and twice that in a ring.
	mostVotesOfAPeer = 32
)

// A Jury has the answers of all stages.
type Jury struct {
	// Edition is the run's, which may go back. Only its answers become precedents.
	Edition    uint64
	votes      []*vote // the oldest first
	precedents map[bench]*precedent
}

// A Peer is the owner of a trainer.
type Peer struct {
	ID uint64
	// Person is as in package voice.
	Person uint64
	Name   string
}

type topic struct {
	edition uint64
	bench
}

// A bench is a topic of any edition.
type bench struct {
	stage uint32
	isEnd bool
}

type vote struct {
	Peer
	topic
	trainer  uint32
	question []byte
	answer   []*pb.Probe_Row
	history
	sinceMs uint64
	heardAt time.Time
	found   pb.Finding_Kind
	// The step in which it ceased to answer as the precedent does, if it ever did.
	partedIn uint64
	// A precedent whose peer now answers otherwise has no voice, and still decides a tie.
	isRecanted bool
}

func voteOf(from Peer, p *pb.Probe) *vote {
	about := topic{p.Topic.GetEdition(), bench{p.Topic.GetStage(), p.Topic.GetIsEnd()}}
	return &vote{Peer: from, topic: about, trainer: p.Trainer, question: p.Question, answer: p.Answer, history: history{steps: []uint64{p.Step}}, sinceMs: p.SinceMs}
}

// Hear takes a probe, and says how its trainer stands. If it gives a precedent too, the finding holds only once that is stored.
func (j *Jury) Hear(now time.Time, from Peer, p *pb.Probe) (*pb.Finding, *pb.Precedent) {
	j.votes = slices.DeleteFunc(j.votes, func(v *vote) bool { return now.Sub(v.heardAt) > Lasts })
	heard := voteOf(from, p)
	about := heard.topic
	var own *vote
	for _, v := range j.votes {
		if v.ID == from.ID && v.trainer == p.Trainer && v.topic == about {
			own = v
		}
	}
	if len(p.Answer) > 0 {
		j.passOn(about)
	}
	question := j.question(about)
	if len(p.Answer) > 0 && (question == nil || bytes.Equal(question, p.Question)) {
		own = j.replace(now, own, heard)
		if question != nil {
			own.question = question // so that there is one copy
		}
	}
	if own == nil {
		return &pb.Finding{Question: question}, nil
	}
	finding := j.judge(now, own)
	own.heardAt, own.found = now, finding.Kind
	if finding.Kind != pb.Finding_KIND_AGREED {
		return finding, nil
	}
	finding.Again = j.isAskedAgain(own)
	return finding, j.setPrecedent(now, own)
}

// Strike takes a revoked peer's answers out.
func (j *Jury) Strike(now time.Time, isRevoked func(id uint64) bool) {
	j.votes = slices.DeleteFunc(j.votes, func(v *vote) bool { return isRevoked(v.ID) })
	maps.DeleteFunc(j.precedents, func(_ bench, p *precedent) bool { return isRevoked(p.ID) && !p.binds(now) })
}

func (j *Jury) question(about topic) []byte {
	if p := j.precedentOf(about); p != nil && p.question != nil {
		return p.question
	}
	if i := slices.IndexFunc(j.votes, func(v *vote) bool { return v.topic == about }); i >= 0 {
		return j.votes[i].question
	}
	return nil
}

// replace puts a vote in the place of one that may be nil. A trainer that changes its answer begins anew.
func (j *Jury) replace(now time.Time, was, v *vote) *vote {
	nowMs := uint64(now.UnixMilli())
	if v.sinceMs = min(cmp.Or(v.sinceMs, nowMs), nowMs); was != nil && !areAlike(was, v) {
		v.sinceMs = nowMs
	}
	p := j.precedentOf(v.topic)
	if p != nil && p.answer == nil && p.ID == v.ID {
		v.sinceMs = 1 // it is the elder
	}
	if was != nil {
		v.history = was.after(v.step(), areAlike(was, v), was.found != pb.Finding_KIND_AGREED)
	} else if p != nil && p.isRestless() {
		v.changes = restlessChanges
	}
	if p != nil {
		p.note(was, v)
	}
	held := 0
	j.votes = slices.DeleteFunc(j.votes, func(other *vote) bool { return other == was })
	for i, other := range slices.Backward(j.votes) {
		if other.ID != v.ID {
			continue
		}
		if held++; held >= mostVotesOfAPeer {
			j.votes = slices.Delete(j.votes, i, i+1)
		}
	}
	at := slices.IndexFunc(j.votes, func(other *vote) bool { return other.sinceMs > v.sinceMs })
	if at < 0 {
		at = len(j.votes)
	}
	j.votes = slices.Insert(j.votes, at, v)
	return v
}

func (j *Jury) judge(now time.Time, own *vote) *pb.Finding {
	var jurors []*vote
	finding := &pb.Finding{Kind: pb.Finding_KIND_AGREED, SinceMs: own.sinceMs}
	if p := j.precedentOf(own.topic); p != nil && !p.isRestless() {
		p.isRecanted = slices.ContainsFunc(j.votes, p.isRecantedBy)
		jurors = append(jurors, &p.vote)
		if p.binds(now) && !areAlike(own, &p.vote) {
			finding.Kind, finding.Rival = pb.Finding_KIND_UNDECIDED, p.Name
		}
	}
	for _, v := range j.votes {
		if v == own || (v.topic == own.topic && len(jurors) < mostJurors) {
			jurors = append(jurors, v)
		}
	}
	// The restless agree with each other that the model follows the step, and hold nobody up.
	ours := slices.DeleteFunc(slices.Clone(jurors), func(v *vote) bool {
		return v != own && (!v.isRestless() || !own.isRestless()) && !areAlike(v, own)
	})
	for _, rival := range jurors {
		if rival.ID == own.ID || rival.isRestless() || slices.Contains(ours, rival) {
			continue
		}
		theirs := slices.DeleteFunc(like(rival, jurors), func(v *vote) bool { return v.isRestless() || slices.Contains(ours, v) })
		isOlder := slices.Index(jurors, theirs[0]) < slices.Index(jurors, ours[0])
		if by := lead(theirs, ours); by < 0 || (by == 0 && !isOlder) {
			continue
		}
		finding.Kind, finding.Rival = pb.Finding_KIND_UNDECIDED, rival.Name
		// A model may compute otherwise in any step, so only answers of one step convict.
		if lead(slices.DeleteFunc(theirs, func(v *vote) bool { return !own.wasMetBy(v.history) }), ours) > 0 {
			finding.Kind = pb.Finding_KIND_OUTVOTED
			break
		}
	}
	return finding
}

// isAskedAgain has a trainer answer in every step, until one that waits has come back in one of them.
func (j *Jury) isAskedAgain(own *vote) bool {
	return slices.ContainsFunc(j.votes, func(v *vote) bool {
		return v.found == pb.Finding_KIND_UNDECIDED && v.topic == own.topic &&
			(v.step() > own.step() || (v.returns < mostReturns && !v.wasMetBy(own.history) && !areAlike(v, own)))
	})
}

// like has those that answer as one of them does, and so that one too.
func like(one *vote, among []*vote) []*vote {
	return slices.DeleteFunc(slices.Clone(among), func(v *vote) bool { return v != one && !areAlike(v, one) })
}

// lead is positive if the first have more voices. Where all are one person's, their peers decide.
func lead(these, those []*vote) (total int64) {
	ours, theirs := personsOf(these), personsOf(those)
	for i, share := range voice.Shares(slices.Concat(ours, theirs)) {
		if i >= len(ours) {
			share = -share
		}
		total += share
	}
	return total
}

// personsOf has one for each peer.
func personsOf(votes []*vote) []uint64 {
	persons := map[uint64]uint64{}
	for _, v := range votes {
		if !v.isRecanted {
			persons[v.ID] = v.Person
		}
	}
	return slices.Collect(maps.Values(persons))
}

// areAlike holds each row to the wider of its two margins. But a trainer whose fault is random takes that for the effect of its jolt,
// so rows are also held to twice the narrower. A few small ones may be nothing but rounding, which only one of the two has.
func areAlike(a, b *vote) bool {
	const mostTimes, fewShare = 2, 4
	if len(a.answer) != len(b.answer) {
		return false
	}
	var noisy int
	var noise, usual float32 // the widest margin of those rows, and the widest that both have
	for i, x := range a.answer {
		if !isLikeInSomeTry(x, b.answer[i], func(a, b float32) float32 { return max(a, b) }) {
			return false
		}
		if !isLikeInSomeTry(x, b.answer[i], func(a, b float32) float32 { return mostTimes * min(a, b) }) {
			noisy, noise = noisy+1, max(noise, widest(x), widest(b.answer[i]))
		}
		usual = max(usual, min(widest(x), widest(b.answer[i])))
	}
	return fewShare*noisy <= len(a.answer) && noise <= usual
}

// widest is for a row that has margins, as any does that is like another.
func widest(row *pb.Probe_Row) float32 { return slices.Max(row.Margins) }

// isLikeInSomeTry forgives a jump, as of a token to another expert, since a bend would show in every try.
func isLikeInSomeTry(x, y *pb.Probe_Row, marginOf func(a, b float32) float32) bool {
	if len(x.Values) != len(y.Values) || len(x.Margins) != len(y.Margins) {
		return false
	}
	for try, margin := range x.Margins {
		var squares float64
		for i := try * len(x.Values) / len(x.Margins); i < (try+1)*len(x.Values)/len(x.Margins); i++ {
			apart := float64(x.Values[i]) - float64(y.Values[i])
			squares += apart * apart
		}
		if math.Sqrt(squares) <= float64(marginOf(margin, y.Margins[try])) {
			return true
		}
	}
	return false
}
