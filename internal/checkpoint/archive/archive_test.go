package archive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A shelf is a host that notes what is set aside.
type shelf struct {
	Host
	aside []string
}

func (s *shelf) SetUndoneAside(item *Item) { s.aside = append(s.aside, string(item.Digest[:1])) }

type shelfStorage struct{ member.Storage }

func (shelfStorage) NewPartStore() member.PartStore { return nil }

type noFile struct{ member.File }

func (noFile) Remove() {}

// kept gives an archive snapshots and then advice, and says which it keeps and which it sets aside.
func kept(advice *pb.Advice, snapshots ...*pb.Snapshot) string {
	host := &shelf{}
	a := New(member.New(1, 1, shelfStorage{}), 1, host)
	for _, s := range snapshots {
		a.Add(a.Hold(Snapshot, s, noFile{}, vector.NewFingerprint(a.layout(s)), nil))
	}
	advice.Goal, advice.Spare = &pb.Position{Step: 100}, snapshots
	a.Heed(time.Unix(1e9, 0), []*pb.ArchiveAdvice{{Advice: advice}})
	var names []string
	for _, item := range a.Items() {
		names = append(names, string(item.Digest[:1]))
	}
	return fmt.Sprint(names, host.aside, a.stages[0].reached)
}

func named(name byte, step uint64, twice bool) *pb.Snapshot {
	digest := vector.Digest{name}
	return &pb.Snapshot{Step: step, Digest: digest[:], SizeBytes: vector.ValueBytes, Twice: twice}
}

func TestWhatAnArchiveKeeps(t *testing.T) {
	for name, c := range map[string][2]string{
		"the last that two keys held": {kept(&pb.Advice{}, named('a', 1, true), named('b', 2, true), named('c', 3, false), named('d', 4, false)), "[b d] [] 4"},
		"two keys' bytes over one's":  {kept(&pb.Advice{}, named('a', 4, false), named('b', 4, true)), "[b] [a] 4"},
		"what was given up":           {kept(&pb.Advice{Rollbacks: []*pb.Rollback{{ToStep: 2, AtStep: 6}}}, named('a', 1, false), named('b', 4, false)), "[a] [b] 1"},
		"one side of a tie":           {kept(&pb.Advice{Dispute: &pb.Dispute{AfterStep: 2, BeforeStep: 6}}, named('a', 1, false), named('b', 4, false)), "[a b] [] 1"},
	} {
		if c[0] != c[1] {
			t.Errorf("of %s, it keeps, sets aside and claims %s, want %s", name, c[0], c[1])
		}
	}
}

func (*shelf) SetAside(*Item) {}

// A state that fails a read is let go until it has been read again. What is of use only beside it must still be there then.
func TestAStateThatCannotBeReadTakesNothingWithIt(t *testing.T) {
	for name, c := range map[string]struct {
		stages   int
		backedUp *pb.Span
		kind     Kind
		step     uint64
	}{
		"the rest of the only whole model": {stages: 2, kind: Snapshot, step: 2},
		"the way to the last backup":       {stages: 1, backedUp: &pb.Span{FromStep: 3, ToStep: 3}, kind: Result, step: 3},
	} {
		a := New(member.New(1, 1, shelfStorage{}), 1, &shelf{})
		add := func(kind Kind, stage int, step uint64) *Item {
			s, fingerprint := named(byte(step), step, false), vector.NewFingerprint(vector.Layout{Values: 1, ChunkValues: 1})
			s.Stage = uint32(stage)
			item := a.Hold(kind, s, noFile{}, fingerprint, nil)
			a.Add(item)
			return item
		}
		unread, needed := add(Snapshot, c.stages-1, 2), add(c.kind, 0, c.step)
		add(Snapshot, 0, 90)
		var advice []*pb.ArchiveAdvice
		for range c.stages {
			advice = append(advice, &pb.ArchiveAdvice{Advice: &pb.Advice{Goal: &pb.Position{Step: 100}, Spare: []*pb.Snapshot{unread.Snapshot, needed.Snapshot}}, BackedUp: c.backedUp})
		}
		a.Heed(time.Unix(1e9, 0), advice)
		a.Condemn(unread)
		if a.Heed(time.Unix(1e9, 0), advice); !slices.Contains(a.Items(), needed) {
			t.Errorf("it has removed %s", name)
		}
		for stage := range c.stages {
			add(Snapshot, stage, 96)
			advice[stage].BackedUp, advice[stage].Advice.Spare = nil, append(advice[stage].Advice.Spare, named(90, 90, false))
		}
		if a.Heed(time.Unix(1e9, 0), advice); slices.Contains(a.Items(), needed) {
			t.Errorf("it keeps %s for good", name)
		}
	}
}

