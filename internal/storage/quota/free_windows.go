package quota

import "golang.org/x/sys/windows"

// FreeBytes is the room that this user has left on a folder's disk.
func FreeBytes(dir string) (free uint64, err error) {
	path, err := windows.UTF16PtrFromString(dir)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(path, &free, nil, nil)
	}
	return free, err
}
