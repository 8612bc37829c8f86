// Package swarmweave puts the Python package into the binary. A run's published code imports that copy, as no index
// has swarmweave. It is at the root because a package can embed only what lies below it.
package swarmweave

import "embed"

// Library has pyproject.toml and python/swarmweave. A folder's pattern leaves out the names that begin with _.
//
//go:embed pyproject.toml python/swarmweave python/swarmweave/_*.py python/swarmweave/*/_*.py
var Library embed.FS
