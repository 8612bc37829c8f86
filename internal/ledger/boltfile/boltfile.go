// Package boltfile reads a bbolt database that may be damaged.
//
// bbolt trusts its pages, so a bad one makes it panic, fault or loop, often on a goroutine of its own. This reader
// trusts nothing. If it reads a file to the end, bbolt can use that file, and finds the same keys and values in it.
package boltfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"os"
)

// Version 2 of bbolt's format. Its numbers are in the machine's byte order.
const (
	magic, version = 0xED0CDAED, 2

	headerBytes, elementBytes, bucketBytes = 16, 16, 16

	branchPage, leafPage, freelistPage = 0x01, 0x02, 0x10
	bucketElement                      = 0x01
	noFreelist                         = math.MaxUint64
)

var order = binary.NativeEndian

// A Head names one version of a database. The file's first two pages each hold one.
type Head struct {
	Magic, Version, PageBytes, _ uint32
	Root, _, Freelist, Pages     uint64
	Transaction, Checksum        uint64
}

// ParseHead is given the start of a page.
func ParseHead(page []byte) (head Head, err error) {
	page = page[min(len(page), headerBytes):]
	size, err := binary.Decode(page, order, &head)
	if err != nil {
		return Head{}, errors.New("the file is cut short")
	}
	sum := fnv.New64a()
	sum.Write(page[:size-8])
	if head.Magic != magic || head.Version != version || head.Checksum != sum.Sum64() {
		return Head{}, errors.New("its first pages fail their checksums")
	}
	return head, nil
}

// NewestHead chooses as bbolt does. One of the two may have been torn by a loss of power.
func NewestHead(file io.ReaderAt) (Head, error) {
	read := func(offset int64) (Head, error) {
		page := make([]byte, headerBytes+binary.Size(Head{}))
		n, _ := file.ReadAt(page, offset)
		return ParseHead(page[:n])
	}
	first, err := read(0)
	if err != nil {
		return read(int64(os.Getpagesize()))
	}
	if second, err := read(int64(first.PageBytes)); err == nil && second.Transaction > first.Transaction {
		return second, nil
	}
	return first, nil
}

// A Visitor is told of each bucket, and returns what is to be told of each key in it, in order.
type Visitor func(bucket []byte) (func(key, value []byte) error, error)

// Walk checks and visits the version of the file that head names. Buckets within buckets count as damage.
func Walk(file io.ReaderAt, head Head, visit Visitor) error {
	if _, err := file.ReadAt(make([]byte, 1), int64(head.Pages)*int64(head.PageBytes)-1); err != nil {
		return fmt.Errorf("the file is cut short: %w", err)
	}
	r := reader{file, head, make([]bool, head.Pages)}
	err := r.tree(head.Root, bucketElement, func(name, bucket []byte) error {
		visitKey, err := visit(name)
		if err != nil {
			return err
		}
		return r.bucket(bucket, visitKey)
	})
	if err != nil || head.Freelist == noFreelist {
		return err
	}
	return r.freelist()
}

type reader struct {
	file io.ReaderAt
	head Head
	// claimed pages have been met. One that is met twice would make a loop, or be freed twice.
	claimed []bool
}

func (r reader) claim(id uint64) error {
	if id < 2 || id >= r.head.Pages || r.claimed[id] {
		return fmt.Errorf("page %d is out of range, or is used twice", id)
	}
	r.claimed[id] = true
	return nil
}

// page reads a page with those into which it overflows.
func (r reader) page(id uint64) ([]byte, error) {
	if err := r.claim(id); err != nil {
		return nil, err
	}
	size := int64(r.head.PageBytes)
	page := make([]byte, size)
	if _, err := r.file.ReadAt(page, int64(id)*size); err != nil {
		return nil, err
	}
	if order.Uint64(page) != id {
		return nil, fmt.Errorf("page %d has been overwritten", id)
	}
	overflow := order.Uint32(page[12:])
	for i := range uint64(overflow) {
		if err := r.claim(id + 1 + i); err != nil {
			return nil, err
		}
	}
	page = append(page, make([]byte, int64(overflow)*size)...)
	_, err := r.file.ReadAt(page[size:], int64(id+1)*size)
	return page, err
}

// bucket is given a bucket's header, which is followed by its only page if that is small.
func (r reader) bucket(header []byte, visit func(key, value []byte) error) error {
	switch {
	case len(header) == bucketBytes:
		return r.tree(order.Uint64(header), 0, visit)
	case len(header) < bucketBytes+headerBytes || order.Uint64(header) != 0:
		return errors.New("a bucket's header is malformed")
	}
	page := header[bucketBytes:]
	elements, end, err := parse(page)
	if err != nil || order.Uint64(page) != 0 || kindOf(page) != leafPage || order.Uint32(page[12:]) != 0 || end != len(page) {
		return errors.New("a small bucket is malformed")
	}
	return (&cursor{reader: r, visit: visit}).leaf(elements)
}

func (r reader) tree(root uint64, flags uint32, visit func(key, value []byte) error) error {
	return (&cursor{reader: r, flags: flags, visit: visit}).descend(root, nil)
}

// A cursor goes through one bucket.
type cursor struct {
	reader
	flags uint32 // Those of every element.
	visit func(key, value []byte) error
	last  []byte
}

// descend visits a page, which must begin with the key under which its parent has it.
func (c *cursor) descend(id uint64, firstKey []byte) error {
	page, err := c.page(id)
	if err != nil {
		return err
	}
	elements, _, err := parse(page)
	switch {
	case err != nil:
		return fmt.Errorf("page %d: %w", id, err)
	case firstKey != nil && (len(elements) == 0 || !bytes.Equal(elements[0].key, firstKey)):
		return fmt.Errorf("page %d does not begin where its parent says", id)
	case kindOf(page) == leafPage:
		return c.leaf(elements)
	}
	for _, e := range elements {
		if err := c.descend(e.child, e.key); err != nil {
			return err
		}
	}
	return nil
}

func (c *cursor) leaf(elements []element) error {
	for _, e := range elements {
		if e.flags != c.flags || bytes.Compare(e.key, c.last) <= 0 {
			return fmt.Errorf("the key %q is out of place", e.key[:min(len(e.key), 32)])
		}
		c.last = e.key
		if err := c.visit(e.key, e.value); err != nil {
			return err
		}
	}
	return nil
}

// freelist checks that no page in use is listed as free. On Linux, etcd stores no such list.
func (r reader) freelist() error {
	page, err := r.page(r.head.Freelist)
	if err != nil {
		return err
	}
	count, ids := uint64(order.Uint16(page[10:])), page[headerBytes:]
	if count == math.MaxUint16 { // Then the true count comes first.
		count, ids = order.Uint64(ids), ids[8:]
	}
	if kindOf(page) != freelistPage || count > uint64(len(ids)/8) {
		return errors.New("the list of free pages is malformed")
	}
	for i := range count {
		if err := r.claim(order.Uint64(ids[8*i:])); err != nil {
			return err
		}
	}
	return nil
}
