package endtoend_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

// copyFounder is for a coordinator that is stopped. Its copy cannot tell that it is one.
func (s *swarm) copyFounder() ledger.Config { return s.asImage(s.copyFoundersFiles()) }

func (s *swarm) copyFoundersFiles() ledger.Config {
	old := s.founder
	old.Dir += "-old"
	testkit.Check(s, os.CopyFS(old.Dir, os.DirFS(s.founder.Dir)))
	return old
}

// asImage keeps a copied folder from knowing that it is one. So it is with an image of the whole disk.
func (s *swarm) asImage(copied ledger.Config) ledger.Config {
	testkit.Check(s, os.Remove(filepath.Join(copied.Dir, ledger.BirthmarkFile)))
	return copied
}

func (s *swarm) countLines(words string) int {
	return bytes.Count(testkit.Must(os.ReadFile(filepath.Join(s.dir, "log"))), []byte(words))
}

// wantStandstill waits until a peer tells its trainer that the ledger is old. It must not be given a seat meanwhile.
func (s *swarm) wantStandstill(v *volunteer) {
	s.Helper()
	var err error
	testkit.Eventually(s, "the ledger called old", func() bool {
		if status, _ := v.Status(s.ctx); status.Joined {
			s.Fatalf("%s has been seated by a coordinator on an old disk", v.config.Name)
		}
		ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
		defer cancel()
		_, err = v.Result(ctx, 1)
		return err != nil && bytes.Contains([]byte(err.Error()), []byte("ledger is older"))
	})
	s.wantAdvice(err, "waits", "keep this peer's folder")
}

// loseTestimonies takes away all with which a peer could show a ledger to be old.
func (v *volunteer) loseTestimonies(t *testing.T) {
	testkit.Check(t, os.Remove(filepath.Join(v.config.Dir, "seen.bin")))
	testkit.Check(t, os.RemoveAll(filepath.Join(v.config.Dir, "swarmweave-witness", "inventory")))
}

// filed returns what a peer has on disk of its testimonies.
func (v *volunteer) filed() *pb.Dossier {
	var kept pb.Dossier
	data, _ := os.ReadFile(filepath.Join(v.config.Dir, "seen.bin"))
	if len(data) < crc32.Size || proto.Unmarshal(data[crc32.Size:], &kept) != nil {
		return &pb.Dossier{}
	}
	return &kept
}

// termFiled is that of its conductor's term, or nil.
func (v *volunteer) termFiled() *pb.Testimony { return v.filed().Plan }

func (s *swarm) stopAll(volunteers []*volunteer) {
	for _, v := range volunteers {
		v.stop()
	}
}

func (s *swarm) startAll(volunteers []*volunteer) {
	for _, v := range volunteers {
		s.start(v)
	}
}

func TestALoneCoordinatorOnAnOldDiskDecidesNothingUntilItHasTheRightOne(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(3)
	s.settle()
	common := s.train(past{{}}, forkStep, all)
	newcomer := &volunteer{config: s.peerConfig("newcomer")}
	newcomer.Socket = filepath.Join(newcomer.config.Dir, trainer.SocketName)
	testkit.Check(t, os.Mkdir(newcomer.config.Dir, 0o700))
	testkit.Must(peer.Enrol(s.ctx, newcomer.config))
	stop()
	old := s.copyFounder()
	stop = s.coordinate(s.founder)
	whole := s.train(common, lostStep, all)

	// The whole machine restarts, so only the peers' disks can tell.
	stop()
	s.stopAll(all)
	stop = s.coordinate(old)
	s.startAll(all)
	s.wantStandstill(all[0])

	// It does not forget, though all who could tell are gone.
	stop()
	s.stopAll(all)
	stop = s.coordinate(old)
	s.start(newcomer)
	s.wantStandstill(newcomer)
	if s.countLines("start it once with --force") != 2 {
		t.Error("each start must tell the organiser what to do")
	}

	stop()
	newcomer.stop()
	s.founder.UpToDate = true // one of three cannot prove that
	s.coordinate(s.founder)
	s.restart(all[:1]...)
	if loaded := s.wantToCatchUp(all[0], whole); loaded != lostStep {
		t.Errorf("loaded step %d, want the last", loaded)
	}
}

