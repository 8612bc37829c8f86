package claims_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/coordinator/claims"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func key(id uint64) claims.Key { return claims.Key{ID: id, Name: fmt.Sprint("peer", id)} }

func among(ids ...uint64) claims.Revoked {
	return func(id uint64) bool { return slices.Contains(ids, id) }
}

// Key 1 comes first, and key 9 brings something else.
var cases = []struct {
	backers, revoked []uint64
	givesWay         bool
}{
	{[]uint64{1}, nil, false},
	{[]uint64{1}, []uint64{1}, true},
	{[]uint64{1, 1, 1, 1}, []uint64{1}, true},
	{[]uint64{1, 2}, []uint64{1}, false},
	{[]uint64{1, 2}, []uint64{1, 2}, true},
	{[]uint64{1, 2, 3, 4}, []uint64{1, 2, 3}, false}, // the fourth was not recorded
}

func TestARecipeGivesWayOnlyIfNobodyLeftReliesOnIt(t *testing.T) {
	run := &pb.Settings{Stages: 1}
	of := func(length uint64) *pb.Recipe {
		return &pb.Recipe{Replacements: 77, Stages: []*pb.Recipe_Stage{{Tensors: []*pb.Tensor{{Shape: []uint64{length}}}, Backers: []uint64{5, 6, 7}}}}
	}
	for _, c := range cases {
		var kept *pb.Recipe
		for _, id := range c.backers {
			kept = testkit.Must(claims.Recipe(run, kept, of(1), key(id), among()))
		}
		got, err := claims.Recipe(run, kept, of(2), key(9), among(c.revoked...))
		if (err == nil) != c.givesWay || (got == kept) == c.givesWay || (got.Replacements == 1) != c.givesWay {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
		if err != nil && strings.Contains(err.Error(), "revoking 0000000000000001") != (len(c.backers) < 3) {
			t.Errorf("%+v: it advises %v", c, err)
		}
	}
}

func TestFirstWeightsGiveWayOnlyIfNobodyLeftReliesOnThem(t *testing.T) {
	first, other := &pb.Snapshot{Digest: []byte{1}}, &pb.Snapshot{Digest: []byte{2}}
	for _, c := range cases {
		stage := claims.Stage{Revoked: among(), IsLost: func(*pb.Snapshot) bool { return true }}
		kept := stage.Heed(nil, &pb.FirstWeightsRequest{Offer: first}, key(1))
		for _, id := range c.backers {
			kept = stage.Heed(kept, &pb.FirstWeightsRequest{Fix: first}, key(id))
			if told, _ := stage.Tell(kept, key(id)); !told.Fixed {
				t.Errorf("%+v: key %d cannot compute", c, id)
			}
		}
		// A peer that is told that they are fixed keeps them for ever.
		if told, inUse := stage.Tell(kept, key(8)); told.Fixed == inUse || told.Fixed != slices.Contains(c.backers, 3) {
			t.Errorf("%+v: an onlooker is told %v", c, told)
		}
		stage.Revoked = among(c.revoked...)
		for _, stage.Begun = range []bool{false, true} {
			got := stage.Heed(kept, &pb.FirstWeightsRequest{Lost: first, Offer: other}, key(9))
			if (got != kept) != (c.givesWay && !stage.Begun) {
				t.Errorf("%+v, begun %v: got %v", c, stage.Begun, got)
			}
		}
	}
}

func TestClaimsThatAnOlderReleaseStoredStand(t *testing.T) {
	everybody := func(uint64) bool { return true }
	kept := &pb.FirstWeights{Snapshot: &pb.Snapshot{}, Fixed: true}
	if told, _ := (claims.Stage{Revoked: everybody}).Tell(kept, key(1)); !told.GetFixed() {
		t.Error("fixed weights gave way")
	}
	if recipe := (&pb.Recipe{Stages: []*pb.Recipe_Stage{{}}}); claims.IsAbandoned(recipe, recipe, everybody) {
		t.Error("a recipe gave way")
	}
}

func TestAnArchivesFirstWeightsReplaceOnlyAVolunteersThatAreNotFixed(t *testing.T) {
	stage := claims.Stage{Revoked: among(), IsLost: func(*pb.Snapshot) bool { return false }}
	theirs, own := &pb.Snapshot{Digest: []byte{1}}, &pb.Snapshot{Digest: []byte{2}}
	for _, c := range []struct {
		kept     *pb.FirstWeights
		givesWay bool
	}{
		{nil, true},
		{&pb.FirstWeights{Snapshot: theirs, Author: "ada"}, true},
		{&pb.FirstWeights{Snapshot: theirs, Author: "ada", Fixed: true}, false},
		{&pb.FirstWeights{Snapshot: theirs, Author: identity.ArchiveName}, false},
	} {
		if got := stage.Heed(c.kept, &pb.FirstWeightsRequest{Offer: own}, claims.Key{ID: 9, Name: identity.ArchiveName}); (got.Snapshot == own) != c.givesWay {
			t.Errorf("%v becomes %v", c.kept, got)
		}
	}
}

// giveWayAfter reports whether first weights that some keys have fixed are replaced once key 1 has resigned.
func giveWayAfter(stage claims.Stage, commitsMeanwhile bool, backers ...uint64) bool {
	first, other := &pb.Snapshot{Digest: []byte{1}}, &pb.Snapshot{Digest: []byte{2}}
	stage.Revoked, stage.IsLost = among(), func(*pb.Snapshot) bool { return true }
	kept := stage.Heed(nil, &pb.FirstWeightsRequest{Offer: first}, key(1))
	for _, id := range backers {
		kept = stage.Heed(kept, &pb.FirstWeightsRequest{Fix: first}, key(id))
	}
	kept, stage.Begun = stage.Heed(kept, &pb.FirstWeightsRequest{Resigns: true}, key(1)), stage.Begun || commitsMeanwhile
	return stage.Heed(kept, &pb.FirstWeightsRequest{Offer: other, Lost: first}, key(9)).Snapshot == other
}

func TestAGoodbyeFreesOnlyFirstWeightsOnWhichNothingElseRests(t *testing.T) {
	if !giveWayAfter(claims.Stage{}, false, 1) {
		t.Error("they stay, though their only backer has resigned")
	}
	for what, gaveWay := range map[string]bool{
		"another backs them too":  giveWayAfter(claims.Stage{}, false, 1, 2),
		"only another backs them": giveWayAfter(claims.Stage{}, false, 2),
		"a step had committed":    giveWayAfter(claims.Stage{Begun: true}, false, 1),
		"a step was being stored": giveWayAfter(claims.Stage{}, true, 1),
	} {
		if gaveWay {
			t.Errorf("they give way, though %s", what)
		}
	}
}

func TestAPipelineBeginsThoughTheMakerOfItsFirstWeightsIsGone(t *testing.T) {
	testkit.KnownBug(t, "no-archive-keeps-the-first-weights", "they stay")
	if !giveWayAfter(claims.Stage{Pipelined: true}, false, 1) {
		t.Error("they stay")
	}
}
