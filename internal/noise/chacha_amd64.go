package noise

import "golang.org/x/sys/cpu"

var hasLanes = cpu.X86.HasAVX512F

//go:noescape
func chacha(out *keystream, key *[32]byte, nonce uint32)
