// Compare says whether a checker with the first state file would sign the second.
package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/commonweal/swarmweave/internal/storage/agreement"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: compare OWN THEIRS")
	}
	if err := agreement.Compare(read(os.Args[1]), read(os.Args[2])); err != nil {
		fmt.Println(err)
	} else {
		fmt.Println("agree")
	}
}

func read(path string) *io.SectionReader {
	data, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}
