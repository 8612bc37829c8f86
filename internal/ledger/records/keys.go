package records

import (
	"fmt"
	"math"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// The keys are laid out so that etcd itself can judge every rule, within the transaction that writes. Each needs a row in kinds.go.
const (
	settingsKey = "settings"
	recipeKey   = "recipe"
	controlsKey = "controls"
	credenceKey = "credence"
	dealtKey    = "dealt"
	epochKey    = "epoch"
	councilKey  = "council"
	clocksKey   = "clocks"
	codeKeysKey = "code-keys"
	// foundedKey holds the epoch with which the run was last restored.
	foundedKey = "founded"
	// invitesFromKey holds the time of the last way back that lost the count of invites' uses, in Unix microseconds.
	invitesFromKey = "invites-from"
	// recordedKey holds the number of this epoch's last round record.
	recordedKey = "recorded"
	// chronicledKey says how far the chronicle's pages go.
	chronicledKey = "chronicled"
	heldOutKey    = "held-out"
	// stampKey is written with each change to the witnessed records. Only its revision counts.
	stampKey = "stamp"

	planPrefix         = "plan/"
	firstStepPrefix    = "first-step/"
	earliestPrefix     = "earliest/"
	volunteerPrefix    = "volunteer/"
	revokedPrefix      = "revoked/"
	withdrawnPrefix    = "withdrawn/"
	usesPrefix         = "uses/"
	invitePrefix       = "invite/"
	checkpointPrefix   = "checkpoint/"
	receiptPrefix      = "receipt/"
	editionPrefix      = "edition/"
	bundlePrefix       = "bundle/"
	firstWeightsPrefix = "first-weights/"
	precedentPrefix    = "precedent/"
	soonerPrefix       = "sooner/"
	latestPrefix       = "latest/"
	settledPrefix      = "settled-" + checkpointPrefix
	entryPrefix        = "entry/"
	membershipPrefix   = "membership/"
	sizePrefix         = "size/"
	chroniclePrefix    = "chronicle/"
	accountPrefix      = "account/"

	// never is the first step of the plan that is not yet stored, and the latest step of a stage that has not begun.
	never = math.MaxUint64
)

func planKey(version uint64) string      { return planPrefix + number(version) }
func firstStepKey(version uint64) string { return firstStepPrefix + number(version) }

// soonerKey holds the version and the first steps of a plan that begins sooner in some stage.
func soonerKey(version uint64) string { return soonerPrefix + number(version) }

// earliestKey and latestKey bound the step of a stage's next receipt. After its first, they are equal.
func earliestKey(stage uint32) string { return earliestPrefix + number(uint64(stage)) }
func latestKey(stage uint32) string   { return latestPrefix + number(uint64(stage)) }

func receiptKey(stage uint32, step uint64) string {
	return receiptPrefix + number(uint64(stage)) + "/" + number(step)
}

func checkpointKey(record *pb.Checkpoint) string {
	return checkpointPrefix + number(record.Step) + "/" + number(uint64(record.Files[0].Stage))
}

// settledKey is there once a checkpoint's record is final.
func settledKey(record *pb.Checkpoint) string { return "settled-" + checkpointKey(record) }

func entryKey(n uint64) string { return entryPrefix + number(n) }

func membershipKey(stage uint32) string { return membershipPrefix + number(uint64(stage)) }

// sizeKey holds a receipt's length, and whether it is an abort's, so that pruning need not read receipts.
func sizeKey(stage uint32, step uint64) string {
	return sizePrefix + number(uint64(stage)) + "/" + number(step)
}

func volunteerKey(id identity.ID) string { return volunteerPrefix + number(id) }
func revokedKey(id identity.ID) string   { return revokedPrefix + number(id) }

// usesKey counts a ticket's uses by how often it was written. So enrolments need not read it, nor wait for each other.
func usesKey(ticket uint64) string      { return usesPrefix + number(ticket) }
func inviteKey(serial uint64) string    { return invitePrefix + number(serial) }
func withdrawnKey(ticket uint64) string { return withdrawnPrefix + number(ticket) }

// chronicleKey holds the page that has a step's figures.
func chronicleKey(step uint64) string { return chroniclePrefix + number(step/pageSteps) }

func accountKey(stage uint32) string      { return accountPrefix + number(uint64(stage)) }
func firstWeightsKey(stage uint32) string { return firstWeightsPrefix + number(uint64(stage)) }

const numberDigits = 16

// number writes n so that text sorts as numbers do.
func number(n uint64) string { return fmt.Sprintf("%0*x", numberDigits, n) }

// numberIn returns the number with which a key or value ends, or zero.
func numberIn(text []byte) uint64 {
	n, _ := strconv.ParseUint(string(text[max(0, len(text)-numberDigits):]), 16, 64)
	return n
}

func is(key, relation string, n uint64) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(key), relation, number(n))
}

// atLeast makes up for etcd's lack of ">=".
func atLeast(key string, n uint64) clientv3.Cmp {
	if n == 0 {
		return clientv3.Compare(clientv3.Version(key), ">", 0)
	}
	return is(key, ">", n-1)
}

// unwritten holds if a key has no value.
func unwritten(key string) clientv3.Cmp { return clientv3.Compare(clientv3.Version(key), "=", 0) }
