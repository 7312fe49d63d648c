// Package aio writes to a disk without holding a thread while the disk works. It exists only on Linux.
//
// A goroutine in a blocking system call keeps one of the process's few threads from running Go code until the
// runtime's monitor notices, and it keeps that monitor polling. See journal/no-blocking-calls.md.
package aio