func TestAnOldDiskThatIsForcedGoesOnAndTheLostResultsAreSetAside(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(3)
	s.settle()
	kept, keptAverage := s.wantAverage(s.handInAll(1, all)...)
	stop()
	old := s.copyFounder()
	stop = s.coordinate(s.founder)
	_, lostAverage := s.wantAverage(s.handInAll(2, all)...)
	stop()
	s.stopAll(all)
	stop = s.coordinate(old)
	s.startAll(all)
	s.wantStandstill(all[0])

	stop()
	old.Force = true
	stop = s.coordinate(old)
	s.settle()
	s.wantAverage(s.handInAll(2, all)...)
	s.wantToFetch(all[0], kept, keptAverage)
	for _, v := range all {
		testkit.Eventually(t, "the lost result set aside, and no other", func() bool {
			paths := testkit.Must(filepath.Glob(filepath.Join(v.config.Dir, "set-aside-results", "*")))
			return len(paths) == 1 && bytes.Equal(testkit.Must(os.ReadFile(paths[0])), lostAverage)
		})
	}

	stop() // The organiser's word is needed once.
	old.Force = false
	s.coordinate(old)
	s.wantAverage(s.handInAll(3, all)...)
}

func TestAnOldDiskThatLacksOnlyAPlanOrARevocationIsNoticed(t *testing.T) {
	t.Parallel()
	for lacks, happen := range map[string]func(s *swarm, witness *volunteer){
		"a plan": func(s *swarm, _ *volunteer) {
			s.add(1)
			s.settle()
			s.volunteers[1].stop()
		},
		"a revocation": func(s *swarm, witness *volunteer) {
			testkit.Eventually(s, "the revocation", func() bool {
				_, err := coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: "00000000000000ff"})
				return err == nil
			})
			testkit.Eventually(s, "the peer's note of it", func() bool { return witness.termFiled().GetRevoked() == 1 })
		},
	} {
		t.Run(lacks, func(t *testing.T) {
			s := newRun(t, oneGroup)
			stop, witness := s.coordinate(s.founder), s.add(1)
			s.settle()
			s.wantAverage(s.handInAll(1, witness)...)
			stop()
			old := s.copyFounder()
			stop = s.coordinate(s.founder)
			happen(s, witness[0])
			stop()
			s.stopAll(witness)
			s.coordinate(old)
			s.startAll(witness)
			s.wantStandstill(witness[0])
		})
	}
}

// The old disk claims the epoch that the peers follow, or an earlier one.
func TestAnOldDiskThatHasLostOnlyTermsIsFollowed(t *testing.T) {
	t.Parallel()
	for restarts := 1; restarts <= 2; restarts++ {
		t.Run(fmt.Sprint(restarts), func(t *testing.T) {
			s := newRun(t, oneGroup)
			stop, all := s.coordinate(s.founder), s.add(1)
			s.settle()
			s.wantAverage(s.handInAll(1, all)...)
			stop()
			old := s.copyFounder()
			for range restarts {
				before := all[0].termFiled().GetEpoch()
				stop = s.coordinate(s.founder)
				testkit.Eventually(t, "the new term followed", func() bool { return all[0].termFiled().GetEpoch() > before })
				stop()
			}
			followed := all[0].termFiled().GetEpoch()
			s.coordinate(old)
			if receipt, _ := s.wantAverage(s.handInAll(2, all)...); receipt.Epoch <= followed {
				t.Errorf("epoch %d came after epoch %d", receipt.Epoch, followed)
			}
		})
	}
}

