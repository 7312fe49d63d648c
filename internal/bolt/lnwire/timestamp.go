package lnwire

import "time"

// MaxGossipAhead is how far in the future a timestamp may be for peers to take its gossip.
const MaxGossipAhead = 24 * time.Hour

// Postdated reports whether gossip with a timestamp is too far ahead for that.
func Postdated(timestamp uint32, now time.Time) bool {
	return time.Unix(int64(timestamp), 0).Sub(now) > MaxGossipAhead
}

// NextTimestamp dates gossip that replaces our last. If a wrong clock dated that, nobody has it, and it sets no floor.
func NextTimestamp(last uint32, now time.Time) uint32 {
	if Postdated(last, now) {
		last = 0
	}
	return max(uint32(now.Unix()), last+1)
}
