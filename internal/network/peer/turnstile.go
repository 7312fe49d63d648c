package peer

import (
	"io"
	"runtime"

	"golang.org/x/time/rate"
)

// turnstileWidth handshakes take a few milliseconds.
const turnstileWidth = 32

// freePasses each second are too few to hold anything up. To yield would cost each the waking of a thread.
const freePasses = 2000

// turnstile keeps a storm of handshakes or hang-ups out of the runtime's queue. That is served in order, so a
// thousand of them would hold up the machine's pulse, its pongs and its payments until all were done.
type turnstile struct {
	free   *rate.Limiter
	inside chan struct{}
}

func newTurnstile() *turnstile {
	return &turnstile{rate.NewLimiter(freePasses, turnstileWidth), make(chan struct{}, turnstileWidth)}
}

// pass, in a storm, returns after all other goroutines that were ready have run. Only a few wait for that at a time.
func (t *turnstile) pass() {
	if t.free.Allow() {
		return
	}
	t.inside <- struct{}{}
	runtime.Gosched()
	<-t.inside
}

// handshaking is a socket whose input goes through a turnstile, for as long as it has one.
type handshaking struct {
	io.ReadWriter
	turnstile *turnstile
}

func (h *handshaking) Read(p []byte) (int, error) {
	n, err := h.ReadWriter.Read(p)
	if err == nil && h.turnstile != nil {
		h.turnstile.pass()
	}
	return n, err
}
