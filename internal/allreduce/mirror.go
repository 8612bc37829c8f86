package allreduce

// NoMirror stands for the mirror of chunks that have none.
const NoMirror = -1

// A Piece is a run of chunks with one owner and one mirror.
type Piece struct {
	Slice
	Mirror int
}

// Chunks is the length of a slice.
func (s Slice) Chunks() int { return s.To - s.From }

// Overlay cuts slices wherever their mirror changes. Both lists are in order of group, and then of chunk.
func Overlay(slices, mirrors []Slice) (pieces []Piece) {
	for _, rest := range slices {
		for rest.Chunks() > 0 {
			for len(mirrors) > 0 && (mirrors[0].Group < rest.Group || (mirrors[0].Group == rest.Group && mirrors[0].To <= rest.From)) {
				mirrors = mirrors[1:]
			}
			piece := Piece{rest, NoMirror}
			switch {
			case len(mirrors) == 0 || mirrors[0].Group > rest.Group:
			case mirrors[0].From > rest.From:
				piece.To = min(rest.To, mirrors[0].From)
			default:
				piece.To, piece.Mirror = min(rest.To, mirrors[0].To), mirrors[0].Owner
			}
			pieces, rest.From = append(pieces, piece), piece.To
		}
	}
	return pieces
}
