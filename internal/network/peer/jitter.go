package peer

import (
	"math/rand/v2"
	"time"
)

// leastJitter is the power of two by which the jitter of an old link divides its wait.
const leastJitter = 4

// jitter keeps a crowd that connected together from pinging together. It only shortens waits, so that a dead link is noticed
// no later. That costs pings, so it takes up to half off a link's first wait, a quarter off its second, and so on down to a sixteenth.
type jitter struct {
	draws uint8
	share float32
}

func (j *jitter) draw() {
	j.draws = min(j.draws+1, leastJitter)
	j.share = rand.Float32() / float32(int(1)<<j.draws)
}

func (j *jitter) shorten(wait time.Duration) time.Duration {
	return wait - time.Duration(float64(j.share)*float64(wait))
}