func (*shelf) Vouch(member.File, *pb.Snapshot) {}

func TestWhatAnArchiveDoesWithOneKeysStates(t *testing.T) {
	const honest, liar = 1, 2
	from := func(key uint64, name byte, step uint64) *pb.Snapshot {
		s := named(name, step, false)
		s.GivenBy, s.Agreed = key, true
		return s
	}
	if got := kept(&pb.Advice{}, from(honest, 'a', 1), from(honest, 'b', 2), from(liar, 'c', 3), from(liar, 'd', 4)); got != "[b d] [] 4" {
		t.Errorf("after one key's states, it keeps, sets aside and claims %s", got)
	}

	host, now := &shelf{}, time.Unix(1e9, 0)
	a := New(member.New(1, 1, shelfStorage{}), 1, host)
	add := func(s *pb.Snapshot) { a.Add(a.Hold(Snapshot, s, noFile{}, vector.NewFingerprint(a.layout(s)), nil)) }
	advice := []*pb.ArchiveAdvice{{Advice: &pb.Advice{Goal: &pb.Position{Step: 5}}, Common: &pb.Source{Snapshot: from(honest, 'e', 5)}, Revoked: []uint64{liar}}}
	add(from(liar, 'd', 4))
	if a.Heed(now, advice); len(a.Items()) != 1 || a.chooseSnapshot(now, 0) == nil {
		t.Error("it has dropped a revoked key's state though it has no other, or is content with it")
	}
	add(from(honest, 'f', 4))
	if a.Heed(now, advice); len(a.Items()) != 1 || !slices.Equal(host.aside, []string{"d"}) {
		t.Errorf("with another key's state of that step, it sets %v aside", host.aside)
	}
}

// The third key may have loaded the second's forgery, and gone on from it.
func TestASuccessorsWordDisplacesNoStateOfAnotherKeyThanTheLastAgreed(t *testing.T) {
	honest, forged, successor := named('a', 1, false), named('b', 2, false), named('c', 3, false)
	honest.GivenBy, forged.GivenBy, successor.GivenBy = 1, 2, 3
	honest.Agreed, forged.Agreed = true, true
	if got := kept(&pb.Advice{}, honest, forged, successor); got != "[a b c] [] 3" {
		t.Errorf("it keeps, sets aside and claims %s", got)
	}
}

// The census wants the last step that all stages have, however old that is.
func TestStagesThatHaveDriftedApartKeepTheirCommonStateButNotTheResultsSince(t *testing.T) {
	for name, c := range map[string]struct {
		pipelined, keepsResults bool
		later                   []uint64
	}{
		"far apart":           {later: []uint64{184, 200}},
		"a pipeline":          {pipelined: true, keepsResults: true, later: []uint64{184, 200}},
		"near enough to redo": {keepsResults: true, later: []uint64{64, 80}},
		"one later state":     {keepsResults: true, later: []uint64{200}},
	} {
		a := New(member.New(1, 1, shelfStorage{}), 1, &shelf{})
		add := func(kind Kind, stage uint32, step uint64) *Item {
			s := named(byte(step), step, false)
			s.Stage = stage
			item := a.Hold(kind, s, noFile{}, vector.NewFingerprint(a.layout(s)), nil)
			a.Add(item)
			return item
		}
		common, result := []*Item{add(Snapshot, 0, 1), add(Snapshot, 1, 1)}, add(Result, 0, 2)
		for _, step := range c.later {
			add(Snapshot, 0, step)
		}
		var advice []*pb.ArchiveAdvice
		for _, item := range common {
			advice = append(advice, &pb.ArchiveAdvice{Advice: &pb.Advice{Goal: &pb.Position{Step: 200}}, Common: &pb.Source{Snapshot: item.Snapshot}, Pipelined: c.pipelined})
		}
		if a.Heed(time.Unix(1e9, 0), advice); !slices.Contains(a.Items(), common[0]) || slices.Contains(a.Items(), result) != c.keepsResults {
			t.Errorf("with %s, it keeps %v", name, a.Items())
		}
	}
}

