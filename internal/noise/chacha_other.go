//go:build !amd64

package noise

var hasLanes = false

func chacha(*keystream, *[32]byte, uint32) { panic("this processor has no lanes for ChaCha20") }
