package ledger

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

const tidyInterval = time.Minute

// A retention bounds the store.
type retention struct {
	receiptsPerStage int
	receiptBytes     uint64 // For all stages together.
	newestPlans      int    // Kept even if no receipt needs them.
	volunteers       int    // The latest to enrol. Those in the newest plan are kept besides.
	slackBytes       int64  // Free space in the database that is not worth a pause to win back.
}

// The byte budget also bounds what a restarted coordinator copies from the leader.
var defaultRetention = retention{receiptsPerStage: 4096, receiptBytes: 256 << 20, newestPlans: 64, volunteers: 50_000, slackBytes: 64 << 20}

// tidy has the leader drop old records and their history, and a member shrink its own file if that keeps nobody waiting long.
func (l *Ledger) tidy(ctx context.Context, keep retention) error {
	if _, self := l.Leader(); self {
		if err := l.prune(ctx, keep); err != nil {
			return err
		}
	}
	return whileRunning(ctx, l.server, func(context.Context) error {
		store := l.server.Backend()
		for range 2 { // The database counts a page as free only two commits after it was freed. These change nothing.
			schema.CreateMetaBucket(store.BatchTx())
			store.ForceCommit()
		}
		if store.Size() <= 2*store.SizeInUse()+keep.slackBytes {
			return nil
		}
		// Shrinking holds up this member's commits, and first waits for every copy that is being sent, however slowly.
		// A leader of others is spared, as etcd sends them copies of its own. Its free pages are used again anyway.
		if _, self := l.Leader(); self && len(l.Coordinators()) > 1 || !l.door.sending.TryLock() {
			return nil
		}
		defer l.door.sending.Unlock()
		return l.server.Defragment()
	})
}

// prune needs no Term: what is too old to keep stays so, whoever leads by the time it is deleted.
func (l *Ledger) prune(ctx context.Context, keep retention) error {
	var deletes []clientv3.Op
	oldestStep := uint64(never)
	for stage := range l.settings.Stages {
		steps, sizes, err := l.readNumbers(ctx, sizeKey(stage, 0), sizeKey(stage, never))
		if err != nil {
			return err
		}
		if len(steps) == 0 {
			continue
		}
		from := steps[len(steps)-receiptsToKeep(sizes, keep.receiptsPerStage, keep.receiptBytes/uint64(l.settings.Stages))]
		oldestStep = min(oldestStep, from)
		if from > steps[0] {
			deletes = append(deletes,
				clientv3.OpDelete(receiptKey(stage, 0), clientv3.WithRange(receiptKey(stage, from))),
				clientv3.OpDelete(sizeKey(stage, 0), clientv3.WithRange(sizeKey(stage, from))))
		}
	}
	if oldestStep == never {
		oldestStep = 0
	}
	versions, firstSteps, err := l.readNumbers(ctx, firstStepKey(0), firstStepKey(never))
	if err != nil {
		return err
	}
	deletes = append(deletes, planDeletes(versions, firstSteps, oldestStep, keep.newestPlans)...)
	departed, err := l.rosterDeletes(ctx, keep.volunteers)
	if err != nil {
		return err
	}
	deletes = append(deletes, departed...)
	for batch := range slices.Chunk(deletes, maxTxnOps) {
		if _, err := l.try(ctx, nil, batch, nil); err != nil {
			return err
		}
	}
	err = whileRunning(ctx, l.server, func(ctx context.Context) error {
		_, err := l.client.Compact(ctx, l.server.KV().Rev(), clientv3.WithCompactPhysical())
		return err
	})
	if errors.Is(err, rpctypes.ErrCompacted) { // Nothing was written since the last time.
		return nil
	}
	return err
}

// receiptsToKeep says how many of a stage's newest receipts fit. The last always does.
func receiptsToKeep(sizes []uint64, maxCount int, maxBytes uint64) (count int) {
	var bytes uint64
	for _, size := range slices.Backward(sizes) {
		if bytes += size; count > 0 && (count == maxCount || bytes > maxBytes) {
			break
		}
		count++
	}
	return count
}

// planDeletes drops the plans that are in force for no step from oldestStep on. A kept plan also needs the next
// version's first step, which is where it ends. The last of versions is the plan that is not yet stored.
func planDeletes(versions, firstSteps []uint64, oldestStep uint64, newest int) (deletes []clientv3.Op) {
	previousKept := false
	for i, version := range versions[:max(0, len(versions)-1-newest)] {
		kept := versions[i+1] == version+1 && firstSteps[i+1] > max(firstSteps[i], oldestStep)
		if !kept {
			deletes = append(deletes, clientv3.OpDelete(planKey(version)))
		}
		if !kept && !previousKept {
			deletes = append(deletes, clientv3.OpDelete(firstStepKey(version)))
		}
		previousKept = kept
	}
	return deletes
}

// rosterDeletes forgets volunteers that enrolled long ago and are gone. One that returns needs only its certificate.
func (l *Ledger) rosterDeletes(ctx context.Context, newest int) (deletes []clientv3.Op, err error) {
	found, err := l.read(ctx, clientv3.OpGet(volunteerPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(),
		clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend)))
	if err != nil {
		return nil, err
	}
	plan, err := l.PlanFor(ctx, never)
	placed := map[uint64]bool{}
	for _, stage := range plan.GetStages() {
		for _, group := range stage.Groups {
			for _, id := range group.Peers {
				placed[id] = true
			}
		}
	}
	roster := found.Responses[0].GetResponseRange().GetKvs()
	for _, line := range roster[:max(0, len(roster)-newest)] {
		if !placed[numberIn(line.Key)] {
			deletes = append(deletes, clientv3.OpDelete(string(line.Key)))
		}
	}
	return deletes, err
}

func (l *Ledger) readNumbers(ctx context.Context, fromKey, toKey string) (keys, values []uint64, err error) {
	found, err := l.read(ctx, clientv3.OpGet(fromKey, clientv3.WithRange(toKey)))
	if err != nil {
		return nil, nil, err
	}
	for _, pair := range found.Responses[0].GetResponseRange().GetKvs() {
		keys, values = append(keys, numberIn(pair.Key)), append(values, numberIn(pair.Value))
	}
	return keys, values, nil
}
