// Package quick keeps Go's runtime from costing a peer more than its work does.
//
// A paced peer sleeps between frames, and every ordinary system call after a sleep wakes the runtime's monitor
// thread, which then polls for a while. That was half of a peer's context switches. So Conn, File and Alarm make their
// calls without telling the scheduler. They are for non-blocking sockets, and for single chunks of files that are in
// the page cache. Narrow and Hurry set how many cores the process uses, and Rest how much memory it keeps.
package quick