func TestTheWayToABackupBeginsWithAStateThatStillCounts(t *testing.T) {
	disowned := named('b', 42, false)
	disowned.Disowned = true
	for name, c := range map[string]struct {
		last    *pb.Snapshot
		dispute *pb.Dispute
		want    uint64
	}{
		"counts":                  {named('b', 42, false), nil, 42},
		"a tie has taken back":    {named('b', 42, false), &pb.Dispute{AfterStep: 21, BeforeStep: 44}, 21},
		"is a revoked key's":      {disowned, nil, 21},
		"is as bad as all before": {named('b', 42, false), &pb.Dispute{BeforeStep: 44}, 42},
	} {
		s := &stage{advice: &pb.ArchiveAdvice{Advice: &pb.Advice{Dispute: c.dispute}}, items: []*Item{{Snapshot: named('a', 21, false)}, {Snapshot: c.last}}}
		if way := s.wayTo(&pb.Span{FromStep: 44, ToStep: 44}); way.FromStep != c.want {
			t.Errorf("if the last state %s, the way is %v", name, way)
		}
	}
}

// The census may not know of the archive's states, or prefer another key's bytes.
func TestTheResultsThatCheckALoneReplicaStayThoughTheAgreedStateIsSpare(t *testing.T) {
	for lone, keeps := range map[uint64]bool{44: true, 200: false} {
		a := New(member.New(1, 1, shelfStorage{}), 1, &shelf{})
		add := func(kind Kind, s *pb.Snapshot) *Item {
			item := a.Hold(kind, s, noFile{}, vector.NewFingerprint(a.layout(s)), nil)
			a.Add(item)
			return item
		}
		agreed := named('a', 10, false)
		agreed.Agreed = true
		add(Snapshot, agreed)
		add(Snapshot, named('b', lone, false))
		result := add(Result, named('r', 11, false))
		a.Heed(time.Unix(1e9, 0), []*pb.ArchiveAdvice{{Advice: &pb.Advice{Goal: &pb.Position{Step: lone}, Spare: []*pb.Snapshot{agreed}}}})
		if slices.Contains(a.Items(), result) != keeps {
			t.Errorf("after %d lone steps, that it keeps the first one's result is %v", lone-agreed.Step, !keeps)
		}
	}
}

func TestOnlyItsOwnTieGivesBackAStateThatWasTakenBack(t *testing.T) {
	for name, c := range map[string]struct {
		later *pb.Dispute
		want  uint64
	}{
		"a restore has lost the tie":    {nil, 1},
		"later ties have pushed it out": {&pb.Dispute{AfterStep: 90, BeforeStep: 92}, 1},
		"it has spared the state":       {&pb.Dispute{AfterStep: 4, BeforeStep: 6}, 4},
		"it had, before the next":       {&pb.Dispute{AfterStep: 90, BeforeStep: 92, Earlier: []*pb.Span{{FromStep: 5, ToStep: 5}}}, 4},
	} {
		a := New(member.New(1, 1, shelfStorage{}), 1, &shelf{})
		states := []*pb.Snapshot{named('a', 1, false), named('b', 4, false)}
		for _, s := range states {
			a.Add(a.Hold(Snapshot, s, noFile{}, vector.NewFingerprint(a.layout(s)), nil))
		}
		for _, dispute := range []*pb.Dispute{{AfterStep: 2, BeforeStep: 6}, c.later} {
			advice := &pb.Advice{Goal: &pb.Position{Step: 100}, Spare: states, Dispute: dispute}
			a.Heed(time.Unix(1e9, 0), []*pb.ArchiveAdvice{{Advice: advice, BackedUp: &pb.Span{FromStep: 5, ToStep: 5}}})
		}
		if got := a.stages[0].newest().GetStep(); got != c.want {
			t.Errorf("when %s, it counts on the state of step %d, want %d", name, got, c.want)
		}
	}
}

