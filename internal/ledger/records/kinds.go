package records

import (
	"context"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A ledger that may be old goes on by a restore, by force or by a recovery. All three read one table of what becomes of each
// kind of record, and so does the inventory that witnesses copy. A record of a kind without a row cannot be written.

type fate int

const (
	// own records are about these coordinators, and not about the run's progress. They stay.
	own fate = iota
	// witnessed records are listed in the inventory. A recovery takes them back, and the other ways give them up.
	witnessed
	// proved records come back likewise, but with the proofs of receipts, as they change in every step.
	proved
	// leaping records go beyond every value that they may have had since.
	leaping
	// ending records are about work under way, and are deleted.
	ending
	// derived records follow from others, or from what peers go on reporting.
	derived
)

// A merge says how the sources' records of a witnessed kind become the ledger's.
type merge int

const (
	// latest takes all of one source, so that what has been deleted stays so.
	latest merge = iota
	// overlay takes each key from the newest source that has it, of those since the last pardon.
	overlay
	// union takes those of all sources. They never change, so their order does not matter, and they leave the stamp alone.
	union
	// longest is for a chain that only grows. It takes the newest source's, or one that goes on from that.
	longest
	// timeline is for plans: see package wayback.
	timeline
)

type kind struct {
	// name is the key, or the keys' prefix if it ends in a slash.
	name  string
	fate  fate
	merge merge
	// leap is for a kind that leaps, whether or not it is witnessed too.
	leap func(*resumption) error
	// isBulky keeps a witnessed kind from all but archives.
	isBulky bool
	// isUnread says that no way back needs to look at the ledger's own, which may be many.
	isUnread bool
}

var kinds = []kind{
	{name: settingsKey, fate: own, isUnread: true},
	{name: councilKey, fate: own},
	{name: foundedKey, fate: own},
	{name: credenceKey, fate: own},
	{name: stampKey, fate: own},

	{name: recipeKey, fate: witnessed},
	{name: controlsKey, fate: witnessed},
	{name: editionPrefix, fate: witnessed},
	{name: firstWeightsPrefix, fate: witnessed},
	{name: checkpointPrefix, fate: witnessed},
	{name: codeKeysKey, fate: witnessed, merge: longest},
	{name: revokedPrefix, fate: witnessed, merge: union},
	{name: withdrawnPrefix, fate: witnessed, merge: union},
	{name: bundlePrefix, fate: witnessed, merge: union, isBulky: true, isUnread: true},
	{name: precedentPrefix, fate: witnessed, merge: overlay, isBulky: true},
	{name: planPrefix, fate: witnessed, merge: timeline, leap: (*resumption).leapPlans},
	{name: firstStepPrefix, fate: witnessed, merge: timeline},

	{name: receiptPrefix, fate: proved, isUnread: true},
	{name: dealtKey, fate: proved},

	{name: epochKey, fate: leaping, leap: (*resumption).leapEpoch},
	{name: entryPrefix, fate: leaping, leap: (*resumption).leapEntries},
	{name: invitesFromKey, fate: leaping, leap: (*resumption).leapInvites},

	{name: membershipPrefix, fate: ending},
	{name: recordedKey, fate: ending},

	{name: soonerPrefix, fate: derived},
	{name: settledPrefix, fate: derived},
	{name: earliestPrefix, fate: derived},
	{name: latestPrefix, fate: derived},
	{name: sizePrefix, fate: derived, isUnread: true},
	{name: clocksKey, fate: derived},
	{name: accountPrefix, fate: derived, isUnread: true},
	{name: chroniclePrefix, fate: derived, isUnread: true},
	{name: chronicledKey, fate: derived},
	{name: heldOutKey, fate: derived, isUnread: true},
	{name: volunteerPrefix, fate: derived, isUnread: true},
	{name: usesPrefix, fate: derived, isUnread: true},
	{name: invitePrefix, fate: derived, isUnread: true},
}

func (k kind) has(key string) bool {
	return key == k.name || strings.HasSuffix(k.name, "/") && strings.HasPrefix(key, k.name)
}

// end is the first key after the kind's.
func (k kind) end() string {
	if strings.HasSuffix(k.name, "/") {
		return clientv3.GetPrefixRangeEnd(k.name)
	}
	return k.name + "\x00"
}

func (k kind) isStamped() bool { return k.fate == witnessed && k.merge != union }

func kindsThat(is func(kind) bool) []kind {
	return slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return !is(k) })
}

// A stamping store raises the stamp with each change to the witnessed records, deletions too.
type stamping struct{ Store }

func (s stamping) Try(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (Outcome, error) {
	then, err := stamped(then)
	if err != nil {
		return Outcome{}, err
	}
	return s.Store.Try(ctx, conditions, then, otherwise)
}

func (s stamping) Insist(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (Outcome, error) {
	then, err := stamped(then)
	if err != nil {
		return Outcome{}, err
	}
	return s.Store.Insist(ctx, conditions, then, otherwise)
}

func stamped(operations []clientv3.Op) ([]clientv3.Op, error) {
	isStamped := false
	for _, op := range operations {
		if op.IsGet() {
			continue
		}
		key := string(op.KeyBytes())
		i := slices.IndexFunc(kinds, func(k kind) bool { return k.has(key) })
		if i < 0 {
			return nil, fmt.Errorf("the record %q has no row in the table of kinds, so a recovery would not know what to do with it", key)
		}
		isStamped = isStamped || kinds[i].isStamped()
	}
	if isStamped {
		return append(slices.Clip(operations), clientv3.OpPut(stampKey, "")), nil
	}
	return operations, nil
}
