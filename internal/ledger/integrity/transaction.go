package integrity

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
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

// WritesOf returns the checksums of what a request in the log writes if its conditions hold, by key.
func WritesOf(request *etcdserverpb.InternalRaftRequest) map[string]uint64 {
	checksums := map[string]uint64{}
	for _, outer := range request.GetTxn().GetSuccess() {
		for _, operation := range outer.GetRequestTxn().GetSuccess() {
			if put := operation.GetRequestPut(); len(put.GetValue()) >= checksumBytes {
				checksums[string(put.Key)] = binary.BigEndian.Uint64(put.Value[len(put.Value)-checksumBytes:])
			}
		}
	}
	return checksums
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
func (t Transaction) Sealed() []clientv3.Op {
	if t.onlyReads() {
		return seal(t.Then)
	}
	var conditions []clientv3.Cmp
	for _, condition := range t.Conditions {
		conditions = append(conditions, sealCondition(condition.Clone()))
	}
	return append(seal(t.operands()), clientv3.OpTxn(conditions, seal(t.Then), seal(t.Otherwise)), clientv3.OpPut(MarkerKey, string(NewMarker())))
}

func (t Transaction) operands() (gets []clientv3.Op) {
	for _, condition := range t.Conditions {
		gets = append(gets, clientv3.OpGet(string(condition.KeyBytes()), clientv3.WithRange(string(condition.GetCompare().RangeEnd))))
	}
	return gets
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

// readsTheFile is false for a read of keys alone, which etcd answers from its index, in memory.
func readsTheFile(op clientv3.Op) bool { return op.IsGet() && !op.IsKeysOnly() }

// seal gives each value its checksum, and follows each read of the file with the same read of the index. A checksum
// shows neither that a record is the one that was asked for, nor its version.
func seal(operations []clientv3.Op) (sealed []clientv3.Op) {
	for _, op := range operations {
		if op.IsPut() {
			op.WithValueBytes(Seal(op.KeyBytes(), op.ValueBytes()))
		}
		sealed = append(sealed, op)
		if readsTheFile(op) {
			clientv3.WithKeysOnly()(&op)
			sealed = append(sealed, op)
		}
	}
	return sealed
}

// Unsealed turns the response to Sealed into that to the transaction itself, unless a record in it has changed.
func (t Transaction) Unsealed(response *clientv3.TxnResponse) (_ *clientv3.TxnResponse, err error) {
	if !t.onlyReads() {
		if _, err := unseal(t.operands(), response.Responses); err != nil {
			return nil, err
		}
		inner := response.Responses[2*len(t.Conditions)].GetResponseTxn()
		response = &clientv3.TxnResponse{Header: response.Header, Succeeded: inner.Succeeded, Responses: inner.Responses}
	}
	done := t.Otherwise
	if response.Succeeded {
		done = t.Then
	}
	response.Responses, err = unseal(done, response.Responses)
	return response, err
}

// unseal turns the responses to seal(operations) into those to the operations.
func unseal(operations []clientv3.Op, responses []*etcdserverpb.ResponseOp) (unsealed []*etcdserverpb.ResponseOp, err error) {
	for _, op := range operations {
		response := responses[0]
		unsealed, responses = append(unsealed, response), responses[1:]
		if readsTheFile(op) {
			if err := unsealRange(response.GetResponseRange().GetKvs(), responses[0].GetResponseRange().GetKvs()); err != nil {
				return nil, err
			}
			responses = responses[1:]
		}
	}
	return unsealed, nil
}

func unsealRange(records, indexed []*mvccpb.KeyValue) (err error) {
	for _, record := range records {
		if record.Value, err = Unseal(record); err != nil {
			return err
		}
	}
	if !slices.EqualFunc(records, indexed, sameVersion) {
		return errors.New("a record is not the one that was written in its place")
	}
	return nil
}

func sameVersion(a, b *mvccpb.KeyValue) bool {
	return bytes.Equal(a.Key, b.Key) && a.Version == b.Version && a.ModRevision == b.ModRevision && a.CreateRevision == b.CreateRevision
}
