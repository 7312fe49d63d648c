package api

// handlerFrame makes a stack of 16 KiB, which most calls reach.
const handlerFrame = 10 << 10

// growStack grows a request's stack once, while it has few frames to copy. It would otherwise double
// several times, deep within Connect. See journal/own-payments.md.
//
//go:noinline
func growStack(index int) byte {
	var frame [handlerFrame]byte
	return frame[index]
}
