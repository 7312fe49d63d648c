package messenger

import (
	"math"
	"time"

	"golang.org/x/time/rate"
)

// Every rate that several senders draw on is shared by one rule: the more a sender has asked for lately, the fuller it must
// leave the bucket. A flood therefore gets only what the others leave, and nothing has to wait in a queue.

const (
	// usageFades is the time constant with which a sender's past is forgotten.
	usageFades = 10 * time.Second
	// halfUsage is the usage at which a sender leaves half of what the worst would.
	halfUsage = 20
)

// usage is how many units a sender has asked for lately, whether or not it got them.
type usage struct {
	units float64
	at    time.Time
}

func (u *usage) add(cost int, now time.Time) {
	u.units, u.at = u.units*math.Exp(-max(0, now.Sub(u.at)).Seconds()/usageFades.Seconds())+float64(cost), now
}

// draw takes cost from a bucket if the sender's turn has come. It leaves up to a third of the bucket to quieter senders, and a
// lesser one leaves another third, since strangers can take a new name for each message. It may overdraw, so that a large
// message has the same chance as a small one.
func (u *usage) draw(bucket *rate.Limiter, cost int, lesser bool, now time.Time) bool {
	thirds := u.units / (u.units + halfUsage)
	if lesser {
		thirds++
	}
	return bucket.TokensAt(now) >= 1+thirds*float64(bucket.Burst())/3 && bucket.ReserveN(now, cost).OK()
}
