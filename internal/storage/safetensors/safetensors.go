// Package safetensors reads and writes files of named tensors. It moves their bytes, and never looks at a value.
//
// A file is the length of its header in 8 bytes, the header in JSON, and then each tensor's bytes.
package safetensors

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	lengthBytes     = 8
	mostHeaderBytes = 100_000_000 // as in the format's own library
	metadataKey     = "__metadata__"
)

// A File is what a header describes.
type File struct {
	Tensors  []Tensor
	Metadata map[string]string
}

// A Tensor has a type such as "F32", and its bytes wherever they were found.
type Tensor struct {
	Name  string
	Type  string
	Shape []uint64
	Data  *io.SectionReader
}

// An entry is a tensor in a header. Its offsets count from the header's end.
type entry struct {
	Type    string   `json:"dtype"`
	Shape   []uint64 `json:"shape"`
	Offsets [2]int64 `json:"data_offsets"`
}

// parse takes the keys to the letter, as the format's own library does. Or one file could show each of us other bytes.
func (e *entry) parse(text []byte) error {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(text, &fields); err != nil {
		return err
	}
	if bytes.Count(fields["data_offsets"], []byte(",")) != 1 {
		return errors.New("it must have two offsets")
	}
	return errors.Join(json.Unmarshal(fields["dtype"], &e.Type), json.Unmarshal(fields["shape"], &e.Shape), json.Unmarshal(fields["data_offsets"], &e.Offsets))
}

// Read parses a header, and returns the tensors by name. They are good for as long as the source is.
func Read(source io.ReaderAt, sizeBytes int64) (File, error) {
	return read(source, sizeBytes, mostHeaderBytes)
}

// ReadUntrusted is Read for a volunteer's file, which is known to have so many tensors. A header takes some twenty times
// its size in memory, so it must be small beside the file. It refuses whatever the format's own library might.
func ReadUntrusted(source io.ReaderAt, sizeBytes int64, tensors int) (File, error) {
	file, err := read(source, sizeBytes, min(mostHeaderBytes, 2e6+sizeBytes/1000+1000*int64(tensors)))
	if err != nil {
		return File{}, err
	}
	var length int64
	whole := io.NewSectionReader(source, 0, sizeBytes)
	if err := binary.Read(whole, binary.LittleEndian, &length); err != nil {
		return File{}, err
	}
	header, err := io.ReadAll(io.LimitReader(whole, length))
	if err != nil {
		return File{}, err
	}
	if !file.isAllOf(header) || !file.tiles(lengthBytes+length, sizeBytes) {
		return File{}, errors.New("it has more than its tensors and its metadata")
	}
	return file, nil
}

// isAllOf reports whether a header has nothing that was passed over, such as a key twice, a null, or text after its end.
func (f File) isAllOf(header []byte) bool {
	tokens := 2
	if f.Metadata != nil {
		tokens += 3 + 2*len(f.Metadata)
	}
	for _, t := range f.Tensors {
		tokens += 13 + len(t.Shape)
	}
	decoder := json.NewDecoder(bytes.NewReader(header))
	decoder.UseNumber()
	for range tokens {
		token, err := decoder.Token()
		text, _ := token.(string) // Go takes half a surrogate pair for that rune, and the format's own library refuses it
		if err != nil || token == nil || token == json.Number("-0") || strings.ContainsRune(text, utf8.RuneError) {
			return false
		}
	}
	return header[0] == '{' && utf8.Valid(header) && json.Valid(header) && len(bytes.TrimSpace(header[decoder.InputOffset():])) == 0
}

// tiles reports whether the tensors cover a part of the file with no gap or overlap.
func (f File) tiles(from, to int64) bool {
	var spans [][]int64
	for _, t := range f.Tensors {
		_, offset, size := t.Data.Outer()
		spans = append(spans, []int64{offset, offset + size})
	}
	slices.SortFunc(spans, slices.Compare)
	for _, span := range spans {
		if span[0] != from {
			return false
		}
		from = span[1]
	}
	return from == to
}

func read(source io.ReaderAt, sizeBytes, mostHeaderBytes int64) (file File, err error) {
	var length uint64
	whole := io.NewSectionReader(source, 0, sizeBytes)
	if binary.Read(whole, binary.LittleEndian, &length) != nil || length > uint64(min(mostHeaderBytes, sizeBytes-lengthBytes)) {
		return file, errors.New("it does not begin with the length of a header")
	}
	var header map[string]json.RawMessage
	if err := json.NewDecoder(io.LimitReader(whole, int64(length))).Decode(&header); err != nil {
		return file, fmt.Errorf("its header is not JSON: %w", err)
	}
	start := lengthBytes + int64(length)
	for name, text := range header {
		var e entry
		if name == metadataKey {
			err = json.Unmarshal(text, &file.Metadata)
		} else if err = e.parse(text); err == nil {
			from, to := e.Offsets[0], e.Offsets[1]
			if from < 0 || to < from || to > sizeBytes-start {
				return File{}, fmt.Errorf("the tensor %q lies outside the file", name)
			}
			file.Tensors = append(file.Tensors, Tensor{name, e.Type, e.Shape, io.NewSectionReader(source, start+from, to-from)})
		}
		if err != nil {
			return File{}, fmt.Errorf("its header is wrong at %q: %w", name, err)
		}
	}
	slices.SortFunc(file.Tensors, func(a, b Tensor) int { return cmp.Compare(a.Name, b.Name) })
	return file, nil
}

// Encode returns the file's bytes, which do not depend on the order of its tensors. No two may have one name.
func (f File) Encode() io.Reader {
	// With the widest values first, every tensor is aligned.
	tensors := slices.SortedFunc(slices.Values(f.Tensors), func(a, b Tensor) int {
		return cmp.Or(cmp.Compare(b.valueBytes(), a.valueBytes()), cmp.Compare(a.Name, b.Name))
	})
	header, data, end := map[string]any{}, []io.Reader{}, int64(0)
	if len(f.Metadata) > 0 {
		header[metadataKey] = f.Metadata
	}
	for _, t := range tensors {
		header[t.Name] = entry{t.Type, append([]uint64{}, t.Shape...), [2]int64{end, end + t.Data.Size()}}
		data, end = append(data, io.NewSectionReader(t.Data, 0, t.Data.Size())), end+t.Data.Size()
	}
	text, _ := json.Marshal(header) // it has only strings and integers
	for len(text)%lengthBytes != 0 {
		text = append(text, ' ')
	}
	head := append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)
	return io.MultiReader(bytes.NewReader(head), io.MultiReader(data...))
}

func (t Tensor) valueBytes() uint64 {
	size := uint64(t.Data.Size())
	for _, length := range t.Shape {
		size /= max(1, length)
	}
	return size
}
