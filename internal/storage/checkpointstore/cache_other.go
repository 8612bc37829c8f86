//go:build !linux

package checkpointstore

import "os"

func uncache(*os.File) {}
