// Package integrity lets one copy of the ledger prove, by itself, that it holds what was agreed. It does no I/O.
//
// etcd checksums its log but not its database. So three things are added to what package records writes:
//   - every value ends in a checksum of itself and its key, which exposes a changed record;
//   - every transaction ends in a marker, which exposes a recent record that has gone missing;
//   - now and then the leader writes a manifest, a digest of all its records, which exposes an older one. Each replica
//     holds its own records against it, and that is how replicas compare their contents.
package integrity

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

const checksumBytes = 8

func checksum(key, value []byte) uint64 {
	sum := xxhash.NewWithSeed(xxhash.Sum64(key))
	_, _ = sum.Write(value) // It never fails.
	return sum.Sum64()
}

// Seal returns a value as it is stored.
func Seal(key, value []byte) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(value), checksum(key, value))
}

// Unseal returns the value of a stored record, or says that the record has changed.
func Unseal(record *mvccpb.KeyValue) ([]byte, error) {
	size := len(record.Value) - checksumBytes
	if size < 0 || record.Version < 1 || checksum(record.Key, record.Value[:size]) != binary.BigEndian.Uint64(record.Value[size:]) {
		return nil, fmt.Errorf("the record %.64q fails its checksum", record.Key)
	}
	return record.Value[:size], nil
}