func TestAPeerThatMakesUpStepsStopsNoRun(t *testing.T) {
	s := newSwarm(t, oneGroup)
	all := s.add(1)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)

	conn := testkit.Must(control.Dial(s.founder.Address, testkit.Must(s.token.Authority.NewPeer("liar")).DialCoordinator()))
	defer conn.Close()
	client := pb.NewCoordinatorClient(conn)
	truth := testkit.Must(client.Outcome(s.ctx, &pb.OutcomeRequest{Step: 1, Exact: true}))
	line := testkit.Must(client.Attend(s.ctx))
	for i, change := range []func(*pb.Testimony){
		func(t *pb.Testimony) { t.Mark.Step++ },
		func(t *pb.Testimony) { t.Mark.History++ },
		func(t *pb.Testimony) { t.Mark.Stage++ },
		func(t *pb.Testimony) { t.Epoch++ },
		func(t *pb.Testimony) { t.Mark, t.Plan = nil, 99 },
		func(t *pb.Testimony) { t.Mark, t.Revoked = nil, 99 },
		func(t *pb.Testimony) { t.Mark.Step, t.Seal = 99, nil },
	} {
		lie := []*pb.Testimony{truth.Testimony()}
		change(lie[0])
		testkit.Check(t, line.Send(&pb.Report{Life: 1, Number: uint64(i + 1), Testimonies: lie}))
		testkit.Must(client.Outcome(s.ctx, &pb.OutcomeRequest{Step: 1, Exact: true, Testimonies: lie}))
	}
	if receipt, _ := s.wantAverage(s.handInAll(2, all)...); receipt.Epoch != truth.Epoch {
		t.Errorf("a lie has moved the epoch from %d to %d", truth.Epoch, receipt.Epoch)
	}
}

func TestAStateWithoutAHistoryIsRefusedWhereAStepWasDecidedTwice(t *testing.T) {
	wantNamelessStatesChecked(t, false)
}

func TestALaterForcedStartMakesNoDoubtfulStepCertain(t *testing.T) {
	wantNamelessStatesChecked(t, true)
}

func wantNamelessStatesChecked(t *testing.T, forceAgain bool) {
	s := newRun(t, oneGroup)
	stop, backup, all := s.coordinate(s.founder), filepath.Join(s.dir, "backup.zip"), s.add(2)
	s.settle()
	common := s.train(past{{}}, forkStep, all)
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	s.train(common, lostStep, all)
	s.stopAll(all)
	stop()
	s.founder.Dir += "-restored"
	testkit.Check(t, ledger.Restore(backup, s.founder.Dir, s.founder.Address, 1))
	stop = s.coordinate(s.founder)
	s.restart(all[0])
	present := s.train(common, lostStep, all[:1])
	if forceAgain {
		stop()
		s.founder.Force = true
		s.coordinate(s.founder)
	}

	absent := all[1]
	s.restart(absent)
	fresh := s.add(1)[0]
	s.settle()
	for _, v := range []*volunteer{absent, fresh} {
		s.wantLost("catch up with no state", func() (trainer.Reply, error) { return v.holding(lostStep, "").CatchUp(s.ctx) })
	}
	// From before the fork there is only one state. To have been led on from there shows nothing of the next trainer.
	testkit.Must(absent.holding(forkStep, "").CatchUp(s.ctx))
	s.wantToCatchUp(absent, present)
	s.wantLost("send the `history`", func() (trainer.Reply, error) { return absent.holding(lostStep, "").CatchUp(s.ctx) })
	s.wantLost("give `average` the `history`", func() (trainer.Reply, error) {
		client := absent.Client
		client.Stage = new(uint32)
		return client.Average(s.ctx, lostStep+1, "", 0)
	})
}

// The steps were decided again before the organiser's word, since no witness was there to stop the old disk.
func TestAStateWithoutAHistoryIsRefusedWhereAnOldDiskWentOnUnnoticed(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(2)
	s.settle()
	common := s.train(past{{}}, forkStep, all)
	stop()
	old := s.copyFounder()
	stop = s.coordinate(s.founder)
	s.train(common, lostStep, all)
	s.stopAll(all)
	stop()

	unaware, witness := all[0], all[1]
	unaware.loseTestimonies(t)
	old.UpToDate = true // the organiser is mistaken
	stop = s.coordinate(old)
	s.restart(unaware)
	s.train(common, lostStep, all[:1])
	s.start(witness)
	s.wantStandstill(witness)
	stop()
	old.Force = true
	s.coordinate(old)
	s.restart(witness)
	s.wantLost("catch up with no state", func() (trainer.Reply, error) { return witness.holding(lostStep, "").CatchUp(s.ctx) })
}

