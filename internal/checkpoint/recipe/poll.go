package recipe

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// Nothing proves that a member runs an edition's published code. If the first one's settings bound the rest, it could have them all
// refused, and train alone. So a stage's trainers wait until most of its members agree (journal 232).

// After this long, those that have spoken decide: the others may have left for good.
const pollLasts = 30 * time.Minute

// A Poll is one trainer's turn to speak on a stage's settings.
type Poll struct {
	Now      time.Time
	ID       uint64
	Person   uint64
	Name     string
	RunsCode bool
	// IsFresh says that the trainer has been of no other edition.
	IsFresh bool
	// Members are those of the stage's last commit before the edition.
	Members []uint64
	// Persons has, by key, whose voice each of those shares.
	Persons map[uint64]uint64
	// Plan is the newest. Only members that still have their seats vote, or all its seats if none has.
	Plan      *pb.Plan
	IsRevoked func(id uint64) bool
	// IsNew says that the stage has never committed. It has no model to lose, so the first word stands, as for its tensors.
	IsNew bool
}

// Vote puts a key's word in place of its last, and fixes those settings if they have won.
// It returns kept itself if nothing changes.
func (p Poll) Vote(kept *pb.Recipe, stage *pb.Recipe_Stage) *pb.Recipe {
	if Of(kept, stage.Stage) != nil {
		return kept
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", stage.Settings)) // implied ones too, as they bind the others once they are stored
	own := &pb.Recipe_Vote{Stage: stage.Stage, Id: p.ID, Person: p.Person, Digest: digest[:], RunsCode: p.RunsCode, UnixS: uint64(p.Now.Unix())}
	counted := withVote(kept, own)
	if !p.hasWon(own, counted.Votes) {
		return counted
	}
	fixed := withSettings(counted, stage, p.Name)
	fixed.Votes = slices.DeleteFunc(slices.Clone(fixed.Votes), func(v *pb.Recipe_Vote) bool { return v.Stage == stage.Stage })
	return fixed
}

func withVote(kept *pb.Recipe, own *pb.Recipe_Vote) *pb.Recipe {
	counted := pb.ShallowCopy(kept)
	counted.Votes = slices.Clone(kept.Votes)
	if i := slices.IndexFunc(kept.Votes, func(v *pb.Recipe_Vote) bool { return v.Stage == own.Stage && v.Id == own.Id }); i >= 0 {
		own.UnixS = kept.Votes[i].UnixS
		if proto.Equal(own, kept.Votes[i]) {
			return kept
		}
		counted.Votes = slices.Delete(counted.Votes, i, i+1)
	}
	counted.Votes = append(counted.Votes, own)
	return counted
}

// hasWon lets a volunteer's own script second the code's settings. Others that it may still have are no rival.
// If own scripts are to decide, at first all members must agree.
func (p Poll) hasWon(own *pb.Recipe_Vote, all []*pb.Recipe_Vote) bool {
	votes := slices.DeleteFunc(slices.Clone(all), func(v *pb.Recipe_Vote) bool { return v.Stage != own.Stage || p.IsRevoked(v.Id) })
	members := p.electorate(own.Stage)
	persons, backers := make([]uint64, len(votes)), map[string]int64{}
	for i, v := range votes {
		persons[i] = v.Person
	}
	for i, share := range voice.Shares(persons) {
		backers[string(votes[i].Digest)] += share
	}
	byMost, byAll := p.backing(own, votes, members)
	isOld := func(v *pb.Recipe_Vote) bool { return p.Now.Sub(time.Unix(int64(v.UnixS), 0)) >= pollLasts }
	isRival := func(v *pb.Recipe_Vote) bool {
		return v.RunsCode && !bytes.Equal(v.Digest, own.Digest) && backers[string(v.Digest)] >= backers[string(own.Digest)]
	}
	if !p.RunsCode {
		isBacked := byMost && (byAll || slices.ContainsFunc(votes, isOld))
		return isBacked && p.standsForCode(own, votes)
	}
	if p.IsNew || byMost {
		return true
	}
	return slices.ContainsFunc(votes, isOld) && !slices.ContainsFunc(votes, isRival)
}

// standsForCode reports whether an own script's settings may pass for the published code's. It must have been started for this edition,
// and no runner of the code may differ. Most of the last commit's members must agree, seated or not, as the absent ones may run the code.
func (p Poll) standsForCode(own *pb.Recipe_Vote, votes []*pb.Recipe_Vote) bool {
	if slices.ContainsFunc(votes, func(v *pb.Recipe_Vote) bool { return v.RunsCode && !bytes.Equal(v.Digest, own.Digest) }) {
		return false
	}
	byMost, _ := p.backing(own, votes, slices.DeleteFunc(slices.Clone(p.Members), p.IsRevoked))
	return p.IsFresh && (p.IsNew || byMost)
}

// backing says how many of some keys have voted for the same settings.
func (p Poll) backing(own *pb.Recipe_Vote, votes []*pb.Recipe_Vote, keys []uint64) (byMost, byAll bool) {
	var agreeing voice.Poll
	byAll = true
	for _, id := range keys {
		person, agrees := p.Persons[id], false
		if i := slices.IndexFunc(votes, func(v *pb.Recipe_Vote) bool { return v.Id == id }); i >= 0 {
			person, agrees = cmp.Or(votes[i].Person, person), bytes.Equal(votes[i].Digest, own.Digest)
		}
		agreeing.Add(person, agrees)
		byAll = byAll && agrees
	}
	return agreeing.Most(), byAll
}

func (p Poll) electorate(stage uint32) []uint64 {
	var seated []uint64
	for id, seatedIn := range p.Plan.StagesByPeer() {
		if uint32(seatedIn) == stage && !p.IsRevoked(id) {
			seated = append(seated, id)
		}
	}
	isOut := func(id uint64) bool { return p.IsRevoked(id) || (seated != nil && !slices.Contains(seated, id)) }
	if members := slices.DeleteFunc(slices.Clone(p.Members), isOut); len(members) > 0 {
		return members
	}
	return seated
}

// MembersBefore lists those of a stage's last commit before a step, and their persons. The receipt of a step that is no longer kept is nil.
func MembersBefore(step uint64, receiptOf func(step uint64) (*pb.Receipt, error)) (ids []uint64, persons map[uint64]uint64, _ error) {
	for step > 1 && ids == nil {
		receipt, err := receiptOf(step - 1)
		if receipt == nil {
			return nil, nil, err
		}
		for _, member := range receipt.Members { // an abort has none
			ids = append(ids, member.Id)
		}
		persons, step = receipt.Persons(), step-min(step, max(1, receipt.Aborts()))
	}
	return ids, persons, nil
}
