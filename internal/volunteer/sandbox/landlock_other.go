//go:build !linux

package sandbox

import "errors"

// Gap says what this system's sandbox cannot stop.
func Gap() string { return "only Linux has a sandbox, so the code can do all that you can" }

func become(Policy, []string) error { return errors.ErrUnsupported }