func TestTheResultsFromTheFirstWeightsStayWhileAReplicaHasAlwaysBeenAlone(t *testing.T) {
	for lone, keeps := range map[uint64]bool{44: true, 200: false} {
		for _, isNamed := range []bool{false, true} {
			a := New(member.New(1, 1, shelfStorage{}), 1, &shelf{})
			add := func(kind Kind, s *pb.Snapshot) *Item {
				item := a.Hold(kind, s, noFile{}, vector.NewFingerprint(a.layout(s)), nil)
				a.Add(item)
				return item
			}
			first := named('a', 0, false)
			way := []*Item{add(Result, named('r', 1, false))}
			if isNamed {
				way = append(way, add(Snapshot, first))
			}
			add(Snapshot, named('b', lone, false))
			a.Heed(time.Unix(1e9, 0), []*pb.ArchiveAdvice{{Advice: &pb.Advice{Goal: &pb.Position{Step: lone}, Sketched: true, Spare: []*pb.Snapshot{first}}}})
			for _, item := range way {
				if slices.Contains(a.Items(), item) != keeps {
					t.Errorf("after %d lone steps, that it keeps its file of step %d is %v", lone, item.Step, !keeps)
				}
			}
		}
	}
}

func TestALoneReplicasStateWaitsForTheResultsThatCheckIt(t *testing.T) {
	now := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		change func(*stage, *pb.Snapshot)
		waits  bool
	}{
		"results are missing":    {func(*stage, *pb.Snapshot) {}, true},
		"only the last one is":   {func(s *stage, _ *pb.Snapshot) { s.reached = 28 }, true},
		"its giver parts":        {func(s *stage, _ *pb.Snapshot) { s.advice.Parting, s.unawaitedAt = &pb.Source{}, now }, true},
		"that has waited":        {func(s *stage, _ *pb.Snapshot) { s.advice.Parting = &pb.Source{} }, false},
		"they have come":         {func(s *stage, _ *pb.Snapshot) { s.reached = 29 }, false},
		"nobody gives them":      {func(s *stage, _ *pb.Snapshot) { s.stuck = true }, false},
		"they have no room":      {func(s *stage, _ *pb.Snapshot) { s.cramped = true }, false},
		"a second replica spoke": {func(_ *stage, lone *pb.Snapshot) { lone.Agreed = true }, false},
		"they are too many":      {func(_ *stage, lone *pb.Snapshot) { lone.Step = 200 }, false},
	} {
		a, agreed := New(member.New(1, 1, shelfStorage{}), 1, &shelf{}), named('a', 10, false)
		agreed.Agreed = true
		a.Add(a.Hold(Snapshot, agreed, noFile{}, vector.NewFingerprint(a.layout(agreed)), nil))
		a.Heed(now.Add(-time.Minute), []*pb.ArchiveAdvice{{Advice: &pb.Advice{Goal: &pb.Position{Step: 200}, Sketched: true}}})
		fingerprint, whole := vector.NewFingerprint(a.layout(agreed)), vector.Set{}
		fingerprint.Add(0, make([]byte, vector.ValueBytes))
		whole.Add(0)
		s, digest := a.stages[0], fingerprint.Digest()
		lone := &pb.Snapshot{Step: 29, Digest: digest[:], SizeBytes: vector.ValueBytes}
		c.change(s, lone)
		s.fetching[Snapshot] = a.Hold(Snapshot, lone, noFile{}, fingerprint, whole)
		if work, err := a.Next(now, 0); err != nil || (len(work.Seal) == 0) != c.waits {
			t.Errorf("when %s, its work is %+v (%v)", name, work, err)
		}
	}
}

func TestTheWayToABackupOnOneReplicasWordBeginsWithAnAgreedState(t *testing.T) {
	for _, c := range []struct{ agreedAt, backup, want uint64 }{{10, 45, 10}, {44, 45, 44}, {90, 45, 0}, {10, 200, 43}} {
		agreed := named('a', c.agreedAt, false)
		agreed.Agreed = true
		s := &stage{advice: &pb.ArchiveAdvice{Advice: &pb.Advice{Sketched: true}}, items: []*Item{{Snapshot: agreed}, {Snapshot: named('b', 43, false)}}}
		if way := s.wayTo(&pb.Span{FromStep: c.backup, ToStep: c.backup}); way.FromStep != c.want {
			t.Errorf("in the case %+v, the way is %v", c, way)
		}
	}
}

