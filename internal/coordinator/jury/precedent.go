package jury

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A precedent is the answer with which trainers last worked. It is the oldest vote, and no silence ends it.
type precedent struct {
	vote
	// Until then no other answer prevails, as those who agree with it may have yet to reach this leader.
	bindsUntil time.Time
	// The last step in which this leader has heard any trainer answer so.
	borneOutIn uint64
}

// New returns the jury of a new leader.
func New(now time.Time, stored []*pb.Precedent) *Jury {
	j := &Jury{precedents: map[bench]*precedent{}}
	for _, p := range stored {
		v := voteOf(Peer{ID: p.Peer, Person: p.Person, Name: p.Name}, p.Probe)
		if p.IsRestless {
			v.changes = restlessChanges
		}
		j.precedents[v.bench] = &precedent{vote: *v, bindsUntil: now.Add(Lasts)}
	}
	return j
}

func (p *precedent) binds(now time.Time) bool { return now.Before(p.bindsUntil) }

func (p *precedent) isRecantedBy(v *vote) bool {
	return v.ID == p.ID && v.topic == p.topic && !areAlike(v, &p.vote)
}

// note takes a trainer's vote, and the one before, which may be nil.
func (p *precedent) note(was, v *vote) {
	switch {
	case areAlike(v, &p.vote):
		p.borneOutIn = max(p.borneOutIn, v.step())
	case was != nil && areAlike(was, &p.vote):
		v.partedIn = v.step()
	case was != nil:
		v.partedIn = was.partedIn
	}
}

// passOn gives the run's next edition a precedent with no answer, as the code may have changed. So only its peer may be the first to work alone.
func (j *Jury) passOn(about topic) {
	was := j.precedents[about.bench]
	if was != nil && about.edition == j.Edition && was.edition != j.Edition {
		j.precedents[about.bench] = &precedent{vote: vote{Peer: was.Peer, topic: about}}
	}
}

// StopAwaiting lets an edition begin without the last precedent's peer, and reports whether that was awaited. It is for a
// stage's only peer, since no second answer can come, and for two that agree but have one voice, once that peer is gone or late.
// They also inherit a leaver's answer that they shared, if nobody has given it since theirs changed: the model may have.
func (j *Jury) StopAwaiting(now time.Time, peer uint64, p *pb.Probe, seats func() []uint64) bool {
	about := voteOf(Peer{}, p).topic
	was := j.precedentOf(about)
	at := slices.IndexFunc(j.votes, func(v *vote) bool { return v.ID == peer && v.trainer == p.Trainer && v.topic == about })
	if was == nil || at < 0 {
		return false
	}
	own := j.votes[at]
	if was.answer != nil && (was.binds(now) || own.partedIn <= max(was.step(), was.borneOutIn)) {
		return false
	}
	seated := seats()
	isSeconded := slices.ContainsFunc(like(own, j.votes), func(v *vote) bool { return v.ID != peer && v.topic == about })
	isGone := slices.Contains(seated, peer) && !slices.Contains(seated, was.ID)
	isLate := was.answer == nil && now.Sub(time.UnixMilli(int64(own.sinceMs))) > Lasts && !slices.ContainsFunc(j.votes, was.isRecantedBy)
	if slices.Equal(seated, []uint64{peer}) || (isSeconded && (isGone || isLate)) {
		delete(j.precedents, about.bench)
		j.votes = slices.DeleteFunc(j.votes, func(v *vote) bool {
			return v.topic == about && !slices.Contains(seated, v.ID) && areAlike(v, &was.vote)
		})
		return true
	}
	return false
}

func (j *Jury) precedentOf(about topic) *precedent {
	if p := j.precedents[about.bench]; p != nil && p.topic == about {
		return p
	}
	return nil
}

// setPrecedent takes a vote that prevails, and returns what is to be stored, or nil.
func (j *Jury) setPrecedent(now time.Time, own *vote) *pb.Precedent {
	if was := j.precedents[own.bench]; own.edition != j.Edition || (was != nil && was.edition == own.edition && j.stands(now, was)) {
		return nil
	}
	j.precedents[own.bench] = &precedent{vote: *own}
	topic := &pb.Probe_Topic{Edition: own.edition, Stage: own.stage, IsEnd: own.isEnd}
	return &pb.Precedent{
		Probe: &pb.Probe{Topic: topic, Question: own.question, Answer: own.answer, Step: own.step()},
		Peer:  own.ID, Person: own.Person, Name: own.Name, IsRestless: own.isRestless(),
	}
}

// stands says whether a precedent's peer still answers so, and works.
func (j *Jury) stands(now time.Time, p *precedent) bool {
	return p.binds(now) || slices.ContainsFunc(j.votes, func(v *vote) bool {
		return v.ID == p.ID && v.topic == p.topic && v.isRestless() == p.isRestless() && (v.isRestless() || areAlike(v, &p.vote)) &&
			j.judge(now, v).Kind == pb.Finding_KIND_AGREED
	})
}
