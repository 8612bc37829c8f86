package ledger

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
)

// A disk from before a restore cannot know of it. So a coordinator whose ledger may have confirmed something names its
// generation to its run's members. One that hears of a later one than its own stops, and remembers why.

// An outdatedError is handled as damage is: the copy answers nobody, and opening the ledger again replaces it.
type outdatedError string

func (e outdatedError) Error() string        { return string(e) }
func (e outdatedError) Is(target error) bool { return target == ErrDamaged }

// generationFor tells no stranger to stop: this may be a trial of a backup, whose token names the live run's coordinators.
// Only members are announced to, and nobody asks an earlier generation to admit it.
func (c caller) generationFor(address, path string) uint64 {
	if voters := c.voters.Load(); path == announcePath || path == admitPath || voters != nil && slices.Contains(*voters, address) {
		return c.formed.Load()
	}
	return 0
}

func generationOf(request *http.Request) uint64 {
	generation, _ := strconv.ParseUint(request.Header.Get(generationHeader), 10, 64)
	return generation
}

// hearOfGeneration is given that of the coordinator at from.
func (rep *replica) hearOfGeneration(from string, generation uint64) {
	if own := rep.generation.Load(); own == 0 || generation <= own {
		return
	}
	err := rep.changeFolder(func(f *folder) {
		f.laterGeneration, f.coordinators = max(f.laterGeneration, generation), union(f.coordinators, []string{from})
	})
	if err != nil {
		rep.log.Warn("could not note that this ledger is from before a restore", "error", err)
	}
	if server := rep.member(); server != nil && clusterID(server.Cluster().ID()).generation() < generation {
		rep.quarantine(server, outdatedError("this ledger is from before a restore that "+from+" has"))
	}
}

// checkGeneration refuses to go on from a log of an earlier generation than has been heard of. Force forgets that one.
func (rep *replica) checkGeneration(source report, force bool) error {
	rep.saving.Lock()
	later := rep.folder.laterGeneration
	rep.saving.Unlock()
	switch own := rep.stopped.End.Generation; {
	case force && 0 < own && own < later && later <= source.End.Generation: // only clocks say that it is the later, and one may be wrong
		return fmt.Errorf("%s has the ledger of another restore, which would replace this one: to keep this one, stop that coordinator, "+
			"and move `ledger` out of its folder; to take that one, restart this one without --force", source.Address)
	case source.End.Generation >= later:
		return nil
	case force:
		return rep.changeFolder(func(f *folder) { f.laterGeneration = 0 })
	}
	return fmt.Errorf("the ledger of %s is from before a restore: start the restored run's coordinators; or to give up all "+
		"that it has decided, stop them and restart this one with --force", source.Address)
}

// checkSuccession says whether a founder that is still alone may replace a ledger of this generation. If that was
// restored after the founder's backup was made, only their clocks say which is the later, and this disk may be an old one.
func (rep *replica) checkSuccession(generation uint64) error {
	server := rep.member()
	if server == nil {
		return errMemberStopped
	}
	own := reportRunning(server, rep.from)
	rival := len(own.Voters) == 1 && rep.folder.restoredFrom > 0 && generation > rep.folder.restoredFrom
	if generation > own.End.Generation || generation < own.End.Generation && rival {
		return fmt.Errorf("%s and this coordinator come from different restores: stop the one whose ledger is not wanted, "+
			"move `ledger` out of its folder, and start it again", rep.from)
	}
	return nil
}