func TestAForgerysStepIsFetchedAgain(t *testing.T) {
	a, now := New(member.New(1, 1, shelfStorage{}), 1, &shelf{}), time.Unix(1e9, 0)
	heed := func(offered ...*pb.Snapshot) {
		advice := &pb.Advice{Goal: &pb.Position{Step: 16}}
		for _, s := range offered {
			advice.Sources = append(advice.Sources, &pb.Source{Snapshot: s})
		}
		a.Heed(now, []*pb.ArchiveAdvice{{Advice: advice}})
	}
	fingerprint, whole := vector.NewFingerprint(vector.Layout{Values: 1, ChunkValues: 1}), vector.Set{}
	fingerprint.Add(0, make([]byte, vector.ValueBytes))
	whole.Add(0)
	digest := fingerprint.Digest()
	forged := a.Hold(Snapshot, &pb.Snapshot{Step: 10, Digest: digest[:], SizeBytes: vector.ValueBytes}, noFile{}, fingerprint, whole)
	a.Add(forged)
	heed()
	a.Expel(forged)
	honest, later := named('h', 10, false), named('l', 16, false)
	if heed(later); a.chooseSnapshot(now, 0) != nil || a.Report().Stages[0].Fetching != forged.Snapshot {
		t.Error("it does not ask for the forgery's step")
	}
	if heed(later, honest); a.chooseSnapshot(now, 0).GetSnapshot() != honest {
		t.Error("it does not take the honest state of that step")
	}
	a.Add(forged)
	a.Expel(forged)
	heed(later)
	if a.chooseSnapshot(now, 0); a.chooseSnapshot(now.Add(2*replacingTakes), 0).GetSnapshot() != later {
		t.Error("it waits for good for a step that nobody offers")
	}
}

func TestTheComparisonOfABackupsStateOutlastsALaterState(t *testing.T) {
	for _, backup := range []*pb.Span{nil, {FromStep: 10, ToStep: 10}} {
		a := New(member.New(1, 1, shelfStorage{}), 1, &shelf{})
		for _, s := range []*pb.Snapshot{named('a', 9, false), named('b', 25, false)} {
			a.Add(a.Hold(Snapshot, s, noFile{}, vector.NewFingerprint(a.layout(s)), nil))
		}
		a.Heed(time.Unix(1e9, 0), []*pb.ArchiveAdvice{{Advice: &pb.Advice{Goal: &pb.Position{Step: 25}}, BackedUp: backup}})
		if a.CountsOn(a.Items()[0]) != (backup != nil) {
			t.Errorf("with the backup %v, that it goes on is %v", backup, backup == nil)
		}
	}
}

func TestAnArchiveThatStartsBesideALoneFirstReplicaTakesTheResultsThatCheckIt(t *testing.T) {
	now, a := time.Unix(1e9, 0), New(member.New(1, 1, shelfStorage{}), 1, &shelf{})
	fingerprint, whole := vector.NewFingerprint(a.layout(named('a', 29, false))), vector.Set{}
	fingerprint.Add(0, make([]byte, vector.ValueBytes))
	whole.Add(0)
	digest := fingerprint.Digest()
	lone := &pb.Snapshot{Step: 29, Digest: digest[:], SizeBytes: vector.ValueBytes}
	advice := &pb.Advice{Goal: &pb.Position{Step: 30}, Sketched: true, Sources: []*pb.Source{{Snapshot: lone}}}
	a.Heed(now, []*pb.ArchiveAdvice{{Advice: advice, MakesFirst: true}})
	a.stages[0].fetching[Snapshot] = a.Hold(Snapshot, lone, noFile{}, fingerprint, whole)
	work := testkit.Must(a.Next(now, 0))
	for _, item := range work.Seal {
		a.Add(item)
	}
	if work = testkit.Must(a.Next(now, 0)); work.Read != 1 {
		t.Errorf("it begins with one replica's word, and goes on to the result of step %d", work.Read)
	}
	a.Miss(0)
	if work = testkit.Must(a.Next(now, 0)); len(work.Seal)+len(a.Items()) != 1 {
		t.Error("it does not take the state, though the way to it is gone")
	}
}

