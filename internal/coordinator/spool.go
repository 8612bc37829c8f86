package coordinator

import (
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A spool is a file for the receipts that witnesses give back, as an archive has more than memory would hold. It is of no use
// to a later start, which overwrites it.
type spool struct {
	dir       string
	file      *os.File
	sizeBytes int64
}

const spoolFile = "given-back"

// spooled is where a receipt is.
type spooled struct {
	file        *os.File
	offsetBytes int64
	sizeBytes   int
	epoch       uint64
	isExcerpt   bool
}

func (s *spool) put(receipt *pb.Receipt) (spooled, error) {
	encoded, err := proto.Marshal(receipt)
	if err == nil && s.file == nil {
		s.file, err = os.OpenFile(filepath.Join(s.dir, spoolFile), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	}
	if err == nil {
		_, err = s.file.WriteAt(encoded, s.sizeBytes)
	}
	if err != nil {
		return spooled{}, err
	}
	kept := spooled{s.file, s.sizeBytes, len(encoded), receipt.Epoch, receipt.Whole != nil}
	s.sizeBytes += int64(len(encoded))
	return kept, nil
}

func (s spooled) read() (*pb.Receipt, error) {
	encoded, receipt := make([]byte, s.sizeBytes), &pb.Receipt{}
	if _, err := s.file.ReadAt(encoded, s.offsetBytes); err != nil {
		return nil, err
	}
	return receipt, proto.Unmarshal(encoded, receipt)
}

// close takes nil too.
func (s *spool) close() {
	if s != nil && s.file != nil {
		_ = s.file.Close() // nothing reads it again
		_ = os.Remove(s.file.Name())
	}
}
