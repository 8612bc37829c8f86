package ledger

import (
	"fmt"
	"os"
	"syscall"
)

// birthOf takes the file's index, since Windows gives a renamed file the time of the one that it replaces.
func birthOf(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var info syscall.ByHandleFileInformation
	err = syscall.GetFileInformationByHandle(syscall.Handle(file.Fd()), &info)
	return fmt.Sprint(info.FileIndexHigh, ".", info.FileIndexLow), err
}
