//go:build !linux

package local

import "net/http"

// IsFromOwnUser cannot tell here, so every user of the machine passes.
func IsFromOwnUser(*http.Request) bool { return true }
