package mail

import "harborlane.example/spliced/internal/base/codec"

// Resumable is a letter whose receiver must know if a lost state may have acted on it. The Box marks each one that it
// has read from the store, or that is unacknowledged when another group is overridden.
type Resumable interface{ MarkResumed() }

func (b *Box) markUnacknowledged() {
	for _, e := range b.busy {
		for i, letter := range e.link.queue {
			e.link.queue[i] = resumed(letter)
		}
	}
}

// resumed returns a packed letter with that mark, if it or the one that it relays can have one.
func resumed(letter []byte) []byte {
	switch body := readable(codec.Unpack(letter)).(type) {
	case Resumable:
		body.MarkResumed()
		return codec.Pack(body)
	case *relayed:
		body.Received.Letter = resumed(body.Received.Letter)
		return codec.Pack(body)
	}
	return letter
}
