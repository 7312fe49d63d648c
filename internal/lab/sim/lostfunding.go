package sim

import "strings"

// noteUnclosed takes a line of a node's log.
func (w *world) noteUnclosed(line string) {
	if !strings.HasPrefix(line, "a lost channel has not closed") {
		return
	}
	for _, c := range w.channels {
		c.unclosed = c.unclosed || strings.Contains(line, "channel_id="+c.id.String())
	}
}

// reportedUnfunded reports whether a channel's funding was never mined, and a restored hub has told its operator of the channel.
func (c *channel) reportedUnfunded() bool { return c.unclosed && c.depth(c.first.at.Hash) == 0 }