// The archive has a state of step 10, a later one, and all results between. A backup is made at the later one's step.
func TestWhichWaysABackupCanCountOn(t *testing.T) {
	for name, c := range map[string]struct {
		step   uint64
		change func(older, later *pb.Snapshot)
		from   uint64 // or 0, if it can count on none
	}{
		"two keys' bytes":           {200, func(_, later *pb.Snapshot) { later.Agreed, later.Twice = true, true }, 200},
		"bytes like another key's":  {200, func(_, later *pb.Snapshot) { later.Agreed, later.Alike = true, true }, 200},
		"one key's bytes":           {40, func(_, later *pb.Snapshot) { later.Agreed = true }, 0},
		"a word that can be redone": {40, func(_, _ *pb.Snapshot) {}, 10},
		"the same, if it is large":  {40, func(_, later *pb.Snapshot) { later.SizeBytes = checkpoint.LargeBytes }, 10},
		"a word of too many steps":  {200, func(_, _ *pb.Snapshot) {}, 0},
		"a word on one key's bytes": {40, func(older, _ *pb.Snapshot) { older.Twice = false }, 0},
	} {
		older, later := named('a', 10, true), named('b', c.step, false)
		older.Agreed = true
		c.change(older, later)
		s := &stage{advice: &pb.ArchiveAdvice{Advice: &pb.Advice{Sketched: true}}, items: []*Item{{Snapshot: older}, {Snapshot: later}}}
		for step := older.Step + 1; step <= c.step; step++ {
			s.items = append(s.items, &Item{Kind: Result, Snapshot: named('r', step, false)})
		}
		var from uint64
		for _, span := range s.firmSpans(0) {
			if span.FromStep <= c.step && c.step <= span.ToStep {
				from = max(from, span.FromStep)
			}
		}
		if kept := s.wayTo(&pb.Span{FromStep: c.step, ToStep: c.step}); from != c.from || (from > 0 && kept.FromStep != from) {
			t.Errorf("with %s, the firm way begins with step %d, and %v is kept", name, from, kept)
		}
	}
}

// Its newest state is a lone replica's, of step 113.
func TestAFullArchiveFreesWhatOnlyANewerStateWouldHaveFreed(t *testing.T) {
	span := func(step uint64) *pb.Span { return &pb.Span{FromStep: step, ToStep: step} }
	for name, c := range map[string]struct {
		full, keeps bool
		goal        uint64
		advice      *pb.ArchiveAdvice
	}{
		"there is room":                 {false, true, 400, &pb.ArchiveAdvice{}},
		"the way back is still of use":  {true, true, 120, &pb.ArchiveAdvice{}},
		"it is not":                     {true, false, 400, &pb.ArchiveAdvice{}},
		"the last backup needs it":      {true, true, 400, &pb.ArchiveAdvice{BackedUp: span(50)}},
		"one that is being made does":   {true, true, 400, &pb.ArchiveAdvice{BackingUp: []*pb.Span{span(50)}}},
		"only one that has failed does": {true, false, 400, &pb.ArchiveAdvice{BackingUp: []*pb.Span{span(50), span(400)}}},
	} {
		a := New(member.New(1, 1, shelfStorage{}), 1, &shelf{})
		lone, first := named('a', 113, false), named('r', 1, false)
		result := a.Hold(Result, first, noFile{}, vector.NewFingerprint(a.layout(first)), nil)
		a.Add(result)
		a.Add(a.Hold(Snapshot, lone, noFile{}, vector.NewFingerprint(a.layout(lone)), nil))
		c.advice.Advice = &pb.Advice{Goal: &pb.Position{Step: c.goal}, Sketched: true}
		a.NoteFull(c.full)
		if a.Heed(time.Unix(1e9, 0), []*pb.ArchiveAdvice{c.advice}); slices.Contains(a.Items(), result) != c.keeps {
			t.Errorf("when %s, that it keeps the first result is %v", name, !c.keeps)
		}
	}
}

