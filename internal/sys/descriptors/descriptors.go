// Package descriptors divides a process's limit on open files among all that hold them. Each keeps
// to its share, so that a machine which is full refuses callers and can still write its log.
package descriptors

import "syscall"

// The shares at their largest.
const (
	MaxAPI        = 1000
	maxStore      = 512
	maxDials      = 256
	maxHandshakes = 64
	maxSpare      = 320
)

// Budget is how many descriptors each part of a machine may hold.
type Budget struct {
	// Peers is the peers' sockets past which callers are refused. Dials is how many more our own
	// calls may take, so that a crowd cannot keep us from a channel's peer.
	Peers, Dials int
	API          int
	// Store is for the files that it keeps open.
	Store int
	// MeshHandshakes is for connections that have yet to prove that they are our machines'.
	MeshHandshakes int
	// Spare is for those whose number no stranger controls: two links to each other machine, the
	// chain client's few connections, the log, compactions, listeners, pollers and name lookups.
	Spare int
}

// Ours is the budget of this process.
func Ours() Budget {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	return Divide(int(min(limit.Cur, 1<<30)))
}

// Divide shares out a limit. The shares add up to it if it is at least 256, which is a phone's.
func Divide(files int) Budget {
	const leastStore = 74 // Pebble takes no fewer.
	b := Budget{
		API: min(files/8, MaxAPI), Store: min(max(files/8, leastStore), maxStore), Dials: min(files/32, maxDials),
		MeshHandshakes: min(files/32, maxHandshakes), Spare: min(files/4, maxSpare),
	}
	b.Peers = max(1, files-b.API-b.Store-b.Dials-b.MeshHandshakes-b.Spare)
	return b
}
