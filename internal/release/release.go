// Package release names this release.
package release

// Version is that of the binary and of the Python package, whose build reads it here.
const Version = "0.4.0"