func TestTheWayToABackupStaysThoughItsStateIsTooOldToTrace(t *testing.T) {
	backup := &pb.Span{FromStep: 1027, ToStep: 1027}
	s := &stage{advice: &pb.ArchiveAdvice{Advice: &pb.Advice{}}, items: []*Item{{Snapshot: named('a', 5000, false)}}}
	if way := s.wayTo(backup); way.FromStep > 1020 {
		t.Errorf("with no state before it, the way is %v", way)
	}
	s.advice.Advice.Sketched, s.mislaid, s.items = true, map[uint64]bool{1001: true}, append(s.items, &Item{Snapshot: named('b', 1025, false)})
	if way := s.wayTo(backup); way.FromStep != 1001 {
		t.Errorf("with only one replica's word before it, the way is %v", way)
	}
}

// It has the states of steps 10 and 20, and a backup is of step 12.
func TestAnArchiveSaysWhatDamageHasCostIt(t *testing.T) {
	for damaged, want := range map[uint64]string{11: "0 true", 13: "0 false", 21: "21 false"} {
		s := &stage{advice: &pb.ArchiveAdvice{Advice: &pb.Advice{}, BackedUp: &pb.Span{FromStep: 12, ToStep: 12}}}
		s.items = []*Item{{Snapshot: named('a', 10, false)}, {Snapshot: named('b', 20, false)}}
		for step := uint64(11); step < 24; step++ {
			if step != damaged {
				s.items = append(s.items, &Item{Kind: Result, Snapshot: named('r', step, false)})
			}
		}
		trouble := &pb.DiskTrouble{DamagedFiles: 1}
		if (&Archive{stages: []*stage{s}}).Assess(trouble, []*pb.Snapshot{named('r', damaged, false)}); fmt.Sprint(trouble.LacksResult, trouble.LacksBackup) != want {
			t.Errorf("without the result of step %d, it reports %v", damaged, trouble)
		}
	}
}

// The archive has just been started on these files, so it cannot know how it came by them.
func TestAFullArchiveFreesAWayBackThatIsHalfOrTooLong(t *testing.T) {
	for name, c := range map[string]struct {
		full, frees bool
		goal        uint64
		second      *pb.Receipt // what the ledger says of the step whose result it lacks
	}{
		"it has room":                   {false, false, 4, &pb.Receipt{Step: 2}},
		"the way has a gap":             {true, true, 4, &pb.Receipt{Step: 2}},
		"that may be an aborted step":   {true, false, 4, nil},
		"it is one":                     {true, false, 4, &pb.Receipt{Step: 2, Aborted: "nobody came"}},
		"the whole way keeps steps out": {true, true, 24, &pb.Receipt{Step: 2, Aborted: "nobody came"}},
		"the whole way has grown stale": {true, true, 400, &pb.Receipt{Step: 2, Aborted: "nobody came"}},
	} {
		a, now := New(member.New(1, 1, shelfStorage{}), 1, &shelf{}), time.Unix(1e9, 0)
		add := func(kind Kind, step uint64) *Item {
			s := named(byte(step), step, false)
			item := a.Hold(kind, s, noFile{}, vector.NewFingerprint(a.layout(s)), nil)
			a.Add(item)
			return item
		}
		way, stays := []*Item{add(Result, 1), add(Result, 3)}, []*Item{add(Snapshot, 0), add(Snapshot, 3), add(Result, 4)}
		if c.second != nil {
			a.Learn(c.second)
		}
		a.NoteFull(c.full)
		a.Heed(now, []*pb.ArchiveAdvice{{MakesFirst: true, Advice: &pb.Advice{Goal: &pb.Position{Step: c.goal}, Sketched: true}}})
		for _, item := range slices.Concat(way, stays) {
			if keeps := slices.Contains(a.Items(), item); keeps == (c.frees && slices.Contains(way, item)) {
				t.Errorf("when %s, that it keeps the file of kind %d and step %d is %v", name, item.Kind, item.Step, keeps)
			}
		}
		if work := (Work{}); c.frees && (a.mend(now, a.stages[0], &work) != nil || !work.Freed || a.stages[0].isMending()) {
			t.Errorf("when %s, it does not leave the room to the newer steps", name)
		}
	}
}
