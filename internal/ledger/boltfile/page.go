package boltfile

import "errors"

// An element is a key with its value, in a leaf, or with the page that begins with it, in a branch.
type element struct {
	flags      uint32
	key, value []byte
	child      uint64
}

func kindOf(page []byte) uint16 { return order.Uint16(page[8:]) }

var errMalformed = errors.New("its table of keys is malformed")

// parse returns a page's elements, and where the last one ends. bbolt writes a table and then the keys and values, with
// no gaps. Insisting on that exposes a changed count, position or length.
func parse(page []byte) (elements []element, end int, err error) {
	kind, count := kindOf(page), int(order.Uint16(page[10:]))
	end = headerBytes + count*elementBytes
	if end > len(page) || kind != leafPage && (kind != branchPage || count == 0) {
		return nil, 0, errMalformed
	}
	elements = make([]element, count)
	for i := range elements {
		at := headerBytes + i*elementBytes
		field := func(n int) int64 { return int64(order.Uint32(page[at+4*n:])) }
		position, keyBytes, valueBytes := field(0), field(1), int64(0)
		if kind == leafPage {
			elements[i].flags, position, keyBytes, valueBytes = uint32(field(0)), field(1), field(2), field(3)
		} else {
			elements[i].child = order.Uint64(page[at+8:])
		}
		rest := page[end:]
		if position != int64(end-at) || keyBytes == 0 || keyBytes+valueBytes > int64(len(rest)) {
			return nil, 0, errMalformed
		}
		elements[i].key, elements[i].value = rest[:keyBytes], rest[keyBytes:keyBytes+valueBytes]
		end += int(keyBytes + valueBytes)
	}
	return elements, end, nil
}
