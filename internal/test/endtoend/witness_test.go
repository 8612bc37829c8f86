package endtoend_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// rebootedWithoutTheArchive makes a production run that has two steps, and stops it all. No volunteer can testify to step 2.
// It returns the coordinators' own disks, and images that lack only that step. Their machines keep no memory.
func rebootedWithoutTheArchive(t *testing.T, coordinators int) (s *swarm, archive *volunteer, right, images []ledger.Config) {
	s = newRun(t, oneGroup, func(settings *pb.Settings) {
		settings.Coordinators, settings.Terms = uint32(coordinators), pb.Terms_TERMS_PRODUCTION
	})
	right = []ledger.Config{s.founder}
	for i := 1; i < coordinators; i++ {
		right = append(right, ledger.Config{Dir: fmt.Sprint(s.founder.Dir, i), Address: testkit.CoordinatorAddress(t), JoinToken: s.token.Encode(), Log: s.log})
	}
	stop := s.coordinateAll(right)
	testkit.Eventually(t, "all serving", func() bool { return s.countLines("msg=serving") >= coordinators })
	archive, all := s.addArchive(), s.add(2)
	commit := func(step uint64) {
		s.wantAverage(s.handInAll(step, all)...)
		testkit.Eventually(t, "the step on the archive's disk", func() bool {
			return slices.ContainsFunc(archive.filed().Steps, func(filed *pb.Testimony) bool { return filed.Mark.Step == step })
		})
		stop()
	}
	s.settle()
	commit(1)
	images = slices.Clone(right)
	for i := range images {
		images[i].Dir += "-old"
		testkit.Check(t, os.CopyFS(images[i].Dir, os.DirFS(right[i].Dir)))
		s.asImage(images[i])
	}
	stop = s.coordinateAll(right)
	commit(2)
	archive.stop()
	s.stopAll(all)
	for _, v := range all {
		v.loseTestimonies(t)
	}
	return s, archive, right, images
}

func TestOldImagesWaitForTheArchiveAndItShowsThemUp(t *testing.T) {
	t.Parallel()
	for _, coordinators := range []int{1, 3} {
		t.Run(fmt.Sprint(coordinators), func(t *testing.T) {
			s, archive, _, images := rebootedWithoutTheArchive(t, coordinators)
			s.coordinateAll(images)
			s.startAll(s.volunteers)
			s.wantNoSeat(s.volunteers[0], "has called (if it is gone for good", coordinators)
			s.start(archive)
			s.wantStandstill(s.volunteers[0])
			if s.countLines("it lacks step 2 of stage 0") == 0 {
				t.Error("the organiser is not told what the ledger lacks")
			}
		})
	}
}

func TestARollCallWaitsForALostArchiveUntilItIsRevoked(t *testing.T) {
	s, archive, right, _ := rebootedWithoutTheArchive(t, 1)
	id := identity.FormatID(testkit.Must(peer.Enrol(s.ctx, archive.config)).ID)
	s.coordinateAll(right)
	s.startAll(s.volunteers)
	s.wantNoSeat(s.volunteers[0], "`swarmweave revoke "+id+"`", 1)
	testkit.Must(coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: id}))
	s.settle()
	s.wantAverage(s.handInAll(3, s.volunteers)...)
}
