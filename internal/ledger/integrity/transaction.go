package integrity

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// MarkerKey is written last by every transaction that goes through the log, whether or not its conditions hold.
const MarkerKey = "integrity/marker"

// NewMarker returns a sealed value that no other transaction has. It ties a database to an entry of the log.
func NewMarker() []byte { return Seal([]byte(MarkerKey), []byte(rand.Text())) }

// MarkerOf returns the marker that a request in the log writes, or nil.
func MarkerOf(request *etcdserverpb.InternalRaftRequest) []byte {
	if operations := request.GetTxn().GetSuccess(); len(operations) > 0 {
		return operations[len(operations)-1].GetRequestPut().GetValue()
	}
	return nil
}

// A Transaction is written as if records had no checksums. It holds no further transactions.
type Transaction struct {
	Conditions      []clientv3.Cmp
	Then, Otherwise []clientv3.Op
}

func (t Transaction) onlyReads() bool {
	return len(t.Conditions) == 0 && !slices.ContainsFunc(t.Then, func(op clientv3.Op) bool { return !op.IsGet() })
}

// Sealed returns the operations that etcd is to run as one. They also read what the conditions look at, because a
// verdict that rests on a damaged record is not the one that the other replicas reach.
func (t Transaction) Sealed() (operations []clientv3.Op) {
	if t.onlyReads() {
		return t.Then
	}
	var conditions []clientv3.Cmp
	for _, condition := range t.Conditions {
		operations = append(operations, clientv3.OpGet(string(condition.KeyBytes()), clientv3.WithRange(string(condition.GetCompare().RangeEnd))))
		conditions = append(conditions, sealCondition(condition.Clone()))
	}
	return append(operations, clientv3.OpTxn(conditions, sealPuts(t.Then), sealPuts(t.Otherwise)), clientv3.OpPut(MarkerKey, string(NewMarker())))
}

// sealCondition makes a comparison blind to the checksum. Values that are ordered must be equally long.
func sealCondition(condition clientv3.Cmp) clientv3.Cmp {
	switch compare, value := condition.GetCompare(), condition.ValueBytes(); {
	case compare.Target != etcdserverpb.Compare_VALUE, compare.Result == etcdserverpb.Compare_LESS:
	case compare.Result == etcdserverpb.Compare_GREATER:
		condition.WithValueBytes(slices.Concat(value, bytes.Repeat([]byte{0xff}, checksumBytes)))
	default:
		condition.WithValueBytes(Seal(compare.Key, value))
	}
	return condition
}

func sealPuts(operations []clientv3.Op) []clientv3.Op {
	operations = slices.Clone(operations)
	for i, op := range operations {
		if op.IsPut() {
			operations[i].WithValueBytes(Seal(op.KeyBytes(), op.ValueBytes()))
		}
	}
	return operations
}

// Unsealed turns the response to Sealed into that to the transaction itself, unless a record in it has changed.
func (t Transaction) Unsealed(response *clientv3.TxnResponse) (*clientv3.TxnResponse, error) {
	var err error
	if !t.onlyReads() {
		for _, operand := range response.Responses[:len(t.Conditions)] {
			err = errors.Join(err, unsealRange(operand))
		}
		inner := response.Responses[len(t.Conditions)].GetResponseTxn()
		response = &clientv3.TxnResponse{Header: response.Header, Succeeded: inner.Succeeded, Responses: inner.Responses}
	}
	done := t.Otherwise
	if response.Succeeded {
		done = t.Then
	}
	for i, op := range done {
		if !op.IsKeysOnly() { // etcd has those in memory.
			err = errors.Join(err, unsealRange(response.Responses[i]))
		}
	}
	return response, err
}

func unsealRange(response *etcdserverpb.ResponseOp) (err error) {
	for _, record := range response.GetResponseRange().GetKvs() {
		if record.Value, err = Unseal(record); err != nil {
			return err
		}
	}
	return nil
}
