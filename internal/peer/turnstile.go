package peer

import (
	"errors"
	"io"
	"runtime"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/sys/socket"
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
	// answered says that the first act has been read.
	answered bool
}

func (h *handshaking) Read(p []byte) (int, error) {
	n, err := h.ReadWriter.Read(p)
	if err != nil || h.turnstile == nil {
		return n, err
	}
	h.turnstile.pass()
	if n < len(p) || h.answered {
		return n, nil
	}
	h.answered = true
	if h.abandoned() {
		return 0, errAbandoned
	}
	return n, nil
}

var errAbandoned = errors.New("the caller has not waited for an answer")

// abandoned follows the first act, after which a caller must be silent. In a crowd many have hung up by the time that their turn
// comes, and to answer those would keep the next ones waiting until they too hung up.
func (h *handshaking) abandoned() bool {
	polled, ok := h.ReadWriter.(socket.Conn)
	if !ok {
		return false
	}
	n, err := polled.TryRead(make([]byte, 1))
	return n > 0 || err != nil
}
