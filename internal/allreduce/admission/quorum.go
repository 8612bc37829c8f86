package admission

import (
	"fmt"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// A voter that hands in nothing for so many steps, aborted ones included, is one no longer.
const votingSteps = 8

// voters has the last step for which each handed in a weight. A peer gets its vote as a member with a weight, or by having a
// trainer before any commit. Newcomers have none while anybody has, or slow ones could stop a sound run.
func (s Stage) voters() map[uint64]uint64 {
	step, enrolled, voters := s.Last.GetStep()+1, map[uint64]uint64{}, map[uint64]uint64{}
	for _, voter := range s.Last.GetVoters() {
		enrolled[voter.Id] = voter.Step
	}
	for _, member := range s.Last.GetMembers() {
		if member.Weight > 0 {
			enrolled[member.Id] = s.Last.Step
		}
	}
	hopefuls := map[uint64]uint64{}
	for _, seat := range s.Seats {
		renewed, votes := enrolled[seat.ID]
		wasThere := (s.Last.GetScale() == nil && seat.HasTrainer) || seat.MissedFirstStep
		isFounder := wasThere && !s.wasSilent(seat)
		renewed = max(renewed, seat.LateIn)
		if seat.HasResigned {
			continue
		}
		if seat.Weight > 0 && seat.Drop.GetReason() != pb.Drop_REASON_BAD_INPUT && seat.Drop.GetReason() != pb.Drop_REASON_DIVERGED {
			renewed, hopefuls[seat.ID] = step, step
		}
		if (votes || isFounder) && step <= renewed+votingSteps {
			voters[seat.ID] = renewed
		}
	}
	if len(voters) == 0 {
		return hopefuls
	}
	return voters
}

func (s Stage) wasSilent(seat Seat) bool {
	return s.Last.DropOf(seat.ID).GetReason() == pb.Drop_REASON_SILENT
}

// electorate is the voters that do not abstain. One does if it has never had a weight, and says that it has none now.
func (s Stage) electorate() map[uint64]uint64 {
	voters := s.voters()
	for _, seat := range s.Seats {
		if seat.isMember() && seat.HandedIn && voters[seat.ID] == 0 {
			delete(voters, seat.ID)
		}
	}
	return voters
}

// Shortfall says why the members are under half of the voters, or is nil. Ask once they have all handed in.
// A step that falls short should take back whoever returns until its deadline, or until it IsHopeless, and abort then.
func (s Stage) Shortfall() error {
	voters := s.electorate()
	var members, slow int
	for _, seat := range s.Seats {
		switch _, votes := voters[seat.ID]; {
		case votes && seat.isMember():
			members++
		case votes && seat.Drop.Reason == pb.Drop_REASON_TOO_SLOW:
			slow++
		}
	}
	if s.HasBatch || s.isQuorum(voters, Seat.isMember) {
		return nil
	}
	advice := fmt.Sprintf("see why the others were dropped. The next step does not wait for peers that are gone, and none waits for one that has been idle for %d", votingSteps)
	if 2*slow > len(voters)-members {
		advice = "the others' links are too slow for it, and `swarmweave status` says what would do"
	}
	if 2*members >= len(voters) {
		advice = "each person's machines count as one, so " + advice
	}
	return fmt.Errorf("only %d of %d contributors made the deadline, and a step needs half: %s", members, len(voters), advice)
}

// IsMostlyRefused reports whether the step must fall short, whoever else returns.
func (s Stage) IsMostlyRefused() bool {
	return !s.isQuorum(s.electorate(), func(seat Seat) bool { return !seat.IsRefused })
}

// IsHopeless reports whether it must fall short unless peers return that the run has given up. A step that began now would not wait for those.
func (s Stage) IsHopeless() bool {
	return !s.isQuorum(s.electorate(), func(seat Seat) bool { return seat.isMember() || !seat.IsRefused && !seat.IsGivenUp })
}

// isQuorum takes the persons from the last receipt once a step has committed, as a coordinator's roll call has only that to go by.
func (s Stage) isQuorum(voters map[uint64]uint64, counts func(Seat) bool) bool {
	var poll voice.Poll
	persons := s.Last.Persons()
	for _, seat := range s.Seats {
		if _, votes := voters[seat.ID]; !votes {
			continue
		}
		if s.Last.GetScale() == nil {
			persons[seat.ID] = seat.Person
		}
		poll.Add(persons[seat.ID], counts(seat))
	}
	return poll.IsQuorum()
}

// sharers has, by key, the person of each voter that has others beside it.
func (s Stage) sharers(voters map[uint64]uint64) map[uint64]uint64 {
	keys, persons := map[uint64][]uint64{}, map[uint64]uint64{}
	for _, seat := range s.Seats {
		if _, votes := voters[seat.ID]; votes && seat.Person != 0 {
			keys[seat.Person] = append(keys[seat.Person], seat.ID)
		}
	}
	for person, ids := range keys {
		for _, id := range ids {
			if len(ids) > 1 {
				persons[id] = person
			}
		}
	}
	return persons
}

// NoteVoters completes a receipt. Silence is no evidence of death, so only an abort lets it lower the quorum. A commit strikes off
// one silent voter for each that it gains, or the deaths of eight steps would add up in a stage that has replaced them all.
// An abort gives its members a vote, as a commit does, or no number of newcomers could outweigh a late majority.
func (s Stage) NoteVoters(r *pb.Receipt) {
	voters := s.voters()
	before := len(voters)
	for _, seat := range s.Seats {
		if seat.isMember() && seat.Weight > 0 && !seat.HasResigned {
			voters[seat.ID] = r.Step
		}
	}
	gained, persons := len(voters)-before, s.sharers(voters)
	for _, member := range r.Members {
		member.Person = persons[member.Id]
		if member.Weight > 0 {
			delete(voters, member.Id) // it is listed already
		}
	}
	for _, seat := range s.Seats {
		switch step, votes := voters[seat.ID]; {
		case !votes:
		case seat.IsSilent && (r.Aborted != "" || gained > 0):
			gained--
		default:
			r.Voters = append(r.Voters, &pb.Receipt_Voter{Id: seat.ID, Step: step, Person: persons[seat.ID]})
		}
	}
}

// DescribeDrops gives the commonest reasons why no seat is a member, each in the words of the first that has it.
func (s Stage) DescribeDrops() string {
	const mostReasons = 3
	var first []*pb.Drop
	alike := map[pb.Drop_Reason]int{}
	for _, seat := range s.Seats {
		alike[seat.Drop.Reason]++
		if alike[seat.Drop.Reason] == 1 {
			first = append(first, seat.Drop)
		}
	}
	slices.SortStableFunc(first, func(a, b *pb.Drop) int { return alike[b.Reason] - alike[a.Reason] })
	var reasons []string
	for _, drop := range first[:min(len(first), mostReasons)] {
		who := drop.Name
		switch others := alike[drop.Reason] - 1; {
		case others == 1:
			who += " and one other"
		case others > 1:
			who += fmt.Sprintf(" and %d others", others)
		}
		reasons = append(reasons, who+": "+drop.Detail)
	}
	return strings.Join(reasons, ". ")
}
