package allreduce

import "os"

// Rival names, for one trial, another way to a second result than corrections. With any, it is sent whole. With "late"
// and "signs", results also start as late as they can. With "signs", the simulator spares a member whose signs have left.
var Rival = os.Getenv("SWARMWEAVE_RIVAL")