// Every step is in doubt then, so its history must be named.
func TestATrainerGoesOnIfAnOldDiskHasLostNoStep(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(1)
	s.settle()
	steps := s.train(past{{}}, forkStep, all)
	stop()
	old := s.copyFounder()
	stop = s.coordinate(s.founder)
	testkit.Eventually(t, "a deal", func() bool { return all[0].deal(testkit.Patience) != 0 })
	stop()
	stop = s.coordinate(old)
	testkit.Eventually(t, "the ledger called old", func() bool { return s.countLines("start it once with --force") > 0 })
	stop()
	old.Force = true
	s.coordinate(old)
	testkit.Eventually(t, "the doubt heard of", func() bool { return all[0].termFiled().GetDoubtfulFrom() > 0 })
	s.wantLost("send the `history`", func() (trainer.Reply, error) { return all[0].holding(forkStep, "").CatchUp(s.ctx) })
	testkit.Must(all[0].holding(forkStep, steps[forkStep].history).CatchUp(s.ctx))
}

// deal asks for ten samples. The Go client has no such call.
func (v *volunteer) deal(patience time.Duration) (end uint64) {
	conn, err := net.Dial("unix", v.Socket)
	if err != nil {
		return 0
	}
	defer conn.Close()
	var reply trainer.Reply
	if conn.SetDeadline(time.Now().Add(patience)) == nil && json.NewEncoder(conn).Encode(trainer.Request{Op: trainer.OpDeal, Count: 10}) == nil {
		_ = json.NewDecoder(conn).Decode(&reply) // Without an answer, nothing was dealt.
	}
	return reply.Dealt
}

func TestAnOldDiskDealsNoSampleAgain(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(1)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	old := s.copyFounder()
	stop = s.coordinate(s.founder)
	var last uint64
	wantNewSamples := func(patience time.Duration) bool {
		end := all[0].deal(patience)
		if end != 0 && end < last+10 {
			t.Fatalf("the samples up to %d were dealt after those up to %d", end, last)
		}
		last = max(last, end)
		return end != 0
	}
	testkit.Eventually(t, "a deal", func() bool { return wantNewSamples(testkit.Patience) })
	stop()
	s.stopAll(all)

	stop = s.coordinate(old)
	s.startAll(all)
	testkit.Eventually(t, "the ledger called old", func() bool {
		wantNewSamples(time.Second)
		return s.countLines("start it once with --force") > 0
	})
	stop()
	stop = s.coordinate(s.founder)
	testkit.Eventually(t, "a deal from the right disk", func() bool { return wantNewSamples(testkit.Patience) })
	stop()
	old.Force = true // The organiser may give them up.
	s.coordinate(old)
	testkit.Eventually(t, "a deal from the forced disk", func() bool { return all[0].deal(testkit.Patience) != 0 })
}

// The trial even has the live run's address, at which the peer keeps calling.
func TestAPeerThatHasSeenATrialOfABackupStopsNoLiveRun(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(1)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	trial, backup := *s, filepath.Join(s.dir, "backup.zip")
	trial.founder.Dir, trial.dir, trial.volunteers = s.founder.Dir+"-trial", filepath.Join(s.dir, "trial"), nil
	testkit.Must(ledger.Backup(s.ctx, s.founder.Dir, backup))
	testkit.Check(t, errors.Join(os.Mkdir(trial.dir, 0o700), ledger.RestoreTrial(backup, trial.founder.Dir, s.founder.Address, 1)))
	trial.token = testkit.Must(ledger.ReadToken(trial.founder.Dir))
	stop = s.coordinate(trial.founder)
	own := trial.add(1)
	trial.settle()
	trial.wantAverage(trial.handInAll(2, own)...)
	stop()
	s.coordinate(s.founder)
	s.wantAverage(s.handInAll(2, all)...)
	if s.countLines("start it once with --force") > 0 {
		t.Fatal("the live run has stopped")
	}
}

