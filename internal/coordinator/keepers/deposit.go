package keepers

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Where a stage has fewer than three disks for a result, an archive must have it too before the commit. Any one will do.

// A deposit is the result that a stage last offered.
type deposit struct {
	*pb.Source
	told bool
}

// A Stage is one with too few disks.
type Stage struct {
	Index int
	Last  *pb.Receipt
	// HasStart says that an archive without a copy of the stage is given a state to begin one with.
	HasStart bool
}

// Have reports whether an archive has lately said that a commitment's result is on its disk.
func (a *Archives) Have(now time.Time, r *pb.Receipt) bool { return a.HaveApart(now, r, nil) }

// HaveApart is the same for the archives that are on none of some computers.
func (a *Archives) HaveApart(now time.Time, r *pb.Receipt, computers []uint64) bool {
	isResult := func(named *pb.Snapshot) bool {
		return named.GetStep() == r.Step && named.GetStage() == r.Stage && bytes.Equal(named.GetDigest(), r.Digest)
	}
	for id, report := range a.Heard(now, commit.SilentAfter) {
		if a.isApart(id, computers) && slices.ContainsFunc(report.Archive.Deposits, isResult) {
			return true
		}
	}
	return false
}

// Deposit offers a result that no archive has, and says why none has it. That is empty if none counts for the stage.
func (a *Archives) Deposit(now time.Time, s Stage, result *pb.Source) string {
	keepers := a.keepersOf(now, s)
	if len(keepers) == 0 {
		return ""
	}
	if d := &a.deposits[s.Index]; !proto.Equal(d.Source, result) {
		*d = deposit{Source: result}
	}
	why := "did not get it in time: give it a faster link, or set a longer deadline"
	if slices.Contains(a.heard[keepers[0]].GetArchive().GetFailingDeposits(), uint32(s.Index)) {
		why = "cannot fetch it: see that it can dial the peers, or they it"
	}
	return cmp.Or(a.Unready(now, s), describe(keepers[0], why))
}

// Unready says why no archive that counts for a stage could take its next result. It is empty if one could, or none counts.
func (a *Archives) Unready(now time.Time, s Stage) (why string) {
	for _, id := range a.keepersOf(now, s) {
		hindrance := a.heard[id].hindrance(now, s)
		if hindrance == "" {
			return ""
		}
		why = cmp.Or(why, describe(id, hindrance))
	}
	return why
}

// CountFor reports whether any archive is to take a stage's results, and is on none of some computers.
func (a *Archives) CountFor(now time.Time, s Stage, computers []uint64) bool {
	return slices.ContainsFunc(a.keepersOf(now, s), func(id uint64) bool { return a.isApart(id, computers) })
}

func (a *Archives) isApart(id uint64, computers []uint64) bool {
	return !slices.Contains(computers, computer.Of(id, a.heard[id].GetHost()))
}

func describe(id uint64, trouble string) string {
	return fmt.Sprintf("the archive %s. To go on without it for good, run `swarmweave revoke %s`", trouble, identity.FormatID(id))
}

// keepersOf lists the archives that count, unless they have no use for the stage's results: it has no state, or none that they can get.
func (a *Archives) keepersOf(now time.Time, s Stage) []uint64 {
	return slices.DeleteFunc(a.Counted(), func(id uint64) bool {
		hasCopy := s.Last.GetStateful() || s.Last.GetDeposited() // for all that is known
		if standing := a.Standing(id, s.Index); standing != nil && a.heard[id].answers(now, SilentAfter) {
			_, hasCopy = registrar.Reach(standing, uint32(s.Index))
		}
		return !hasCopy && !s.HasStart
	})
}

func (h heard) hindrance(now time.Time, s Stage) string {
	standing := StandingIn(h.Report, s.Index)
	reach, hasCopy := registrar.Reach(standing, uint32(s.Index))
	switch {
	case !h.answers(now, commit.RoundTrips):
		return "does not answer: start it again"
	case h.Archive.Trouble.GetWriteError() != "":
		return "cannot write: free some space on its disk"
	case standing == nil:
		return "is still reading its disk"
	case hasCopy && standing.Lacking: // nobody gives it some result, and only further steps bring the checkpoint that makes up for that
	case !hasCopy || reach+s.Last.Aborts()+1 < s.Last.GetStep(): // it learns of the last commit with the next deposit, at the latest
		return "is still catching up"
	}
	return ""
}

// Offer is the deposit of a stage's step, or nil.
func (a *Archives) Offer(stage int, step uint64) *pb.Source {
	if a.deposits[stage].GetSnapshot().GetStep() != step {
		return nil
	}
	return a.deposits[stage].Source
}

// TakeNews reports, once, whether a stage has a new offer for a step.
func (a *Archives) TakeNews(stage int, step uint64) bool {
	told := a.deposits[stage].told
	a.deposits[stage].told = true
	return !told && a.Offer(stage, step) != nil
}
