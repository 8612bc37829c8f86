package records

import (
	"cmp"
	"errors"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Refounding is how a run is to go on from a backup.
type Refounding struct {
	// Coordinators is 0 for as many as it had.
	Coordinators uint32
	// Recovers puts the ledger in doubt. Otherwise whatever the backup lacks is given up.
	Recovers bool
	// KeepsInvites is the organiser's word that nobody has enrolled since the backup.
	KeepsInvites bool
	Now          time.Time
}

// Refound lets a run go on from a copy of its records. It returns the new generation, and one that the copy's does not exceed.
// A generation is a thousandth of its first epoch, so it follows the copy's whatever the clock says.
func (f Refounding) Refound(database Database) (generation, copied uint64, err error) {
	settings, err := ReadSettings(database.Get)
	if err != nil {
		return 0, 0, err
	}
	council, err := ReadCouncil(database.Get)
	if err != nil {
		return 0, 0, err
	}
	var stamp int64 // before its own writes
	for _, k := range kindsThat(func(k kind) bool { return k.isStamped() || k.name == stampKey }) {
		revision, err := database.Revision(k.name, k.end())
		if stamp = max(stamp, revision); err != nil {
			return 0, 0, err
		}
	}
	if err := pinBackup(database, settings.Stages, !f.Recovers); err != nil {
		return 0, 0, err
	}
	before, err := shelfOf(database)
	if err != nil {
		return 0, 0, err
	}
	resumed, err := resume(before, settings, f.Now, func(*pb.Doubt) bool { return f.KeepsInvites })
	if err != nil {
		return 0, 0, err
	}
	if f.Recovers {
		err = resumed.doubt(before, stamp)
	} else {
		err = resumed.pardon()
	}
	for _, change := range resumed.shelf.changesFrom(before) {
		if change.IsDelete() {
			database.Delete(string(change.KeyBytes()))
		} else {
			database.Put(string(change.KeyBytes()), string(change.ValueBytes()))
		}
	}
	settings.Coordinators = cmp.Or(f.Coordinators, council.Formed)
	encoded, unencoded := proto.Marshal(settings)
	database.Put(settingsKey, string(encoded))
	database.Put(councilKey, "")
	database.Put(stampKey, "")
	return resumed.epoch >> 10, max(1, numberIn(before[epochKey])>>10), errors.Join(err, unencoded)
}

// doubt puts off all but the leaps of the epoch and the invites, until a recovery or a pardon. No backup proves anything of its disks.
func (r *resumption) doubt(before shelf, revision int64) error {
	leapt, c := r.shelf, r.credence
	r.shelf = maps.Clone(before)
	for _, key := range []string{epochKey, invitesFromKey} {
		if value, has := leapt[key]; has {
			r.shelf[key] = value
		}
	}
	if c.Doubt == nil {
		c.Doubt = &pb.Doubt{Stamp: cmp.Or(c.RecoveringFrom, &pb.Stamp{Lineage: lineageOf(c), Revision: revision})}
	}
	c.Doubt.IsRestored, c.Era, c.BorneOutBy = true, 0, nil
	c.Lacks = cmp.Or(c.Lacks, &pb.Testimony{}) // by which a coordinator of the release before knows of it
	return r.shelf.put(credenceKey, c)
}