func (s *swarm) coordinateAll(configs []ledger.Config) (stop func()) {
	var stops []func()
	for _, config := range configs {
		stops = append(stops, s.coordinate(config))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// secondOutcome puts every coordinator's old disk back, and has a peer that was away take the next step. It returns that
// hand-in, and the peer that saw the step decided, which is stopped.
func secondOutcome(t *testing.T, coordinators int, images bool) (s *swarm, again *handIn, witness *volunteer) {
	s = newRun(t, oneGroup, func(settings *pb.Settings) { settings.Coordinators = uint32(coordinators) })
	s.founder.MemoryDir = t.TempDir()
	right := []ledger.Config{s.founder}
	for i := 1; i < coordinators; i++ {
		right = append(right, ledger.Config{Dir: fmt.Sprint(s.founder.Dir, i), Address: testkit.CoordinatorAddress(t), JoinToken: s.token.Encode(), MemoryDir: t.TempDir(), Log: s.log})
	}
	stop := s.coordinateAll(right)
	testkit.Eventually(t, "all serving", func() bool { return s.countLines("msg=serving") >= coordinators })
	all := s.add(2)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	old, unaware := slices.Clone(right), all[0]
	for i := range old {
		old[i].Dir, old[i].MemoryDir = old[i].Dir+"-old", "" // their machines restart
		if testkit.Check(t, os.CopyFS(old[i].Dir, os.DirFS(right[i].Dir))); images {
			s.asImage(old[i])
		}
	}
	unaware.stop()
	stop = s.coordinateAll(right)
	witness = all[1]
	s.wantAverage(s.handInAll(2, all[1:])...)
	stop()
	witness.stop()
	serving := s.countLines("msg=serving")
	s.coordinateAll(old)
	testkit.Eventually(t, "all serving again", func() bool { return s.countLines("msg=serving") >= serving+coordinators })
	s.start(unaware)
	testkit.Eventually(s, "its socket", func() bool { _, err := unaware.Status(s.ctx); return err == nil })
	again = &handIn{answered: make(chan struct{})}
	input := filepath.Join(s.dir, "input")
	testkit.Check(s, os.WriteFile(input, encode(gradient()), 0o600))
	go func() {
		defer close(again.answered)
		for ; again.reply.Receipt == nil && s.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			if again.reply, again.err = unaware.Average(s.ctx, 2, input, 1); strings.Contains(fmt.Sprint(again.err), "ledger is older") {
				return
			}
		}
	}()
	return s, again, witness
}

func TestOldDisksWaitForAPeerThatIsSlowToComeBack(t *testing.T) {
	t.Parallel()
	for _, coordinators := range []int{1, 3} {
		t.Run(fmt.Sprint(coordinators), func(t *testing.T) {
			s, again, witness := secondOutcome(t, coordinators, true)
			time.Sleep(4 * time.Second) // A line that went dead takes so long to be dialled again.
			s.start(witness)
			if <-again.answered; again.reply.Receipt != nil {
				t.Fatal("step 2 has a second outcome")
			}
			s.wantStandstill(witness)
		})
	}
}

func TestACopiedFolderWaitsForAllItsPeersHoweverLongTheyTake(t *testing.T) {
	s, again, witness := secondOutcome(t, 1, false)
	select {
	case <-again.answered:
		t.Fatal("step 2 has a second outcome")
	case <-time.After(15 * time.Second): // An original would have gone on after 10.
	}
	testkit.Eventually(t, "the organiser told", func() bool { return s.countLines("files are a copy") > 0 })
	if _, err := coordinator.Revoke(s.ctx, s.token, &pb.RevokeRequest{Peer: "00000000000000ff"}); err == nil {
		t.Error("it has confirmed a revocation")
	} else {
		s.wantAdvice(err, "files are a copy", "--force")
	}
	s.start(witness)
	if <-again.answered; again.reply.Receipt != nil {
		t.Fatal("step 2 has a second outcome")
	}
	s.wantStandstill(witness)
}

// Either all its peers or the organiser may speak for it. From then on it outlives a peer, as any original does.
func TestAFolderThatHasMovedIsTheOriginalOnceItIsVouchedFor(t *testing.T) {
	t.Parallel()
	for _, forced := range []bool{false, true} {
		t.Run(fmt.Sprint(forced), func(t *testing.T) {
			s := newRun(t, oneGroup)
			stop, all := s.coordinate(s.founder), s.add(2)
			s.settle()
			s.wantAverage(s.handInAll(1, all)...)
			stop()
			moved := s.copyFoundersFiles()
			moved.MemoryDir = t.TempDir()
			moved.Force = forced
			stop = s.coordinate(moved)
			s.wantAverage(s.handInAll(2, all)...)
			stop()
			all[1].stop()
			moved.Force = false
			s.coordinate(moved)
			s.wantAverage(s.handInAll(3, all[:1])...)
		})
	}
}

// age dates a stopped coordinator's folder back, as if it had been off for an hour.
func (s *swarm) age(config ledger.Config) {
	then := time.Now().Add(-time.Hour)
	testkit.Check(s, os.Chtimes(filepath.Join(config.Dir, ledger.BirthmarkFile), then, then))
}

// wantNoSeat waits until the coordinator says so many times why it waits, which is when another would have gone on.
func (s *swarm) wantNoSeat(v *volunteer, why string, times int) {
	s.Helper()
	testkit.Eventually(s, "the organiser told", func() bool {
		if status, _ := v.Status(s.ctx); status.Joined {
			s.Fatalf("%s has been seated by a coordinator on an old disk", v.config.Name)
		}
		return s.countLines(why) == times
	})
	time.Sleep(3 * time.Second)
	if status, _ := v.Status(s.ctx); status.Joined {
		s.Fatalf("%s has been seated by a coordinator on an old disk", v.config.Name)
	}
}

// The folder that is left behind has its own mark, and that mark's date. So has an image of a whole disk.
func TestAFolderThatAMoveHasLeftBehindWaitsForAWitness(t *testing.T) {
	t.Parallel()
	for why, forced := range map[string]bool{"has been off for over a minute": true, "were left behind": false} {
		t.Run(why, func(t *testing.T) {
			s := newRun(t, oneGroup)
			stop, all := s.coordinate(s.founder), s.add(2)
			s.settle()
			s.wantAverage(s.handInAll(1, all)...)
			stop()
			moved, unaware, witness := s.copyFoundersFiles(), all[0], all[1]
			before := unaware.termFiled()
			if moved.Force = forced; forced {
				unaware.stop()
				s.age(s.founder)
			}
			stop = s.coordinate(moved)
			if !forced {
				testkit.Eventually(t, "the new term followed", func() bool { return unaware.termFiled().GetEpoch() > before.GetEpoch() })
				unaware.stop()
			}
			s.wantAverage(s.handInAll(2, all[1:])...)
			stop()
			witness.stop()

			stop = s.coordinate(s.founder)
			s.start(unaware)
			s.wantNoSeat(unaware, why, 1)
			stop() // It does not forget.
			unaware.loseTestimonies(t)
			unaware.stop()
			s.coordinate(s.founder)
			s.start(unaware)
			s.wantNoSeat(unaware, why, 2)
			s.start(witness)
			s.wantStandstill(witness)
		})
	}
}

func TestALoneCoordinatorThatHasBeenOffForLongGoesOnWithMostOfItsPeers(t *testing.T) {
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(3)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	all[2].stop()
	s.age(s.founder)
	s.coordinate(s.founder)
	s.wantAverage(s.handInAll(2, all[:2])...)
}

func TestALoneCoordinatorThatHasBeenOffForLongGoesOnWithOnePeer(t *testing.T) {
	testkit.KnownBug(t, "a-lone-coordinator-waits-for-the-organiser", "it waits for the organiser")
	s := newRun(t, oneGroup)
	stop, all := s.coordinate(s.founder), s.add(2)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	all[0].stop()
	all[1].stop()
	s.age(s.founder)
	s.coordinate(s.founder)
	s.start(all[0])
	testkit.Eventually(t, "a seat", func() bool {
		if s.countLines("has been off for over a minute") > 0 {
			t.Fatal("it waits for the organiser")
		}
		status, _ := all[0].Status(s.ctx)
		return status.Joined
	})
}

// threeAfterAStep has three coordinators, each with its machine's memory, and two peers that have taken step 1.
func threeAfterAStep(t *testing.T) (s *swarm, three []ledger.Config, stopTwo, stopThird func()) {
	s = newRun(t, oneGroup, func(settings *pb.Settings) { settings.Coordinators = 3 })
	s.founder.MemoryDir = t.TempDir()
	three = []ledger.Config{s.founder}
	for i := range 2 {
		three = append(three, ledger.Config{Dir: fmt.Sprint(s.founder.Dir, i), Address: testkit.CoordinatorAddress(t), JoinToken: s.token.Encode(), MemoryDir: t.TempDir(), Log: s.log})
	}
	stopTwo, stopThird = s.coordinateAll(three[:2]), s.coordinate(three[2])
	testkit.Eventually(t, "all serving", func() bool { return s.countLines("msg=serving") >= 3 })
	s.add(2)
	s.settle()
	s.wantAverage(s.handInAll(1, s.volunteers)...)
	for _, config := range three {
		testkit.Eventually(t, "each roll call over", func() bool { return len(testkit.Must(os.ReadDir(config.MemoryDir))) > 0 })
	}
	return s, three, stopTwo, stopThird
}

// It may have been cut off while the two decided more, and they may be back on images.
func TestACoordinatorThatHasRunOnCallsTheRollWithTwoThatHaveRebooted(t *testing.T) {
	s, three, stopTwo, _ := threeAfterAStep(t)
	stopTwo()
	ledAt := time.Now()
	testkit.Eventually(t, "no conductor", func() bool { // the last to stop may have just handed it the lead, which shows a moment later
		var status coordinator.Status
		if local.GetJSON(s.ctx, filepath.Join(three[2].Dir, coordinator.SocketName), "/status", &status) != nil || status.Leading {
			ledAt = time.Now()
		}
		return time.Since(ledAt) > time.Second
	})
	s.stopAll(s.volunteers)
	three[0].MemoryDir, three[1].MemoryDir = t.TempDir(), t.TempDir()
	s.coordinateAll(three[:2])
	s.start(s.volunteers[0])
	s.wantNoSeat(s.volunteers[0], "its machine has restarted", 3)
	s.start(s.volunteers[1])
	s.settle()
	s.wantAverage(s.handInAll(2, s.volunteers)...)
}

// One that starts later in that era may be elected before it has seen anybody conduct.
func TestARollCallThatWitnessesHaveEndedIsNotedInTheLedger(t *testing.T) {
	s, three, stopTwo, stopThird := threeAfterAStep(t)
	stopTwo()
	stopThird()
	for i := range three {
		three[i].MemoryDir = t.TempDir()
	}
	stop := s.coordinateAll(three)
	s.wantAverage(s.handInAll(2, s.volunteers)...)
	stop()
	opened, notes := make([]*ledger.Ledger, len(three)), 0
	var opening sync.WaitGroup
	for i, config := range three {
		opening.Go(func() { opened[i] = testkit.Must(ledger.Open(s.ctx, config)) })
	}
	opening.Wait()
	for _, l := range opened {
		defer l.Close()
		notes += len(testkit.Must(l.CredenceAtHand(s.ctx)).BorneOutBy)
	}
	if notes != len(three)*len(three) {
		t.Errorf("the three ledgers have %d such notes in all", notes)
	}
}

func TestThreeCoordinatorsWhoseMachinesRememberNeedNoWitnesses(t *testing.T) {
	s, three, stopTwo, stopThird := threeAfterAStep(t)
	stopTwo()
	stopThird()
	s.stopAll(s.volunteers)
	s.coordinateAll(three)
	s.start(s.volunteers[0])
	testkit.Eventually(t, "a seat", func() bool { status, _ := s.volunteers[0].Status(s.ctx); return status.Joined })
}

func TestThreeOldDisksThatAreVouchedForAreNoticedByTheirMachines(t *testing.T) {
	s, three, stopTwo, stopThird := threeAfterAStep(t)
	stopTwo()
	stopThird()
	old := slices.Clone(three)
	for i := range old {
		old[i].Dir, old[i].UpToDate = old[i].Dir+"-old", true
		testkit.Check(t, os.CopyFS(old[i].Dir, os.DirFS(three[i].Dir)))
		s.asImage(old[i])
	}
	stop := s.coordinateAll(three)
	s.wantAverage(s.handInAll(2, s.volunteers)...)
	stop()
	s.stopAll(s.volunteers)
	s.coordinateAll(old)
	testkit.Eventually(t, "the ledger called old", func() bool { return s.countLines("The ledger is out of date") >= 3 })
}

// Two of them may be images, and the third may have been down while those decided more.
func TestThreeCoordinatorsThatHaveAllBeenOffForLongWaitForMostOfEachStage(t *testing.T) {
	s, three, stopTwo, stop := threeAfterAStep(t)
	all := s.volunteers
	stopTwo()
	stop()
	all[0].stop()
	all[1].stop()
	for _, config := range three {
		s.age(config)
	}
	stop = s.coordinateAll(three)
	s.start(all[0])
	s.wantNoSeat(all[0], "has been off for over a minute", 3)
	stop()
	for i := range three {
		three[i].UpToDate = true
	}
	s.coordinateAll(three)
	testkit.Eventually(t, "a seat", func() bool { status, _ := all[0].Status(s.ctx); return status.Joined })
}

func TestAYoungImageWaitsForMostOfEachStage(t *testing.T) {
	s, again, witness := secondOutcome(t, 1, true)
	s.wantNoSeat(s.volunteers[0], "its machine has restarted", 1)
	s.start(witness)
	if <-again.answered; again.reply.Receipt != nil {
		t.Fatal("step 2 has a second outcome")
	}
}

func TestThreeYoungImagesWaitForMostOfEachStage(t *testing.T) {
	s, again, witness := secondOutcome(t, 3, true)
	s.wantNoSeat(s.volunteers[0], "its machine has restarted", 3)
	s.start(witness)
	wantOneOutcome(t, again)
	s.wantStandstill(witness)
}

func wantOneOutcome(t *testing.T, again *handIn) {
	select {
	case <-again.answered:
		if again.reply.Receipt != nil {
			t.Fatal("step 2 has a second outcome")
		}
	case <-time.After(testkit.Patience):
	}
}

// As above, but the machine has not been restarted, so its memory is newer than its disk.
func TestAnOldDiskIsNoticedWithNoWitnessOnTheMachineThatHasGoneOnFromIt(t *testing.T) {
	s := newRun(t, oneGroup)
	s.founder.MemoryDir = t.TempDir()
	stop, all := s.coordinate(s.founder), s.add(2)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	stop()
	old, unaware, witness := s.copyFoundersFiles(), all[0], all[1]
	s.asImage(old)
	unaware.stop()
	stop = s.coordinate(s.founder)
	s.wantAverage(s.handInAll(2, all[1:])...)
	stop()
	witness.stop()

	stop = s.coordinate(old)
	s.start(unaware)
	s.wantStandstill(unaware)
	stop()
	old.Force = true
	stop = s.coordinate(old)
	s.start(witness)
	s.settle()
	s.wantAverage(s.handInAll(2, all)...)
	stop()
	old.Force = false
	s.coordinate(old)
	s.wantAverage(s.handInAll(3, all)...)
}
